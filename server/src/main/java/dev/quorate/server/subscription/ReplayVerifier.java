package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.LsnFormat;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that the transactions between the slot's position and the applied one are those that were
 * applied. A publisher that has been restored or promoted can have other commits at those
 * positions, and then the last one has another time. Nothing is confirmed before the check, so it
 * fails again at each retry.
 *
 * <p>Only commits that a subscribed table needs count. Whether PostgreSQL sends the others can
 * differ between streams, if they overlap a change of the publication.
 */
final class ReplayVerifier {
  private final long slotLsn;
  private final Progress progress;
  private final Map<QualifiedName, Long> snapshotLsnsByName;
  private final Map<Integer, QualifiedName> namesByRelationId = new HashMap<>();
  private long commitLsn;
  private boolean hasSubscribedChange;
  private long lastTimestamp;
  private boolean isDone;

  /** {@code snapshotLsnsByName} has each subscribed table, with the position of its copy. */
  ReplayVerifier(long slotLsn, Progress progress, Map<QualifiedName, Long> snapshotLsnsByName) {
    this.snapshotLsnsByName = snapshotLsnsByName;
    this.slotLsn = slotLsn;
    this.progress = progress;
    lastTimestamp = progress.sendTimestamp();
  }

  boolean isDone() {
    return isDone;
  }

  /** Returns whether {@code message} precedes the applied position, and must not be applied. */
  boolean consumeMessage(StreamMessage message) {
    switch (message) {
      case StreamMessage.Begin begin -> {
        commitLsn = begin.commitLsn();
        hasSubscribedChange = false;
        advancePosition(commitLsn);
      }
      case StreamMessage.Position position -> advancePosition(position.lsn());
      case StreamMessage.Commit commit -> {
        // The stored time can be that of a commit whose table is no longer subscribed.
        if (hasSubscribedChange || commit.timestamp() == progress.sendTimestamp()) {
          lastTimestamp = commit.timestamp();
        }
        advancePosition(commit.endLsn());
        return true;
      }
      case StreamMessage.Relation relation -> {
        namesByRelationId.put(relation.id(), relation.name());
        return false;
      }
      case StreamMessage.RowChange change -> recordChange(change.relationId());
      case StreamMessage.RefusedChange change -> recordChange(change.relationId());
      case StreamMessage.Truncate truncate -> truncate.relationIds().forEach(this::recordChange);
    }
    return !isDone;
  }

  private void recordChange(int relationId) {
    hasSubscribedChange |=
        commitLsn
            >= snapshotLsnsByName.getOrDefault(namesByRelationId.get(relationId), Long.MAX_VALUE);
  }

  private void advancePosition(long lsn) {
    isDone = lsn >= progress.appliedLsn();
    if (isDone && lastTimestamp != progress.sendTimestamp()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the publisher's transactions from %s to %s are not those that were applied, as after"
                  + " its restore; create the subscription again on empty tables")
              .formatted(LsnFormat.formatLsn(slotLsn), LsnFormat.formatLsn(progress.appliedLsn())));
    }
  }
}
