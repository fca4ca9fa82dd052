package dev.quorate.server.execution;

import static dev.quorate.server.execution.TransactionWindow.MAX_DEFERRED_COUNT;
import static dev.quorate.server.execution.TransactionWindow.MIN_NODE_DEMAND;
import static dev.quorate.server.execution.WindowLimit.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.TransactionPacer.Work;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Simulates event loops that always have time, whose blocks share a bottleneck elsewhere. A block
 * passes that queue, and then takes a latency in which it waits for no other.
 */
class TransactionWindowTest {
  private static final long MILLIS = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final Random random = new Random(1);
  private long nowNanos;
  private long eventCount;

  private long serviceNanos;
  private long latencyNanos = 2 * MILLIS;
  private long bottleneckFreeNanos;

  private DoubleSupplier latencyFactor = () -> random.nextDouble(0.8, 1.2);

  /** Unless null, the latency of each block, during which its client is idle. */
  private @Nullable LongSupplier thinkTime;

  /** An event loop with the counts of the last {@link #run}. */
  private final class Loop {
    final TransactionPacer pacer;
    int openCount;
    int peakOpenCount;
    int commitCount;
    int refusalCount;
    long longestWaitNanos;

    Loop(int loopCount) {
      pacer =
          new TransactionPacer(
              task -> schedule(10_000, task),
              task -> schedule(20 * MILLIS, task),
              () -> nowNanos,
              () -> nowNanos / MILLIS,
              loopCount);
    }

    void startClients(int count) {
      for (int index = 0; index < count; index++) {
        runBlock(() -> startClients(1));
      }
    }

    void runBlock(Runnable next) {
      long arrivalNanos = nowNanos;
      var _ =
          pacer
              .awaitStart(Work.BLOCK, 0, null)
              .whenComplete((_, refusal) -> {
                longestWaitNanos = Math.max(longestWaitNanos, nowNanos - arrivalNanos);
                if (refusal == null) {
                  openBlock(next);
                } else {
                  refusalCount++;
                  schedule(random.nextLong(1_000 * MILLIS), next);
                }
              });
    }

    private void openBlock(Runnable next) {
      TransactionWindow.Slot slot = pacer.openSlot(Work.BLOCK);
      peakOpenCount = Math.max(peakOpenCount, ++openCount);
      bottleneckFreeNanos = Math.max(bottleneckFreeNanos, nowNanos) + serviceNanos;
      // Without think time, the reply is in the bottleneck or on its way, and so unacknowledged.
      slot.startClientWait(_ -> thinkTime != null);
      long ownNanos =
          thinkTime == null
              ? (long) (latencyNanos * latencyFactor.getAsDouble())
              : thinkTime.getAsLong();
      schedule(
          bottleneckFreeNanos - nowNanos + ownNanos,
          () -> {
            openCount--;
            commitCount++;
            slot.release();
            next.run();
          });
    }

    void offerRate(int ratePerSecond) {
      runBlock(() -> {});
      schedule(
          (long) (random.nextExponential() * 1e9 / ratePerSecond), () -> offerRate(ratePerSecond));
    }
  }

  private void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  private void run(long durationMillis, Loop... loops) {
    for (Loop loop : loops) {
      loop.peakOpenCount = loop.commitCount = loop.refusalCount = 0;
      loop.longestWaitNanos = 0;
    }
    long endNanos = nowNanos + durationMillis * MILLIS;
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /** Returns a loop that has had 1,500 clients for 6 s, with a capacity of 1,000 a second. */
  private Loop createOverloadedLoop() {
    serviceNanos = MILLIS;
    latencyNanos = 20 * MILLIS;
    Loop loop = new Loop(8);
    loop.startClients(10);
    run(1_000, loop);
    loop.startClients(1_490);
    run(6_000, loop);
    return loop;
  }

  @Test
  void backlogWaitsBeforeItsStartWhileTheBottleneckStaysBusy() {
    Loop loop = createOverloadedLoop();
    run(20_000, loop);

    assertThat(loop.peakOpenCount).isLessThan(MIN_LIMIT + 10);
    assertThat(loop.commitCount).isGreaterThan(19_500);
    assertThat(loop.refusalCount).isZero();
  }

  @Test
  void overloadFromTheFirstBlockIsLimitedToo() {
    serviceNanos = MILLIS;
    Loop loop = new Loop(8);
    loop.startClients(1_500);
    run(15_000, loop);
    run(5_000, loop);

    assertThat(loop.peakOpenCount).isLessThan(MIN_LIMIT + 10);
    assertThat(loop.commitCount).isGreaterThan(4_900);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 2_000})
  void loopsShareABottleneckAfterAStall(int stallMillis) {
    assertLoopsShareABottleneck(10, stallMillis);
  }

  @Test
  @ExpectedToFail("A loop that probes while the others' load rises keeps a high limit for too long")
  void loopsThatBecomeBusyInTurnShareABottleneck() {
    for (int stallMillis : new int[] {0, 300, 2_000}) {
      new TransactionWindowTest().assertLoopsShareABottleneck(100, stallMillis);
    }
  }

  private void assertLoopsShareABottleneck(int startIntervalMillis, int stallMillis) {
    serviceNanos = MILLIS / 8;
    latencyNanos = 30 * MILLIS;
    Loop[] loops = Stream.generate(() -> new Loop(8)).limit(8).toArray(Loop[]::new);
    for (Loop loop : loops) {
      loop.startClients(10);
    }
    run(1_000, loops);
    for (Loop loop : loops) {
      loop.startClients(1_200);
      run(startIntervalMillis, loops);
    }
    run(3_000, loops);
    bottleneckFreeNanos += stallMillis * MILLIS;
    run(12_000, loops);
    run(12_000, loops);

    assertThat(loops).allSatisfy(loop -> assertThat(loop.commitCount).isBetween(8_000, 24_000));
    assertThat(Stream.of(loops).mapToInt(loop -> loop.peakOpenCount).sum())
        .isLessThan(loops.length * MIN_LIMIT * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 200, 1_000, 2_500, 10_000})
  void latencyWithoutAQueueLimitsNothing(int latencyMillis) {
    Loop loop = new Loop(8);
    loop.offerRate(1_500);
    run(3_000, loop);
    latencyNanos = latencyMillis * MILLIS;
    run(30_000, loop);
    assertThat(loop.refusalCount).isZero();

    run(10_000, loop);
    assertThat(loop.commitCount).isGreaterThan(14_000);
    assertThat(loop.longestWaitNanos).isLessThan(10 * MILLIS);
  }

  @Test
  @ExpectedToFail("A probe takes a chance difference between its rounds for a queue")
  void varyingLatencyWithoutAQueueIsNotRefused() {
    for (int seed = 1; seed <= 12; seed++) {
      new TransactionWindowTest().assertVaryingLatencyIsNotRefused(seed);
    }
  }

  private void assertVaryingLatencyIsNotRefused(int seed) {
    random.setSeed(seed);
    latencyFactor = () -> Math.exp(0.6 * random.nextGaussian());
    Loop loop = new Loop(8);
    loop.offerRate(1_500);
    run(3_000, loop);
    latencyNanos = 600 * MILLIS;
    run(20_000, loop);

    assertThat(loop.refusalCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "500, 1000, false",
    "500, 1000, true",
    "800, 300, true",
    "1500, 1000, false",
    "1500, 1000, true"
  })
  void randomThinkTimeLimitsNothing(int ratePerSecond, int meanMillis, boolean isExponential) {
    Loop loop = new Loop(8);
    loop.offerRate(ratePerSecond);
    run(3_000, loop);
    thinkTime =
        () ->
            (long)
                (meanMillis
                    * MILLIS
                    * (isExponential ? random.nextExponential() : random.nextDouble(2)));
    run(40_000, loop);

    assertThat(loop.refusalCount).isZero();
    assertThat(loop.longestWaitNanos).isLessThan((ratePerSecond < 1_000 ? 10 : 500) * MILLIS);
  }

  /** These are the figures of a loop whose clients log in again after another node's failure. */
  @Test
  void clientsThatAreSlowForAMomentAreHardlyHeld() {
    latencyNanos = 80 * MILLIS;
    Loop loop = new Loop(8);
    loop.offerRate(500);
    run(5_000, loop);
    latencyNanos = 350 * MILLIS;
    run(3_000, loop);

    assertThat(loop.longestWaitNanos).isLessThan(400 * MILLIS);
  }

  @Test
  void higherLatencyInAnOverloadRaisesTheLimit() {
    Loop loop = createOverloadedLoop();
    latencyNanos = 400 * MILLIS;
    run(2 * WindowLimit.PROBE_PERIOD_MILLIS, loop);
    run(10_000, loop);

    assertThat(loop.commitCount).isGreaterThan(8_000);
  }

  @Test
  void idleBlocksKeepNoOneOut() {
    Loop loop = new Loop(8);
    loop.startClients(1);
    run(1_000, loop);
    for (int index = 0; index < 2_000; index++) {
      var _ =
          loop.pacer.awaitStart(Work.BLOCK, 0, null).thenRun(() -> loop.pacer.openSlot(Work.BLOCK));
    }
    run(3_000, loop);

    assertThat(loop.refusalCount).isZero();
    assertThat(loop.longestWaitNanos).isLessThan(700 * MILLIS);
  }

  @Test
  void fewClientsNeverWait() {
    serviceNanos = MILLIS;
    Loop loop = new Loop(1);
    loop.startClients(1);
    run(1_000, loop);
    serviceNanos = 5 * MILLIS;
    loop.startClients(MIN_NODE_DEMAND - 2);
    run(20_000, loop);

    assertThat(loop.longestWaitNanos).isLessThan(10 * MILLIS);
  }

  @Test
  void singleRequestPassesTheWaitingBlocks() {
    Loop loop = createOverloadedLoop();
    var starts =
        List.of(
            loop.pacer.awaitStart(Work.BLOCK, 0, null),
            loop.pacer.awaitStart(Work.REQUEST, 0, null));
    run(10, loop);

    assertThat(starts.getFirst()).isNotDone();
    assertThat(starts.getLast()).isCompleted();
  }

  @Test
  void retryOfARefusedBlockIsNotRefusedAgain() {
    Loop loop = createOverloadedLoop();
    loop.startClients(4_000);
    run(5_000, loop);
    var retries =
        Stream.generate(() -> loop.pacer.awaitStart(Work.RETRIED_BLOCK, 0, null))
            .limit(100)
            .toList();
    run(2_400, loop);

    assertThat(loop.refusalCount).isGreaterThan(loop.commitCount);
    assertThat(retries).allSatisfy(start -> assertThat(start).isCompleted());
  }

  @Test
  void deferredBlocksHaveASmallWindowOfTheirOwn() {
    Loop loop = createOverloadedLoop();
    var starts =
        Stream.generate(() ->
                loop.pacer
                    .awaitStart(Work.DEFERRED_BLOCK, 0, null)
                    .thenApply(_ -> loop.pacer.openSlot(Work.DEFERRED_BLOCK)))
            .limit(100)
            .toList();
    run(10, loop);
    assertThat(starts).filteredOn(Future::isDone).hasSize(MAX_DEFERRED_COUNT);

    starts.getFirst().resultNow().release();
    run(10, loop);
    assertThat(starts).filteredOn(Future::isDone).hasSize(MAX_DEFERRED_COUNT + 1);

    run(2_000, loop);
    assertThat(starts.getLast()).isCompletedExceptionally();
    assertThat(loop.refusalCount).isZero();
  }

  /** Each refusal costs two round trips, so an earlier one would only cause more of them. */
  @Test
  void lastingBacklogKeepsItsTimeout() {
    Loop loop = createOverloadedLoop();
    loop.startClients(4_000);
    run(10_000, loop);
    run(10_000, loop);

    assertThat(loop.longestWaitNanos)
        .isBetween(TransactionPacer.TIMEOUT_NANOS, TransactionPacer.TIMEOUT_NANOS + 25 * MILLIS);
    assertThat(loop.refusalCount).isBetween(1, 5_500 * 10 / 2 - loop.commitCount);
    assertThat(loop.commitCount).isGreaterThan(9_700);
  }
}
