package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * Expires outcomes after at least seven days. The coordinator logs the next transaction ID after
 * each hour of its own uptime, and expires the IDs below the oldest of a fixed number of such
 * marks. No wall clock is involved, so a clock jump cannot expire an outcome early.
 *
 * <p>The stored value is the floor, followed by the marks, oldest first.
 */
public final class OutcomeRetention {
  public static final Duration MARK_INTERVAL = Duration.ofHours(1);

  /** Seven days, and a day for IDs that were reserved or running when their mark was taken. */
  public static final int MARK_COUNT = 8 * 24;

  private OutcomeRetention() {}

  /** Returns the lowest transaction ID whose outcome is kept. */
  static long readFloor(RowSnapshot rows) {
    return ByteBuffer.wrap(readMarks(rows)).getLong();
  }

  /** Returns the number of marks that have ever been taken. */
  public static long readMarkCount(RowSnapshot rows) {
    byte[] stored = rows.get(ReservedKeys.RETENTION_MARK_COUNT);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  public static List<Change> addMark(RowSnapshot rows, long nextTransactionId) {
    byte[] stored = readMarks(rows);
    int droppedBytes = stored.length > MARK_COUNT * Long.BYTES ? Long.BYTES : 0;
    ByteBuffer marks = ByteBuffer.allocate(stored.length - droppedBytes + Long.BYTES);
    marks.put(stored, droppedBytes, stored.length - droppedBytes).putLong(nextTransactionId);
    Change markChange = Change.put(ReservedKeys.OUTCOME_RETENTION, marks.array());
    byte[] count = ByteBuffer.allocate(Long.BYTES).putLong(readMarkCount(rows) + 1).array();
    Change countChange = Change.put(ReservedKeys.RETENTION_MARK_COUNT, count);
    if (droppedBytes == 0) {
      return List.of(markChange, countChange);
    }
    long floorChunk = OutcomeBitmaps.getChunkIndex(marks.getLong(0));
    return List.of(
        markChange,
        countChange,
        Change.deleteRange(
            ReservedKeys.forOutcomeChunk(0), ReservedKeys.forOutcomeChunk(floorChunk)));
  }

  private static byte[] readMarks(RowSnapshot rows) {
    byte[] stored = rows.get(ReservedKeys.OUTCOME_RETENTION);
    return stored == null ? new byte[Long.BYTES] : stored;
  }
}
