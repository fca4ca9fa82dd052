package dev.quorate.replication;

import org.jspecify.annotations.Nullable;

/**
 * The log positions of a row store: the local one, or a checkpoint received from a peer.
 *
 * @param replayLsn the first LSN of the oldest transaction that is undecided at {@code appliedLsn},
 *     or {@code appliedLsn + 1}; the store needs the log from here on
 * @param termBeforeReplay the term of the event at {@code replayLsn - 1}
 * @param configuration the last one applied, at {@code configurationLsn}; null if there is none
 */
public record SnapshotDescriptor(
    long appliedLsn,
    long appliedTerm,
    long replayLsn,
    long termBeforeReplay,
    long configurationLsn,
    @Nullable Configuration configuration) {
  /** Describes an empty row store. */
  public static final SnapshotDescriptor EMPTY = new SnapshotDescriptor(0, 0, 1, 0, 0, null);

  public SnapshotDescriptor {
    if (replayLsn < 1 || replayLsn > appliedLsn + 1) {
      throw new IllegalArgumentException(
          "replayLsn " + replayLsn + " is not in 1.." + (appliedLsn + 1));
    }
  }

  public LogPosition getAppliedPosition() {
    return new LogPosition(appliedTerm, appliedLsn);
  }

  public LogPosition getPositionBeforeReplay() {
    return new LogPosition(termBeforeReplay, replayLsn - 1);
  }
}
