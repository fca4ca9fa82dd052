package dev.quorate.cluster.faults;

import static java.util.stream.Collectors.maxBy;
import static java.util.stream.Collectors.partitioningBy;

import dev.quorate.cluster.faults.History.Round;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An interval in which one client had no write acknowledged. For a probe, it lasts from the first
 * attempt of a transaction to the acknowledgment of its last. For a writer of contended lists, it
 * lasts from one acknowledgment to the next.
 */
record Outage(int clientId, int nodeId, @Nullable Probe probe, long startNanos, Duration duration) {
  /** Returns the longest outage of the wrapper's clients, and that of the healthy nodes' own. */
  static List<Outage> findLongest(History history, Round round) {
    return findLongestByClient(history, round).stream()
        .collect(partitioningBy(Outage::usesWrapper, maxBy(Comparator.comparing(Outage::duration))))
        .values()
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  boolean usesWrapper() {
    return nodeId == Attempt.WRAPPER;
  }

  /** Returns the longest outage of each client whose node is not faulty in the round. */
  static List<Outage> findLongestByClient(History history, Round round) {
    Map<Integer, List<Attempt>> attemptsByClientId = new HashMap<>();
    history.writerNodeIds.forEach((clientId, nodeId) -> {
      if (!round.isFaulty(nodeId)) {
        attemptsByClientId.put(clientId, new ArrayList<>());
      }
    });
    for (Attempt attempt : history.attempts) {
      List<Attempt> attempts = attemptsByClientId.get(attempt.clientId());
      if (attempts != null) {
        attempts.add(attempt);
      }
    }
    List<Outage> outages = new ArrayList<>();
    history.writerNodeIds.forEach((clientId, nodeId) -> {
      List<Attempt> attempts = attemptsByClientId.get(clientId);
      if (attempts != null) {
        Probe probe = history.probes.get(clientId);
        Interval longest =
            probe == null
                ? findLongestGap(attempts, round)
                : findLongestRequest(attempts, round, findHealthyInterval(history, round, nodeId));
        outages.add(
            new Outage(
                clientId, nodeId, probe, longest.startNanos, Duration.ofNanos(longest.getNanos())));
      }
    });
    return outages;
  }

  private record Interval(long startNanos, long endNanos) {
    long getNanos() {
      return endNanos - startNanos;
    }

    Interval chooseLonger(long otherStartNanos, long otherEndNanos) {
      Interval other = new Interval(otherStartNanos, otherEndNanos);
      return other.getNanos() > getNanos() ? other : this;
    }
  }

  private static Interval findLongestGap(List<Attempt> attempts, Round round) {
    long startNanos = round.startNanos();
    Interval longest = new Interval(startNanos, startNanos);
    for (Attempt attempt : attempts) {
      if (attempt.isAcknowledgedWrite() && round.overlaps(attempt.endNanos(), attempt.endNanos())) {
        longest = longest.chooseLonger(startNanos, attempt.endNanos());
        startNanos = attempt.endNanos();
      }
    }
    return longest.chooseLonger(startNanos, round.endNanos());
  }

  /** A request that overlaps the round counts in full, as far as it lies within {@code bounds}. */
  private static Interval findLongestRequest(List<Attempt> attempts, Round round, Interval bounds) {
    Interval longest = new Interval(round.startNanos(), round.startNanos());
    Attempt first = null;
    for (Attempt attempt : attempts) {
      first = first == null ? attempt : first;
      if (round.overlaps(first.startNanos(), attempt.endNanos())) {
        longest =
            longest.chooseLonger(
                Math.max(first.startNanos(), bounds.startNanos),
                Math.min(attempt.endNanos(), bounds.endNanos));
      }
      first = attempt.isAcknowledgedWrite() ? null : first;
    }
    return longest;
  }

  /** Returns the interval around {@code round} up to the rounds in which the node is faulty. */
  private static Interval findHealthyInterval(History history, Round round, int nodeId) {
    long startNanos = Long.MIN_VALUE;
    long endNanos = Long.MAX_VALUE;
    for (Round other : history.rounds) {
      if (other.isFaulty(nodeId) && other.endNanos() <= round.startNanos()) {
        startNanos = Math.max(startNanos, other.endNanos());
      } else if (other.isFaulty(nodeId) && other.startNanos() >= round.endNanos()) {
        endNanos = Math.min(endNanos, other.startNanos());
      }
    }
    return new Interval(startNanos, endNanos);
  }
}
