package dev.quorate.server.loops;

import static dev.quorate.server.os.ThreadPolicy.getThreadId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The clock is simulated, so that the utilization does not depend on the load of the host. */
@Timeout(60)
class LoopPinnerTest {
  private record TestThread(ExecutorService executor, Path directory) {
    BitSet getAffinity() {
      return ThreadPolicy.getAffinity(getThreadId(directory));
    }

    int getNice() {
      return ThreadPolicy.getNice(getThreadId(directory));
    }
  }

  private final List<ExecutorService> executors = new ArrayList<>();
  private final BitSet cores = new BitSet();
  private TestThread reference;
  private List<TestThread> loops;
  private LoopPinner pinner;
  private long nowNanos;
  private long processCpuNanos;

  @BeforeEach
  void startThreads() throws Exception {
    reference = startThread();
    reference.getAffinity().stream().limit(2).forEach(cores::set);
    assumeTrue(cores.cardinality() == 2);
    loops = List.of(startThread(), startThread());
    for (TestThread thread : List.of(reference, loops.get(0), loops.get(1))) {
      ThreadPolicy.setAffinity(getThreadId(thread.directory()), cores);
    }
    pinner = new LoopPinner(getThreadId(reference.directory()), () -> processCpuNanos);
    adjustAffinity(loops);
  }

  @AfterEach
  void stopThreads() {
    if (pinner != null) {
      // This restores the priority of the JVM's own threads.
      adjustAffinity(List.of());
    }
    executors.forEach(ExecutorService::close);
  }

  @Test
  void pinsBusyLoopsAndReleasesIdleOnes() throws Exception {
    adjustAffinity(loops);
    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(cores);

    pinLoops();

    adjustAffinity(loops);
    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(cores);
  }

  @Test
  void resetsTheAffinityThatANewThreadInherits() throws Exception {
    pinLoops();
    TestThread worker = loops.getFirst().executor().submit(this::startThread).get();
    assertThat(worker.getAffinity().cardinality()).isEqualTo(1);

    pinner.adjustAffinity(listDirectories(loops), nowNanos);

    assertThat(worker.getAffinity()).isEqualTo(cores);
    assertThat(loops.getFirst().getAffinity().cardinality()).isEqualTo(1);
  }

  @Test
  void doesNotPinUnlessBothTheLoopsAndTheProcessAreBusy() throws Exception {
    consumeCpu();
    processCpuNanos += LoopPinner.LOAD_INTERVAL_NANOS;
    adjustAffinity(loops);
    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(cores);

    processCpuNanos += 2 * LoopPinner.LOAD_INTERVAL_NANOS;
    adjustAffinity(loops);
    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(cores);
  }

  @Test
  void lowersThePriorityOfBackgroundThreadsWhileTheLoopsArePinned() throws Exception {
    int normalNice = reference.getNice();
    assumeTrue(ThreadPolicy.isReversible() && normalNice <= 0);
    TestThread writer = startThread();
    writer.executor().submit(() -> Thread.currentThread().setName("row-writer")).get();

    pinLoops();
    TestThread child = writer.executor().submit(this::startThread).get();
    pinner.adjustAffinity(listDirectories(loops), nowNanos);

    assertThat(writer.getNice()).isEqualTo(normalNice + LoopPinner.BACKGROUND_NICE_INCREMENT);
    assertThat(child.getNice()).isEqualTo(normalNice);
    adjustAffinity(loops);
    assertThat(writer.getNice()).isEqualTo(normalNice);
  }

  @Test
  void restoresThePriorityOfABackgroundThreadWhileItIsStarved() throws Exception {
    int normalNice = reference.getNice();
    assumeTrue(ThreadPolicy.isReversible() && normalNice <= 0);
    TestThread collector = startThread();
    collector.executor().submit(() -> Thread.currentThread().setName("ZWorkerYoung#9")).get();
    pinLoops();

    for (int index = 0; index < StarvationDetector.MIN_SAMPLE_COUNT; index++) {
      assertThat(collector.getNice()).isGreaterThan(normalNice);
      stayRunnable(collector);
      pinLoops();
    }
    assertThat(collector.getNice()).isEqualTo(normalNice);

    pinLoops();
    assertThat(collector.getNice()).isGreaterThan(normalNice);
  }

  @Test
  void keepsTheLowPriorityOfCompactionThroughoutOneJob() throws Exception {
    int normalNice = reference.getNice();
    assumeTrue(ThreadPolicy.isReversible() && normalNice <= 0);
    TestThread compactor = startThread();
    compactor.executor().submit(() -> Thread.currentThread().setName("rocksdb:low")).get();
    pinLoops();

    for (int index = 0; index < StarvationDetector.MIN_SAMPLE_COUNT; index++) {
      stayRunnable(compactor);
      pinLoops();
    }
    assertThat(compactor.getNice()).isGreaterThan(normalNice);
    adjustAffinity(loops);
    assertThat(compactor.getNice()).isEqualTo(normalNice);
  }

  @Test
  void findsAPoolStarvedWhoseThreadsTakeTurns() throws Exception {
    StarvationDetector detector = new StarvationDetector(2, true);
    detector.sampleThreads(listDirectories(loops), LoopPinner.LOAD_INTERVAL_NANOS);
    for (TestThread thread : loops) {
      assertThat(detector.isStarved(thread.directory())).isFalse();
      stayRunnable(thread);
      detector.sampleThreads(listDirectories(loops), LoopPinner.LOAD_INTERVAL_NANOS);
    }
    assertThat(loops).allMatch(thread -> detector.isStarved(thread.directory()));
  }

  private static void stayRunnable(TestThread thread) throws Exception {
    long endNanos = readRunnableNanos(thread) + LoopPinner.LOAD_INTERVAL_NANOS;
    thread
        .executor()
        .submit(() -> {
          while (readRunnableNanos(thread) < endNanos) {
            Thread.onSpinWait();
          }
        })
        .get();
  }

  private static long readRunnableNanos(TestThread thread) {
    SchedulerStatistics statistics = SchedulerStatistics.read(thread.directory());
    return statistics.runNanos() + statistics.queuedNanos();
  }

  @Test
  void releasesLoopsThatStartToShareThreads() throws Exception {
    pinLoops();
    TestThread worker = loops.getFirst().executor().submit(this::startThread).get();

    adjustAffinity(List.of());

    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(cores);
    assertThat(worker.getAffinity()).isEqualTo(cores);
  }

  @Test
  void followsAChangeOfTheProcessAffinity() throws Exception {
    pinLoops();
    BitSet oneCore = loops.getFirst().getAffinity();
    ThreadPolicy.setAffinity(getThreadId(reference.directory()), oneCore);
    adjustAffinity(loops);

    // There are now more loops than cores.
    consumeCpu();
    processCpuNanos += 2 * LoopPinner.LOAD_INTERVAL_NANOS;
    adjustAffinity(loops);

    assertThat(loops).extracting(TestThread::getAffinity).containsOnly(oneCore);
  }

  @Test
  void releasesLoopsAfterALoopAndABackgroundThreadHaveEnded() throws Exception {
    TestThread writer = startThread();
    writer.executor().submit(() -> Thread.currentThread().setName("row-writer")).get();
    pinLoops();
    for (TestThread thread : List.of(writer, loops.getFirst())) {
      thread.executor().close();
      while (Files.exists(thread.directory())) {
        Thread.sleep(10);
      }
    }

    adjustAffinity(loops);

    assertThat(loops.getLast().getAffinity()).isEqualTo(cores);
  }

  private void pinLoops() throws Exception {
    consumeCpu();
    processCpuNanos += 2 * LoopPinner.LOAD_INTERVAL_NANOS;
    adjustAffinity(loops);
    assertThat(loops)
        .extracting(loop -> loop.getAffinity().stream().boxed().toList())
        .isEqualTo(cores.stream().mapToObj(List::of).toList());
  }

  private void consumeCpu() throws Exception {
    for (TestThread loop : loops) {
      long endNanos = readRunNanos(loop) + LoopPinner.LOAD_INTERVAL_NANOS / 2;
      loop.executor()
          .submit(() -> {
            while (readRunNanos(loop) < endNanos) {
              Thread.onSpinWait();
            }
          })
          .get();
    }
  }

  private static long readRunNanos(TestThread thread) {
    return SchedulerStatistics.read(thread.directory()).runNanos();
  }

  private void adjustAffinity(List<TestThread> threads) {
    nowNanos += LoopPinner.LOAD_INTERVAL_NANOS;
    pinner.adjustAffinity(listDirectories(threads), nowNanos);
  }

  private static List<Path> listDirectories(List<TestThread> threads) {
    return threads.stream().map(TestThread::directory).toList();
  }

  private TestThread startThread() throws ExecutionException, InterruptedException {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    executors.add(executor);
    return new TestThread(
        executor, executor.submit(() -> SchedulerStatistics.CURRENT_THREAD.toRealPath()).get());
  }
}
