package dev.quorate.server.subscription;

import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.LsnFormat;

/**
 * Checks that the transactions between the slot's position and the applied one are those that were
 * applied. A publisher that has been restored or promoted can have other commits at those
 * positions, and then the last one has another time. Nothing is confirmed before the check, so it
 * fails again at each retry.
 */
final class ReplayVerifier {
  private final long slotLsn;
  private final Progress progress;
  private long lastTimestamp;
  private boolean isDone;

  ReplayVerifier(long slotLsn, Progress progress) {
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
      case StreamMessage.Begin begin -> advancePosition(begin.commitLsn());
      case StreamMessage.Position position -> advancePosition(position.lsn());
      case StreamMessage.Commit commit -> {
        lastTimestamp = commit.timestamp();
        advancePosition(commit.endLsn());
        return true;
      }
      case StreamMessage.Relation _ -> {
        return false;
      }
      default -> {}
    }
    return !isDone;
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
