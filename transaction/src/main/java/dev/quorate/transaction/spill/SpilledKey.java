package dev.quorate.transaction.spill;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The record of one key: its lock, and the newest spilled write, which may have been undone.
 *
 * @param lockAddress where the key is among the transaction's locks
 */
public record SpilledKey(long lockAddress, int lockModes, @Nullable SpilledWrite newestWrite) {
  private static final int HEADER_BYTES = Long.BYTES + Short.BYTES;

  byte[] encode() {
    int writeBytes = newestWrite == null ? 0 : newestWrite.getEncodedSize();
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + writeBytes);
    buffer.putLong(lockAddress).putShort((short) lockModes);
    return (newestWrite == null ? buffer : newestWrite.encodeTo(buffer)).array();
  }

  static SpilledKey decode(byte[] key, byte[] encoded) {
    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    return new SpilledKey(
        buffer.getLong(),
        buffer.getShort(),
        buffer.hasRemaining() ? SpilledWrite.decode(key, buffer) : null);
  }
}
