package dev.quorate.server.archive;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;

/** Where a restore stops. The result is always a prefix of the log. */
public sealed interface RecoveryTarget {
  record ArchiveEnd() implements RecoveryTarget {}

  /** Includes the event at {@code lsn}. */
  record Lsn(long lsn) implements RecoveryTarget {}

  /** Stops before the first commit whose time is after {@code micros}. */
  record Time(long micros) implements RecoveryTarget {}

  /** Stops before the commit record of {@code transactionId}. */
  record BeforeTransaction(long transactionId) implements RecoveryTarget {}

  /**
   * The last event of a restore.
   *
   * @param lastCommitMicros the time of the last commit up to there, or {@link Payload#NO_TIME}
   */
  record StopPoint(LogPosition position, long lastCommitMicros) {}

  /**
   * Finds the last event to apply to a backup in state {@code base}, and checks every event up to
   * it. Damage after it does not matter.
   *
   * @throws IOException if {@code archive} and {@code base} cannot give this target
   */
  default StopPoint findStopPoint(LogArchive archive, AppliedState base) throws IOException {
    long toLsn = this instanceof Lsn(long lsn) ? lsn : archive.getLastLsn();
    if (toLsn < base.appliedLsn()) {
      throw createTooEarlyException("LSN " + toLsn, base);
    }
    if (toLsn > archive.getLastLsn()) {
      throw new IOException(
          "LSN " + toLsn + " is not archived; the archive has " + archive.describeContents());
    }
    long lastTerm = base.termBeforeReplay();
    long lastCommitMicros = Payload.NO_TIME;
    // The backup's last event is read too if it is there, so that its term is compared.
    long fromLsn = Math.max(archive.getFirstLsn(), Math.min(base.replayLsn(), base.appliedLsn()));
    try (ArchiveReader reader = archive.openReader(fromLsn, toLsn, "checked")) {
      while (reader.hasNext()) {
        LogEvent event = reader.readEvent();
        if (event.getLsn() == base.appliedLsn() && event.getTerm() != base.appliedTerm()) {
          throw new IOException(
              "the backup and the archive have different histories: LSN %d has terms %d and %d"
                  .formatted(event.getLsn(), base.appliedTerm(), event.getTerm()));
        }
        if (isFirstExcluded(event, base, lastCommitMicros)) {
          if (this instanceof Time(long micros)) {
            ClockStepCheck.checkTarget(archive, micros, event.getLsn() - 1);
          }
          return new StopPoint(new LogPosition(lastTerm, event.getLsn() - 1), lastCommitMicros);
        }
        lastTerm = event.getTerm();
        if (event.getStatus() == EventStatus.COMMITTED) {
          lastCommitMicros = CommitTimes.getCommitMicros(event);
        }
      }
    }
    return switch (this) {
      case ArchiveEnd _, Lsn _ -> new StopPoint(new LogPosition(lastTerm, toLsn), lastCommitMicros);
      case Time(long micros) ->
          throw new IOException(
              "the archive has no commit after %s, so it may lack earlier ones; it has %s. Omit the target to restore all of it"
                  .formatted(CommitTimes.formatTime(micros), archive.describeContents()));
      case BeforeTransaction(long transactionId) ->
          throw new IOException(
              "transaction %d has no commit record from LSN %d to LSN %d: it precedes the backup, is not archived yet, or did not commit"
                  .formatted(transactionId, fromLsn, toLsn));
    };
  }

  private boolean isFirstExcluded(LogEvent event, AppliedState base, long lastCommitMicros)
      throws IOException {
    if (this instanceof BeforeTransaction(long transactionId)
        && event.getTransactionId() == transactionId) {
      if (event.getStatus() == EventStatus.ABORTED) {
        throw new IOException(
            "transaction " + transactionId + " was aborted, at LSN " + event.getLsn());
      }
      if (event.getStatus() == EventStatus.COMMITTED && event.getLsn() <= base.appliedLsn()) {
        throw createTooEarlyException("the commit of transaction " + transactionId, base);
      }
      return event.getStatus() == EventStatus.COMMITTED;
    }
    long commitMicros = CommitTimes.getCommitMicros(event);
    if (this instanceof Time(long micros)
        && commitMicros != Payload.NO_TIME
        && commitMicros > micros) {
      if (event.getLsn() <= base.appliedLsn()) {
        throw createTooEarlyException(CommitTimes.formatTime(micros), base);
      }
      // The previous commit, in the backup or from before the archive began, could be too late too.
      if (lastCommitMicros == Payload.NO_TIME) {
        throw new IOException(
            "%s precedes the first known commit time after the backup, %s; use an earlier backup, an LSN or a transaction ID"
                .formatted(CommitTimes.formatTime(micros), CommitTimes.formatTime(commitMicros)));
      }
      return true;
    }
    return false;
  }

  private static IOException createTooEarlyException(String target, AppliedState base) {
    return new IOException(
        "the backup, at LSN %d, is already past %s; use an earlier backup"
            .formatted(base.appliedLsn(), target));
  }
}
