package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.LsnFormat;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a stream has the history that the subscription has applied and copied. A publisher
 * that has been restored or promoted can have other commits at the same positions. The slot returns
 * with its log, so the history before the slot is shared. After the slot, the stream must have the
 * last applied commit, no later one that should have been applied, and the copies' markers.
 *
 * <p>Each check fails before its position is stored or confirmed, and so again at each retry. Only
 * commits that a subscribed table needs count: whether PostgreSQL sends the others can differ
 * between streams, if they overlap a change of the publication.
 */
final class ReplayVerifier {
  private final long startLsn;
  private final Progress progress;
  private final Map<QualifiedName, TableState> tablesByName;
  private final CopyVerifier copyVerifier;
  private final Map<Integer, QualifiedName> namesByRelationId = new HashMap<>();
  private boolean awaitsLastCommit;
  private long commitLsn;
  private long positionLsn;

  /** The stream starts at {@code startLsn}, and {@code tablesByName} has the subscribed tables. */
  ReplayVerifier(long startLsn, Progress progress, Map<QualifiedName, TableState> tablesByName) {
    this.startLsn = startLsn;
    this.progress = progress;
    this.tablesByName = tablesByName;
    copyVerifier = new CopyVerifier(startLsn, tablesByName.values());
    awaitsLastCommit = progress.sendTimestamp() != 0 && startLsn <= progress.lastCommitLsn();
    positionLsn = startLsn;
  }

  /** Returns whether the stream must include logical messages. */
  boolean awaitsMarkers() {
    return copyVerifier.awaitsMarkers();
  }

  /** Returns the position before which the stream has been checked. */
  long getPositionLsn() {
    return positionLsn;
  }

  /** Takes each message of the stream, before it is applied. Throws 55000 at another history. */
  void checkMessage(StreamMessage message) {
    switch (message) {
      case StreamMessage.Begin begin -> {
        commitLsn = begin.commitLsn();
        advancePosition(commitLsn);
      }
      case StreamMessage.Position position -> advancePosition(position.lsn());
      case StreamMessage.Commit commit -> {
        if (commitLsn == progress.lastCommitLsn()
            && commit.timestamp() == progress.sendTimestamp()) {
          awaitsLastCommit = false;
        }
        if (commitLsn >= progress.resumeLsn() && commitLsn != progress.skipLsn()) {
          copyVerifier.checkCommit(commitLsn, commit.timestamp());
        }
        advancePosition(commit.endLsn());
      }
      case StreamMessage.CopyMarker marker -> copyVerifier.recordMarker(marker);
      case StreamMessage.Relation relation -> namesByRelationId.put(relation.id(), relation.name());
      case StreamMessage.RowChange change -> checkChange(change.relationId());
      case StreamMessage.RefusedChange change -> checkChange(change.relationId());
      case StreamMessage.Truncate truncate -> truncate.relationIds().forEach(this::checkChange);
    }
  }

  private void checkChange(int relationId) {
    if (commitLsn >= progress.appliedLsn()
        || commitLsn < progress.lastCommitLsn()
        || (commitLsn == progress.lastCommitLsn() && awaitsLastCommit)) {
      return;
    }
    TableState table = tablesByName.get(namesByRelationId.get(relationId));
    if (table != null
        && table.phase() != Phase.INITIAL
        && commitLsn >= table.snapshotLsn()
        && (table.phase() == Phase.READY || commitLsn < progress.resumeLsn())) {
      throw createMismatch();
    }
  }

  private void advancePosition(long lsn) {
    if (awaitsLastCommit && lsn > progress.lastCommitLsn()) {
      throw createMismatch();
    }
    copyVerifier.checkPosition(lsn);
    positionLsn = Math.max(positionLsn, lsn);
  }

  private SqlException createMismatch() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        ("the publisher's transactions from %s to %s are not those that were applied, as after"
                + " its restore; create the subscription again on empty tables. If the publisher has only"
                + " altered a publication, SET PUBLICATION with the same names resumes it")
            .formatted(LsnFormat.formatLsn(startLsn), LsnFormat.formatLsn(progress.appliedLsn())));
  }
}
