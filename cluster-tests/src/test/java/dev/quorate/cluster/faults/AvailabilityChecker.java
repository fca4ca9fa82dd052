package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that clients were served when they had to be, and only then. */
final class AvailabilityChecker {
  static final Duration MAX_OUTAGE = Duration.ofSeconds(3);

  /** The documented 5 s, and 2 s to notice that the coordinator or its quorum is lost. */
  static final Duration MAX_WAIT_WITHOUT_QUORUM = Duration.ofSeconds(7);

  private static final String FOREIGN_KEY_VIOLATION = "23503";

  private final History history;
  private final Violations violations;

  /** An interval in which one client had no write acknowledged. */
  record Outage(int clientId, int nodeId, long startNanos, Duration duration) {}

  AvailabilityChecker(History history, Violations violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkAvailability() {
    for (Round round : history.rounds) {
      findLongestOutage(history, round)
          .filter(outage -> outage.duration().compareTo(MAX_OUTAGE) > 0)
          .ifPresent(
              outage -> violations.add(Promise.WRITE_AVAILABILITY, "%s in %s", outage, round));
      if (round.isFailover() && round.fault().election == Fault.Election.FORBIDDEN) {
        violations.add(Promise.NO_NEEDLESS_ELECTION, "%s", round);
      }
    }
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

  /** Returns the longest outage of any one writer whose node is not faulty in the round. */
  static Optional<Outage> findLongestOutage(History history, Round round) {
    Map<Integer, Outage> outagesByClientId = new HashMap<>();
    history.writerNodeIds.forEach((clientId, nodeId) -> {
      if (!round.isFaulty(nodeId)) {
        outagesByClientId.put(clientId, findLongestOutage(history, round, clientId, nodeId));
      }
    });
    return outagesByClientId.values().stream().max(Comparator.comparing(Outage::duration));
  }

  private static Outage findLongestOutage(History history, Round round, int clientId, int nodeId) {
    long[] acknowledgmentNanos =
        history.attempts.stream()
            .filter(attempt -> attempt.clientId() == clientId && attempt.isAcknowledgedWrite())
            .mapToLong(Attempt::endNanos)
            .filter(nanos -> nanos > round.startNanos() && nanos < round.endNanos())
            .sorted()
            .toArray();
    long startNanos = round.startNanos();
    Outage longest = new Outage(clientId, nodeId, startNanos, Duration.ZERO);
    for (int index = 0; index <= acknowledgmentNanos.length; index++) {
      long endNanos =
          index < acknowledgmentNanos.length ? acknowledgmentNanos[index] : round.endNanos();
      if (endNanos - startNanos > longest.duration().toNanos()) {
        longest = new Outage(clientId, nodeId, startNanos, Duration.ofNanos(endNanos - startNanos));
      }
      startNanos = endNanos;
    }
    return longest;
  }

  private boolean isPermitted(Attempt attempt, String sqlState) {
    if (sqlState.equals("40001") || sqlState.equals("40P01")) {
      return attempt.kind() == Kind.READ_WRITE
          || (attempt.kind() == Kind.READ_COMMITTED
              && (sqlState.equals("40P01") || overlapsUnplannedFailover(attempt)))
          || attempt.nodeId() == Attempt.WRAPPER
          || wasFaultySince(attempt, attempt.startNanos());
    }
    if (sqlState.startsWith("08") || sqlState.equals("57P01") || sqlState.equals("57P03")) {
      // An idle client notices a closed session only at its next statement.
      return wasFaultySince(
          attempt,
          attempt.nodeId() == Attempt.WRAPPER ? attempt.startNanos() : attempt.sessionStartNanos());
    }
    return switch (sqlState) {
      case OutcomeChecker.DUPLICATE_KEY -> attempt.idempotencyKey() != null;
      case RecordingSession.QUERY_CANCELED -> history.timeoutClientIds.contains(attempt.clientId());
      case FOREIGN_KEY_VIOLATION -> attempt.kind() == Kind.READ_COMMITTED;
      default -> false;
    };
  }

  private boolean overlapsUnplannedFailover(Attempt attempt) {
    return findRounds(attempt.startNanos(), attempt.endNanos())
        .anyMatch(round -> round.isFailover() && !round.fault().isHandover());
  }

  private boolean wasFaultySince(Attempt attempt, long sinceNanos) {
    return findRounds(sinceNanos, attempt.endNanos())
        .anyMatch(round -> round.isFaulty(attempt.nodeId()));
  }

  private Stream<Round> findRounds(long startNanos, long endNanos) {
    return history.rounds.stream()
        .filter(round -> round.startNanos() < endNanos && round.endNanos() > startNanos);
  }
}
