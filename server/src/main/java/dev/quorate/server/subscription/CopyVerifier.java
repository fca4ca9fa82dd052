package dev.quorate.server.subscription;

import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.LsnFormat;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that the commits before a copy's position are in that copy. One that is younger than the
 * copy is from a publisher that has been restored or promoted, and uses the position again.
 */
final class CopyVerifier {
  /** Tolerates a step of the publisher's clock. */
  private static final long CLOCK_TOLERANCE_MICROSECONDS = 2 * DateTimes.MICROSECONDS_PER_SECOND;

  /** The earliest time of the copies at or after each position. */
  private final NavigableMap<Long, Long> timestampsByLsn = new TreeMap<>();

  CopyVerifier(Collection<TableState> tables) {
    tables.stream()
        .filter(table -> table.copyTimestamp() != 0)
        .forEach(
            table -> timestampsByLsn.merge(table.snapshotLsn(), table.copyTimestamp(), Math::min));
    long earliest = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : timestampsByLsn.reversed().entrySet()) {
      earliest = Math.min(earliest, entry.getValue());
      entry.setValue(earliest);
    }
  }

  void checkCommit(long commitLsn, long commitTimestamp) {
    Map.Entry<Long, Long> copy = timestampsByLsn.higherEntry(commitLsn);
    if (copy != null && commitTimestamp > copy.getValue() + CLOCK_TOLERANCE_MICROSECONDS) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the publisher's transaction at %s is younger than the table copy at %s, as after its"
                  + " restore; create the subscription again on empty tables")
              .formatted(LsnFormat.formatLsn(commitLsn), LsnFormat.formatLsn(copy.getKey())));
    }
  }
}
