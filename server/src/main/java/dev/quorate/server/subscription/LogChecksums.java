package dev.quorate.server.subscription;

import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.LsnFormat;
import java.sql.SQLException;
import java.util.Collection;
import java.util.zip.CRC32C;

/**
 * Identifies the history of a table copy that could write no marker, by the publisher's WAL just
 * before its snapshot. A restart leaves those bytes, and a restore to before them does not.
 */
final class LogChecksums {
  private static final String UNDEFINED_FILE = "58P01";
  private static final int MAX_RANGE_BYTES = 64 << 10;

  /** A slot before the snapshot keeps the segment of its last byte, but maybe no earlier one. */
  private static final int MIN_SEGMENT_BYTES = 1 << 20;

  private LogChecksums() {}

  /** Returns 0 if the log is unreadable, as that of a cluster, whose restore drops its slots. */
  static long tryCompute(Publisher publisher, long snapshotLsn) {
    try {
      return compute(publisher, snapshotLsn);
    } catch (SQLException _) {
      return 0;
    }
  }

  /** Throws 55000 if the log differs at the copy of one of {@code tables} after {@code slotLsn}. */
  static void verifyCopies(Publisher publisher, Collection<TableState> tables, long slotLsn)
      throws SQLException {
    for (TableState table : tables) {
      if (table.logChecksum() != 0 && table.snapshotLsn() > slotLsn && differs(publisher, table)) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            ("the publisher's log has changed before the table copy at %s, as after its restore;"
                    + " create the subscription again on empty tables")
                .formatted(LsnFormat.formatLsn(table.snapshotLsn())));
      }
    }
  }

  private static boolean differs(Publisher publisher, TableState table) throws SQLException {
    try {
      return compute(publisher, table.snapshotLsn()) != table.logChecksum();
    } catch (SQLException e) {
      // A segment of an earlier timeline has another name. That timeline is the shared history.
      if (UNDEFINED_FILE.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  private static long compute(Publisher publisher, long endLsn) throws SQLException {
    long startLsn = Math.max(endLsn - MAX_RANGE_BYTES, (endLsn - 1) & -MIN_SEGMENT_BYTES);
    CRC32C checksum = new CRC32C();
    checksum.update(publisher.readLog(startLsn, endLsn));
    return checksum.getValue() + 1;
  }
}
