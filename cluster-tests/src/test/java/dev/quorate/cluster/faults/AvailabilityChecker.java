package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.History.BlockingStall;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks that clients were served when they had to be, and only then. */
final class AvailabilityChecker {
  static final Duration MAX_OUTAGE = Duration.ofSeconds(3);

  /** The documented 5 s, and 2 s to notice that the coordinator or its quorum is lost. */
  static final Duration MAX_WAIT_WITHOUT_QUORUM = Duration.ofSeconds(7);

  /**
   * A coordinator resigns once a stall has blocked a statement for 1.5 s. It samples the wait every
   * 50 ms, so a client may measure up to 100 ms less.
   */
  static final Duration MIN_BLOCKED_WRITE = Duration.ofMillis(1_400);

  /** Well under the 2 s of the shortest fault of a follower. */
  private static final Duration MAX_COMMIT_GAP = Duration.ofMillis(1_500);

  private static final Set<Fault> FOLLOWER_FAULTS =
      EnumSet.of(
          Fault.KILL_TWO_FOLLOWERS,
          Fault.PAUSE_FOLLOWERS,
          Fault.ISOLATE_FOLLOWERS,
          Fault.CUT_TWO_LINKS,
          Fault.STALL_FOLLOWER_DISKS,
          Fault.HANG_FOLLOWER_DISKS,
          Fault.DELAY_FOLLOWER_LINKS,
          Fault.THROTTLE_FOLLOWER);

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
      if (FOLLOWER_FAULTS.contains(round.fault())) {
        checkCommitGaps(round);
      }
    }
    checkTermsOutsideRounds();
    checkOfferedLoad();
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

  private void checkCommitGaps(Round round) {
    LongStream commitNanos =
        history.attempts.stream()
            .filter(Attempt::isAcknowledgedWrite)
            .mapToLong(Attempt::endNanos)
            .filter(endNanos -> round.overlaps(endNanos, endNanos));
    long previousNanos = round.startNanos();
    for (long nanos :
        LongStream.concat(commitNanos, LongStream.of(round.endNanos())).sorted().toArray()) {
      Duration gap = Duration.ofNanos(nanos - previousNanos);
      if (gap.compareTo(MAX_COMMIT_GAP) > 0) {
        violations.add(Promise.NO_WAIT_FOR_FOLLOWERS, "no commit for %s in %s", gap, round);
      }
      previousNanos = nanos;
    }
  }

  private void checkTermsOutsideRounds() {
    List<Round> rounds =
        history.rounds.stream().sorted(Comparator.comparingLong(Round::startNanos)).toList();
    long highestTerm = history.initialTerm;
    for (Round round : rounds) {
      if (highestTerm != 0 && round.startTerm() > highestTerm) {
        violations.add(Promise.NO_NEEDLESS_ELECTION, "term %d ended before %s", highestTerm, round);
      }
      highestTerm = Math.max(highestTerm, round.endTerm());
    }
    if (history.finalTerm > highestTerm) {
      violations.add(Promise.NO_NEEDLESS_ELECTION, "term %d ended after all rounds", highestTerm);
    }
  }

  /** Faults stop clients, so it is enough that a quarter of the seconds reach half of the rate. */
  private void checkOfferedLoad() {
    double offeredRate = history.offeredRates.values().stream().mapToDouble(rate -> rate).sum();
    long reachedRate = history.findUpperQuartileRate();
    if (reachedRate < offeredRate / 2) {
      violations.add(
          Promise.OFFERED_LOAD,
          "the upper quartile is %d transactions a second, of %.0f offered",
          reachedRate,
          offeredRate);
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
   * successor must replay a plain transaction instead. A probe of the wrapper may also lose each
   * faulty node once. No probe can deadlock, on any node.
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
      boolean usesWrapper = attempt.nodeId() == Attempt.WRAPPER;
      int replayCount = probe == Probe.EXPLICIT && !usesWrapper ? 1 : 0;
      boolean isExplained =
          failure.sqlState().equals(SqlStates.SERIALIZATION_FAILURE)
              && (wasFaultySince(attempt, attempt.startNanos())
                  || findRounds(attempt.startNanos(), attempt.endNanos())
                      .anyMatch(round ->
                          abortCounts.merge(new Budget(attempt.clientId(), round), 1, Integer::sum)
                              <= round.getUnplannedTermCount()
                                  - replayCount
                                  + (usesWrapper ? round.faultyNodeIds().size() : 0)));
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

  /**
   * A short stall may cause one election, and only if a client has seen it block a write before the
   * resignation. A batch is no evidence, since it can take that long by itself.
   */
  private boolean isHandoverForBlockedWrite(Round round) {
    BlockingStall stall = history.blockingStalls.get(round.startTerm());
    return stall != null
        && round.endTerm() == round.startTerm() + 1
        && history.slowRequests.stream()
            .filter(request -> request.attempt().kind() != Kind.READ_ONLY)
            .filter(request -> !isBatch(request.attempt()))
            .anyMatch(request ->
                Math.min(request.endNanos(), stall.resignationNanos())
                        - Math.max(request.startNanos(), stall.startNanos())
                    >= MIN_BLOCKED_WRITE.toNanos());
  }

  private boolean isBatch(Attempt attempt) {
    return history.probes.get(attempt.clientId()) == Probe.BATCH
        || attempt.getAppends().stream().anyMatch(append -> append.key() < 0);
  }
}
