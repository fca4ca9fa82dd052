package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ExpiringKeys;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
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
  static long readFloor(RowSnapshot rows, DiskPolicy policy) {
    return ByteBuffer.wrap(readMarks(rows, policy)).getLong();
  }

  /** Returns the number of marks that have ever been taken. */
  public static long readMarkCount(RowSnapshot rows) {
    byte[] stored = rows.get(ReservedKeys.RETENTION_MARK_COUNT);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  public static List<Change> addMark(RowSnapshot rows, long nextTransactionId) {
    byte[] stored = readMarks(rows, DiskPolicy.ALWAYS);
    int droppedBytes = stored.length > MARK_COUNT * Long.BYTES ? Long.BYTES : 0;
    ByteBuffer marks = ByteBuffer.allocate(stored.length - droppedBytes + Long.BYTES);
    marks.put(stored, droppedBytes, stored.length - droppedBytes).putLong(nextTransactionId);
    long markCount = readMarkCount(rows);
    List<Change> changes = listExpiredEpochs(markCount);
    changes.add(Change.put(ReservedKeys.OUTCOME_RETENTION, marks.array()));
    byte[] count = ByteBuffer.allocate(Long.BYTES).putLong(markCount + 1).array();
    changes.add(Change.put(ReservedKeys.RETENTION_MARK_COUNT, count));
    if (droppedBytes != 0) {
      long floorChunk = OutcomeBitmaps.getChunkIndex(marks.getLong(0));
      changes.add(
          Change.deleteRange(
              ReservedKeys.forOutcomeChunk(0), ReservedKeys.forOutcomeChunk(floorChunk)));
    }
    return changes;
  }

  /**
   * Returns the deletions of the {@link ExpiringKeys} that expired with the previous mark, which
   * leaves an hour for running lookups. Each covers all older epochs too, because a transaction can
   * commit into an expired one.
   */
  private static List<Change> listExpiredEpochs(long uptimeHours) {
    List<Change> deletions = new ArrayList<>();
    for (ExpiringKeys keys : ExpiringKeys.values()) {
      int oldestEpoch = keys.getOldestEpoch(uptimeHours);
      if (oldestEpoch > keys.getOldestEpoch(uptimeHours - 1)) {
        deletions.add(
            Change.deleteRange(
                ExpiringKeys.getPrefix(keys.getCurrentEpoch(0)),
                ExpiringKeys.getPrefix(oldestEpoch)));
      }
    }
    return deletions;
  }

  private static byte[] readMarks(RowSnapshot rows, DiskPolicy policy) {
    byte[] stored = rows.get(ReservedKeys.OUTCOME_RETENTION, policy);
    return stored == null ? new byte[Long.BYTES] : stored;
  }
}
