package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that clients were served when they had to be, and only then. */
final class AvailabilityChecker {
  static final Duration MAX_OUTAGE = Duration.ofSeconds(3);

  /** The documented 5 s, and 2 s to notice that the coordinator or its quorum is lost. */
  static final Duration MAX_WAIT_WITHOUT_QUORUM = Duration.ofSeconds(7);

  private static final String TRANSACTION_ROLLBACK_CLASS = "40";

  private final History history;
  private final Violations violations;

  AvailabilityChecker(History history, Violations violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkAvailability() {
    for (Round round : history.rounds) {
      Outage.findLongestByClient(history, round).stream()
          .filter(outage -> outage.duration().compareTo(MAX_OUTAGE) > 0)
          .forEach(outage -> violations.add(Promise.WRITE_AVAILABILITY, "%s in %s", outage, round));
      if (round.isFailover()
          && round.fault().election == Fault.Election.FORBIDDEN
          && !isHandoverForBlockedWrite(round)) {
        violations.add(Promise.NO_NEEDLESS_ELECTION, "%s", round);
      }
    }
    checkProbeAborts();
    for (Attempt attempt : history.attempts) {
      Failure failure = attempt.failure();
      if (failure != null && !isPermitted(attempt, failure.sqlState())) {
        violations.add(Promise.SESSION_SURVIVAL, "%s", attempt);
      }
      for (QuorumLoss loss : history.quorumLosses) {
        if (loss.nodeIds().contains(attempt.nodeId())) {
          checkQuorumLoss(attempt, loss);
        }
      }
    }
  }

  private void checkQuorumLoss(Attempt attempt, QuorumLoss loss) {
    if (attempt.startNanos() > loss.startNanos()
        && attempt.endNanos() < loss.endNanos()
        && (attempt.isAcknowledgedWrite() || (loss.affectsReads() && attempt.hasRead()))) {
      violations.add(Promise.QUORUM, "%s during %s", attempt, loss);
    }
    long waitNanos =
        Math.min(attempt.endNanos(), loss.endNanos())
            - Math.max(attempt.startNanos(), loss.startNanos());
    if (loss.affectsReads() && waitNanos > MAX_WAIT_WITHOUT_QUORUM.toNanos()) {
      violations.add(Promise.BOUNDED_WAIT, "%s during %s", attempt, loss);
    }
  }

  /**
   * Only a failover may abort a probe on a healthy node, and each new term only once. The first
   * successor must replay a plain transaction instead. No probe can deadlock, on any node.
   */
  private void checkProbeAborts() {
    record Budget(int clientId, Round round) {}
    Map<Budget, Integer> abortCounts = new HashMap<>();
    for (Attempt attempt : history.attempts) {
      Probe probe = history.probes.get(attempt.clientId());
      Failure failure = attempt.failure();
      if (probe == null
          || failure == null
          || !failure.sqlState().startsWith(TRANSACTION_ROLLBACK_CLASS)) {
        continue;
      }
      int replayCount = probe == Probe.EXPLICIT && attempt.nodeId() != Attempt.WRAPPER ? 1 : 0;
      boolean isExplained =
          failure.sqlState().equals(SqlStates.SERIALIZATION_FAILURE)
              && (mayHaveUsedFaultyNode(attempt)
                  || findRounds(attempt.startNanos(), attempt.endNanos())
                      .anyMatch(round ->
                          abortCounts.merge(new Budget(attempt.clientId(), round), 1, Integer::sum)
                              <= round.getUnplannedTermCount() - replayCount));
      if (!isExplained) {
        violations.add(Promise.NO_NEEDLESS_ABORT, "%s probe: %s", probe, attempt);
      }
    }
  }

  /** The wrapper reports the loss of its node as 40001, and does not tell which node that was. */
  private boolean mayHaveUsedFaultyNode(Attempt attempt) {
    return findRounds(attempt.startNanos(), attempt.endNanos())
        .anyMatch(round ->
            attempt.nodeId() == Attempt.WRAPPER
                ? !round.faultyNodeIds().isEmpty()
                : round.isFaulty(attempt.nodeId()));
  }

  private boolean isPermitted(Attempt attempt, String sqlState) {
    if (history.expectedSqlStates.getOrDefault(attempt.clientId(), Set.of()).contains(sqlState)) {
      return true;
    }
    boolean isDeadlock = sqlState.equals(SqlStates.DEADLOCK_DETECTED);
    if (isDeadlock || sqlState.equals(SqlStates.SERIALIZATION_FAILURE)) {
      return attempt.kind() == Kind.READ_WRITE
          || (attempt.kind() == Kind.READ_COMMITTED
              && (isDeadlock || overlapsUnplannedFailover(attempt)))
          || attempt.nodeId() == Attempt.WRAPPER
          || wasFaultySince(attempt, attempt.startNanos());
    }
    if (sqlState.equals(SqlStates.TRANSACTION_RESOLUTION_UNKNOWN) && sendsControlText(attempt)) {
      return mayHaveUsedFaultyNode(attempt);
    }
    if (sqlState.startsWith("08")
        || sqlState.equals(SqlStates.ADMIN_SHUTDOWN)
        || sqlState.equals(SqlStates.CANNOT_CONNECT_NOW)) {
      // An idle client notices a closed session only at its next statement.
      return wasFaultySince(
          attempt,
          attempt.nodeId() == Attempt.WRAPPER ? attempt.startNanos() : attempt.sessionStartNanos());
    }
    return switch (sqlState) {
      case SqlStates.UNIQUE_VIOLATION -> attempt.idempotencyKey() != null;
      case SqlStates.FOREIGN_KEY_VIOLATION -> attempt.kind() == Kind.READ_COMMITTED;
      default -> false;
    };
  }

  /** The wrapper resolves no outcome for DDL, or for a COMMIT that is written as SQL text. */
  private boolean sendsControlText(Attempt attempt) {
    Probe probe = history.probes.get(attempt.clientId());
    return attempt.nodeId() == Attempt.WRAPPER && (probe == Probe.DDL || probe == Probe.PIPELINED);
  }

  private boolean overlapsUnplannedFailover(Attempt attempt) {
    return findRounds(attempt.startNanos(), attempt.endNanos())
        .anyMatch(round -> round.getUnplannedTermCount() > 0);
  }

  private boolean wasFaultySince(Attempt attempt, long sinceNanos) {
    return findRounds(sinceNanos, attempt.endNanos())
        .anyMatch(round -> round.isFaulty(attempt.nodeId()));
  }

  private Stream<Round> findRounds(long startNanos, long endNanos) {
    return history.rounds.stream().filter(round -> round.overlaps(startNanos, endNanos));
  }

  /** A short stall may cause one election, and only if a client has seen it block a write. */
  private boolean isHandoverForBlockedWrite(Round round) {
    return history.blockedTerms.contains(round.startTerm())
        && round.endTerm() == round.startTerm() + 1
        && history.attempts.stream()
            .anyMatch(attempt ->
                attempt.kind() != Attempt.Kind.READ_ONLY
                    && round.overlaps(attempt.startNanos(), attempt.endNanos())
                    && attempt.endNanos() - attempt.startNanos()
                        >= Duration.ofMillis(FaultInjector.TOLERATED_STALL_MILLIS).toNanos());
  }
}
