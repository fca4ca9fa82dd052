package dev.quorate.cluster.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The record of one run. Threads add to it concurrently. */
final class History {
  /** The element that a read of a batch returns if the batch has some rows but not all. */
  static final long PARTIAL_BATCH = -1;

  final Collection<Attempt> attempts = new ConcurrentLinkedQueue<>();
  final Collection<StatusQuery> outcomeQueries = new ConcurrentLinkedQueue<>();
  final Collection<StatusQuery> idempotencyQueries = new ConcurrentLinkedQueue<>();
  final Collection<Round> rounds = new ConcurrentLinkedQueue<>();
  final Collection<QuorumLoss> quorumLosses = new ConcurrentLinkedQueue<>();
  final Collection<DisasterRecovery> disasterRecoveries = new ConcurrentLinkedQueue<>();
  final Collection<ValueCheck> valueChecks = new ConcurrentLinkedQueue<>();

  /** By term, each stall in which the coordinator resigned because statements were blocked. */
  final Map<Long, BlockingStall> blockingStalls = new ConcurrentHashMap<>();

  /** The requests that took at least {@link AvailabilityChecker#MIN_BLOCKED_WRITE}. */
  final Collection<SlowRequest> slowRequests = new ConcurrentLinkedQueue<>();

  /** The highest term before the clients started, or 0 if it is unknown. */
  volatile long initialTerm;

  /** The highest term after the final states were read, or 0 if it is unknown. */
  volatile long finalTerm;

  /** By client ID, the transactions a second that each client of a fixed rate is to start. */
  final Map<Integer, Double> offeredRates = new ConcurrentHashMap<>();

  /** Every result of {@code nextval} that reached a client, in aborted transactions too. */
  final Collection<Long> sequenceValues = new ConcurrentLinkedQueue<>();

  final Collection<Revelation> revelations = new ConcurrentLinkedQueue<>();

  /** By client ID, the errors that a client's own statements or settings can cause. */
  final Map<Integer, Set<String>> expectedSqlStates = new ConcurrentHashMap<>();

  /** The node ID, by client ID, of each client whose outages are measured. */
  final Map<Integer, Integer> writerNodeIds = new ConcurrentSkipListMap<>();

  /** By client ID, those of {@link #writerNodeIds} that have no conflicts. */
  final Map<Integer, Probe> probes = new ConcurrentHashMap<>();

  /** By node ID, every list as that node returned it after the last fault and the last write. */
  final Map<Integer, Map<Long, List<Long>>> finalStates = new ConcurrentSkipListMap<>();

  /** A new cluster, which cannot know that a transaction of {@code lastTerm} did not commit. */
  record DisasterRecovery(long lastTerm, long startNanos) {}

  /** The part of a disk stall before the coordinator's resignation. */
  record BlockingStall(long startNanos, long resignationNanos) {}

  /** One statement, pipeline or COMMIT of {@code attempt}, from its sending to its reply. */
  record SlowRequest(Attempt attempt, long startNanos, long endNanos) {}

  /** An answered query for the status of {@code subject}, a transaction ID or idempotency key. */
  record StatusQuery(
      int nodeId, String subject, long startNanos, long endNanos, @Nullable String answer) {}

  /** An answered query whose only correct result the client knew. */
  record ValueCheck(
      Promise promise,
      int nodeId,
      long endNanos,
      String query,
      String expected,
      @Nullable String actual) {}

  /** A reply that is correct only if {@code append} has committed. */
  record Revelation(
      int nodeId, long endNanos, RevealingStatement statement, Attempt.Append append) {}

  /**
   * One fault, from its injection until every node and client had recovered from it.
   *
   * @param loadAverage of the machine at the end of the round, or -1 if it is unknown
   */
  record Round(
      Fault fault,
      Set<Integer> faultyNodeIds,
      long startNanos,
      long endNanos,
      long startTerm,
      long endTerm,
      long loadAverage) {
    boolean overlaps(long otherStartNanos, long otherEndNanos) {
      return startNanos < otherEndNanos && endNanos > otherStartNanos;
    }

    /** Returns the number of new terms that no switchover or SIGTERM explains. */
    long getUnplannedTermCount() {
      return fault.isHandover() ? 0 : endTerm - startTerm;
    }

    boolean isFailover() {
      return endTerm > startTerm;
    }

    /** The wrapper is faulty only if the cluster as a whole may be unavailable. */
    boolean isFaulty(int nodeId) {
      return faultyNodeIds.size() > 2 || faultyNodeIds.contains(nodeId);
    }
  }

  /**
   * An interval in which the given nodes could not reach three working, current disks.
   *
   * @param affectsReads whether they could not reach a quorum that confirms a read either
   */
  record QuorumLoss(Set<Integer> nodeIds, long startNanos, long endNanos, boolean affectsReads) {}

  /** Returns the upper quartile of the attempts in each second of {@link #offeredRates}. */
  long findUpperQuartileRate() {
    LongSummaryStatistics seconds = streamFixedRateSeconds().summaryStatistics();
    if (seconds.getCount() == 0) {
      return 0;
    }
    long[] counts = new long[Math.toIntExact(seconds.getMax() - seconds.getMin() + 1)];
    streamFixedRateSeconds().forEach(second -> counts[(int) (second - seconds.getMin())]++);
    Arrays.sort(counts);
    return counts[counts.length * 3 / 4];
  }

  private LongStream streamFixedRateSeconds() {
    return attempts.stream()
        .filter(attempt -> offeredRates.containsKey(attempt.clientId()))
        .mapToLong(attempt -> TimeUnit.NANOSECONDS.toSeconds(attempt.startNanos()));
  }

  void writeTo(Path file) throws IOException {
    Files.write(
        file,
        Stream.of(
                rounds,
                quorumLosses,
                blockingStalls.entrySet(),
                slowRequests,
                attempts,
                outcomeQueries,
                idempotencyQueries,
                valueChecks,
                revelations,
                finalStates.entrySet())
            .flatMap(records -> records.stream().map(Object::toString))
            .toList());
  }
}
