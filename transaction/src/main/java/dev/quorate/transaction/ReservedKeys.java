package dev.quorate.transaction;

import java.nio.ByteBuffer;

/** The keys of this package's own state. They are part of the disk format. */
final class ReservedKeys {
  static final byte[] APPLIED_STATE = {0, 'A'};
  static final byte[] OUTCOME_RETENTION = {0, 'R'};
  static final byte[] RETENTION_MARK_COUNT = {0, 'U'};
  static final byte[] SCHEMA_VERSION = {0, 'V'};

  private ReservedKeys() {}

  static boolean isReserved(byte[] key) {
    return key[0] == 0;
  }

  static byte[] forOutcomeChunk(long chunkIndex) {
    return encode('O', chunkIndex);
  }

  static byte[] forSequence(long sequenceId) {
    return encode('S', sequenceId);
  }

  /** Names a lock, and is never stored. */
  static byte[] forTableLock(long tableId) {
    return encode('T', tableId);
  }

  private static byte[] encode(char kind, long number) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put((byte) 0)
        .put((byte) kind)
        .putLong(number)
        .array();
  }
}
