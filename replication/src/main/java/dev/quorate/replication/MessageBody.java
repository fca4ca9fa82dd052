package dev.quorate.replication;

import java.util.List;

/** The content of a {@link PeerMessage}. */
public sealed interface MessageBody {
  /** Returns the cluster version from which every node can decode this type. */
  default int getMinClusterVersion() {
    return switch (this) {
      case LoginBacklogNotice _ -> 5;
      case CommandLineReport _,
          Ping _,
          PingReply _,
          HealthReport _,
          SwitchoverNotice _,
          Withdrawal _ ->
          4;
      case AbortRequest _ -> 3;
      default -> 1;
    };
  }

  /** Asks whether the recipient would vote for the sender in the next term. Changes no state. */
  record PreVoteRequest(LogPosition logEnd) implements MessageBody {}

  /**
   * Answers a {@link PreVoteRequest}.
   *
   * @param readiness with the ballot's log end, tells the candidate whether to defer to the sender
   */
  record PreVoteReply(boolean granted, Ballot ballot, Readiness readiness) implements MessageBody {}

  record VoteRequest(LogPosition logEnd) implements MessageBody {}

  /**
   * A durable vote. A refusal is not sent.
   *
   * @param undecided the transactions whose decision the voter does not know to be committed
   */
  record Vote(Ballot ballot, List<TransactionEntry> undecided) implements MessageBody {}

  /** The sender will never count its votes of this term, so its voters may vote again. */
  record Withdrawal() implements MessageBody {}

  /**
   * Ships the events that follow {@code previous}; with none, probes the follower's log.
   *
   * @param streamId increases with each rewind, so that one gap causes one rewind
   */
  record Append(long streamId, LogPosition previous, List<LogEvent> events, long commitLsn)
      implements MessageBody {}

  /** Refuses an {@link Append}; the logs can match at {@code hint} at the latest. */
  record AppendRejection(long streamId, LogPosition hint) implements MessageBody {}

  /**
   * Asserts the term and starts a confirmation round.
   *
   * @param round increases with each round, and carries the coordinator's clock
   * @param logEndLsn the end of the coordinator's in-memory log: a recovering node's target
   * @param neededLsn where laggards and absent members need the log from, so that a successor has
   *     it
   * @param unanimous whether every voter, the recipient's incarnation included, elected the sender
   */
  record Heartbeat(long round, long commitLsn, long logEndLsn, long neededLsn, boolean unanimous)
      implements MessageBody {}

  /**
   * Reports a follower's progress.
   *
   * @param round the highest heartbeat round received in this term
   * @param matchedLsn the end of the prefix that is known to equal the coordinator's log
   * @param durableLsn the synced part of that prefix
   * @param proven false while the sender counts toward no quorum
   */
  record Acknowledgment(
      long round, long matchedLsn, long durableLsn, long appliedLsn, boolean proven)
      implements MessageBody {}

  /** Ends the sender's term as coordinator; {@code successorId}, if any, starts an election. */
  record Resignation(int successorId) implements MessageBody {}

  /** Asks for a read LSN. {@code processId} differs after each restart of the sender. */
  record ReadRequest(long processId, long readRound) implements MessageBody {}

  record ReadReply(long processId, long readRound, long readLsn) implements MessageBody {}

  /** Asks the coordinator for a {@link CommitReport}, or a voter for a {@link TermConfirmation}. */
  record ReadProbe(long processId, long readRound) implements MessageBody {
    public static final int MIN_CLUSTER_VERSION = 4;

    @Override
    public int getMinClusterVersion() {
      return MIN_CLUSTER_VERSION;
    }
  }

  /**
   * The coordinator's commit LSN, which is of its own term, and its newest configuration's voters.
   */
  record CommitReport(long processId, long readRound, long commitLsn, List<Integer> voterIds)
      implements MessageBody {
    @Override
    public int getMinClusterVersion() {
      return ReadProbe.MIN_CLUSTER_VERSION;
    }
  }

  /** States that the sender is proven, and has not left the term of this message. */
  record TermConfirmation(long processId, long readRound) implements MessageBody {
    @Override
    public int getMinClusterVersion() {
      return ReadProbe.MIN_CLUSTER_VERSION;
    }
  }

  /** Asks the recipient to record the sender's incarnation durably. */
  record RecoveryRequest() implements MessageBody {}

  /** Confirms that the crash vector of this message is durable on the sender. */
  record RecoveryReply(Ballot ballot, Configuration configuration) implements MessageBody {}

  /** Tells a node that its term or its incarnation is out of date. */
  record StaleNotice() implements MessageBody {}

  /**
   * Asks the coordinator to abort a transaction that holds the sender's log past its limit.
   *
   * @param exceedsDiskLimit false if only the configured limit is exceeded
   */
  record AbortRequest(long transactionId, boolean exceedsDiskLimit) implements MessageBody {}

  /** Tells the coordinator of two voters which nodes the sender's --cluster lists. */
  record CommandLineReport(List<Integer> nodeIds) implements MessageBody {}

  /** Measures a round trip. Its term and crash vector are ignored, as are those of its reply. */
  record Ping(long sentMillis) implements MessageBody {}

  /** Returns the timestamp of a {@link Ping}. */
  record PingReply(long sentMillis) implements MessageBody {}

  /** Goes to every member in each sample interval. Its term and crash vector are ignored. */
  record HealthReport(NodeHealth health) implements MessageBody {}

  /**
   * Goes to each slow member with the health report, while logins queue on the sender. Its term and
   * crash vector are ignored.
   */
  record LoginBacklogNotice() implements MessageBody {}

  /**
   * Counts an automatic switchover toward the rate limit. Its term and crash vector are ignored.
   */
  record SwitchoverNotice(SwitchoverReason reason) implements MessageBody {}

  /**
   * What a node's vote is worth.
   *
   * @param proven whether the node is known to remember all its promises
   * @param initialized whether the node has seen a configuration commit
   * @param blank whether the log is empty, and may have been lost
   */
  record Ballot(LogPosition logEnd, boolean proven, boolean initialized, boolean blank) {}

  /** How well a node could take over, in ascending order. The ordinal is in the peer format. */
  enum Readiness {
    /** It does not become a candidate. */
    INELIGIBLE,
    /** It has just had to resign, so the fault may be its own. */
    SUSPECT,
    /** It is unproven, or would be slow to take over. */
    DEGRADED,
    READY
  }
}
