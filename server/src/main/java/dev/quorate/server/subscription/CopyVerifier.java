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
 * Checks that a stream continues the history from which the tables were copied, and not that of a
 * publisher that has been restored or promoted. The stream must have each copy's marker. For a copy
 * without one, no commit before its position may be younger than the copy.
 */
final class CopyVerifier {
  /** Tolerates a step of the publisher's clock. */
  private static final long CLOCK_TOLERANCE_MICROSECONDS = 2 * DateTimes.MICROSECONDS_PER_SECOND;

  /** The earliest time of the copies at or after each position. */
  private final NavigableMap<Long, Long> timestampsByLsn = new TreeMap<>();

  /** The contents of the markers that the stream has yet to send, by position. */
  private final NavigableMap<Long, String> markersByLsn = new TreeMap<>();

  /** The stream starts at {@code startLsn}. */
  CopyVerifier(long startLsn, Collection<TableState> tables) {
    tables.stream()
        .filter(table -> table.markerLsn() > startLsn)
        .forEach(
            table -> markersByLsn.put(table.markerLsn(), Long.toString(table.copyTimestamp())));
    tables.stream()
        .filter(table -> table.copyTimestamp() != 0 && table.markerLsn() == 0)
        .forEach(
            table -> timestampsByLsn.merge(table.snapshotLsn(), table.copyTimestamp(), Math::min));
    long earliest = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : timestampsByLsn.reversed().entrySet()) {
      earliest = Math.min(earliest, entry.getValue());
      entry.setValue(earliest);
    }
  }

  boolean awaitsMarkers() {
    return !markersByLsn.isEmpty();
  }

  /** Markers arrive in the order of their positions, among those of other subscriptions. */
  void recordMarker(StreamMessage.CopyMarker marker) {
    if (awaitsMarkers() && markersByLsn.firstEntry().getValue().equals(marker.content())) {
      markersByLsn.pollFirstEntry();
    }
  }

  /** The stream has sent everything before {@code lsn}. */
  void checkPosition(long lsn) {
    if (awaitsMarkers() && markersByLsn.firstKey() <= lsn) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the publisher's log lacks the marker of the table copy at %s, as after its restore;"
                  + " create the subscription again on empty tables")
              .formatted(LsnFormat.formatLsn(markersByLsn.firstKey())));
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
