package dev.quorate.server.forward;

import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.transaction.RowLockSet;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a statement's {@link VolatileValues} and its other replay data as one array of pairs. A
 * field is a pair of its tag, which no source equals, and its value. It is omitted if that is 0.
 */
final class RecordingCodec {
  record Fields(Reply.Recording recording, ReplayStep.@Nullable PortalSnapshot portalSnapshot) {}

  private static final long VIEW_LOCK_TAG = Long.MIN_VALUE;
  private static final long ABSENT_KEY_STAMP_TAG = Long.MIN_VALUE + 1;
  private static final long ABSENT_KEY_LSN_TAG = Long.MIN_VALUE + 2;

  /** The value is the savepoint less 1. */
  private static final long SAVEPOINT_TAG = Long.MIN_VALUE + 3;

  private static final long KEPT_SNAPSHOT_TAG = Long.MIN_VALUE + 4;

  private static final long ROW_LOCK_DIGEST_TAG = Long.MIN_VALUE + 5;

  // These occur once for each hash of a RowLockSet, even for 0.
  private static final long REQUIRED_ROW_TAG = Long.MIN_VALUE + 6;
  private static final long OPTIONAL_ROW_TAG = Long.MIN_VALUE + 7;

  private static final long ABSENT_KEY_DIGEST_TAG = Long.MIN_VALUE + 8;

  private RecordingCodec() {}

  static void write(ByteBuf output, long[] values, LockSummary locks) {
    int countIndex = output.writerIndex();
    ForwardingCodec.writeLongs(output, values);
    writeField(output, VIEW_LOCK_TAG, locks.locksThroughView() ? 1 : 0);
    writeField(output, ABSENT_KEY_STAMP_TAG, locks.absentKeyStamp());
    writeField(output, ABSENT_KEY_LSN_TAG, locks.absentKeyLsn());
    writeField(output, ROW_LOCK_DIGEST_TAG, locks.rowLockDigest());
    writeField(output, ABSENT_KEY_DIGEST_TAG, locks.absentKeyDigest());
    RowLockSet rows = locks.rowLockSet();
    if (rows != null) {
      rows.requiredHashes().forEach(hash -> output.writeLong(REQUIRED_ROW_TAG).writeLong(hash));
      rows.optionalHashes().forEach(hash -> output.writeLong(OPTIONAL_ROW_TAG).writeLong(hash));
    }
    output.setInt(countIndex, (output.writerIndex() - countIndex - Integer.BYTES) / Long.BYTES);
  }

  static Fields read(ByteBuf input) {
    long[] pairs = ForwardingCodec.readLongs(input);
    LockSummary locks =
        new LockSummary(
            findField(pairs, VIEW_LOCK_TAG) != 0,
            findField(pairs, ABSENT_KEY_STAMP_TAG),
            findField(pairs, ABSENT_KEY_LSN_TAG),
            findField(pairs, ROW_LOCK_DIGEST_TAG),
            findField(pairs, ABSENT_KEY_DIGEST_TAG),
            findRowLockSet(pairs));
    long savepoint = findField(pairs, SAVEPOINT_TAG);
    boolean keepsSnapshot = findField(pairs, KEPT_SNAPSHOT_TAG) != 0;
    return new Fields(
        new Reply.Recording(removeFields(pairs), locks),
        savepoint == 0 && !keepsSnapshot
            ? null
            : new ReplayStep.PortalSnapshot(
                savepoint == 0 ? null : (int) (savepoint + 1), keepsSnapshot));
  }

  private static void writeField(ByteBuf output, long tag, long value) {
    if (value != 0) {
      output.writeLong(tag).writeLong(value);
    }
  }

  private static long findField(long[] pairs, long tag) {
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index] == tag) {
        return pairs[index + 1];
      }
    }
    return 0;
  }

  private static @Nullable RowLockSet findRowLockSet(long[] pairs) {
    RowLockSet rows = null;
    for (int index = 0; index < pairs.length; index += 2) {
      long tag = pairs[index];
      if (tag == REQUIRED_ROW_TAG || tag == OPTIONAL_ROW_TAG) {
        rows = rows == null ? new RowLockSet(new HashSet<>(), new HashSet<>()) : rows;
        (tag == REQUIRED_ROW_TAG ? rows.requiredHashes() : rows.optionalHashes())
            .add((int) pairs[index + 1]);
      }
    }
    return rows;
  }

  /** Returns the volatile values of {@code pairs}, which it overwrites. */
  private static long[] removeFields(long[] pairs) {
    int length = 0;
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index] > ABSENT_KEY_DIGEST_TAG) {
        pairs[length++] = pairs[index];
        pairs[length++] = pairs[index + 1];
      }
    }
    return length == 0 ? VolatileValues.NONE : Arrays.copyOf(pairs, length);
  }
}
