package dev.quorate.cli.bench;

import static dev.quorate.cli.bench.Timeline.INTERVAL_NANOS;
import static dev.quorate.cli.bench.Timeline.getPercentileMillis;

import dev.quorate.cli.ParallelTasks;
import dev.quorate.cli.bench.Measurements.Sample;
import dev.quorate.cli.bench.driver.ClientLoop;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of the workload: a thread for each client, while the calling thread takes samples. */
final class LedgerRun {
  /** Above this many clients, each has a virtual thread. */
  private static final int MAX_PLATFORM_THREADS = 1_024;

  private static final int CONNECT_PARALLELISM = 32;
  private static final long START_FILE_POLL_MILLIS = 10;

  /** Arrivals that are still queued this long after the end count as failures. */
  private static final long DRAIN_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * Spreads the logins of a rebalance. It is three times as long with the wrapper, whose clients
   * all reconnect.
   */
  private static final long REBALANCE_NANOS = Duration.ofSeconds(6).toNanos();

  private record Worker(
      LedgerClient client,
      Supplier<ArrivalSchedule> schedule,
      Function<CommitHistory, LedgerTransaction> source) {}

  private final Target target;
  private final Workload workload;
  private final long warmupNanos;
  private volatile long endNanos;
  private final Measurements measurements = new Measurements();
  private final WriteAttempts writeAttempts = new WriteAttempts();
  private final List<Worker> workers = new ArrayList<>();
  private final List<ClientLoop> loops = new ArrayList<>();
  private final Map<LedgerClient, Thread> workerThreads = new ConcurrentHashMap<>();
  private final HostFailures hostFailures = new HostFailures(this::wakeClientsOf);

  /** That of the --clients, which a phase can replace. */
  private volatile ArrivalSchedule mainSchedule;

  private volatile long originNanos;
  private volatile Runnable batchListener = () -> {};
  private BiConsumer<Long, Long> writeListener = (_, _) -> {};
  private @Nullable Path startFile;
  private @Nullable Path hostTimelineFile;
  private @Nullable PhaseReporter phaseReporter;

  LedgerRun(Target target, Workload workload, Duration warmup, Duration duration) {
    workload.validate();
    if (warmup.isNegative() || !duration.isPositive()) {
      throw new IllegalArgumentException("--seconds must be positive and --warmup not negative");
    }
    if (workload.rampSeconds < 0 || workload.rampSeconds > warmup.toSeconds()) {
      throw new IllegalArgumentException(
          "--ramp " + workload.rampSeconds + " is not from 0 to --warmup");
    }
    this.target = target;
    this.workload = workload;
    this.warmupNanos = warmup.toNanos();
    this.endNanos = warmup.plus(duration).toNanos();
    mainSchedule = new ArrivalSchedule(workload.rate, workload.rampSeconds, true);
  }

  /** Sets what the batch client runs between each 5,000-row update and its commit. */
  void setBatchListener(Runnable batchListener) {
    this.batchListener = batchListener;
  }

  /** Makes the connected clients wait until {@code startFile} exists. */
  void setStartFile(@Nullable Path startFile) {
    this.startFile = startFile;
  }

  /** Makes the run write each host's samples to {@code hostTimelineFile} as it takes them. */
  void setHostTimelineFile(@Nullable Path hostTimelineFile) {
    this.hostTimelineFile = hostTimelineFile;
  }

  /** Makes the run keep what {@link #analyzeFailover} needs. */
  void expectFailover() {
    measurements.setWriteAttempts(writeAttempts);
  }

  FailoverResult analyzeFailover(RunResult result) {
    return FailoverResult.analyze(
        result,
        writeAttempts,
        measurements.takeLongestAttemptNanos(),
        originNanos,
        warmupNanos,
        endNanos);
  }

  /** Makes the run report each phase of {@code phaseFile}, which can also end it early. */
  void setPhaseFile(Path phaseFile, PrintStream output) {
    PhaseReporter reporter =
        new PhaseReporter(
            phaseFile,
            measurements,
            new HostReport(target.hosts),
            workload.batchRate > 0,
            this::changeLoad,
            output);
    phaseReporter = reporter;
    batchListener = reporter::injectFault;
  }

  private void changeLoad(String load) {
    ArrivalSchedule previous = mainSchedule;
    mainSchedule = ArrivalSchedule.parse(load, getElapsedNanos());
    previous.close();
    workerThreads.values().forEach(LockSupport::unpark);
  }

  long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  /**
   * Sets the receiver of the elapsed nanoseconds at which each committed write started and ended.
   */
  void setWriteListener(BiConsumer<Long, Long> writeListener) {
    this.writeListener = writeListener;
  }

  /**
   * Runs the workload, with a line of {@code progress} every second. {@code onWarmedUp} runs on the
   * sampling thread, so it must not block.
   */
  RunResult run(PrintStream progress, Runnable onWarmedUp)
      throws SQLException, IOException, InterruptedException {
    TransactionMix mix = new TransactionMix(workload, LedgerLoader.readShipmentCount(target));
    loops.addAll(ClientLoop.startLoops(workload.loopCount, workload.clientCount));
    addWorkers(workload.clientCount, () -> mainSchedule, mix::drawTransaction);
    if (workload.readRate > 0) {
      ArrivalSchedule schedule = new ArrivalSchedule(workload.readRate, workload.rampSeconds, true);
      addWorkers(workload.readClientCount, () -> schedule, _ -> mix.drawTrack());
    }
    if (workload.batchRate > 0) {
      ArrivalSchedule schedule =
          new ArrivalSchedule(workload.batchRate, workload.rampSeconds, false);
      addWorkers(1, () -> schedule, _ -> mix.drawBatch(() -> batchListener.run()));
    }
    try (Writer hostTimeline =
        hostTimelineFile == null
            ? Writer.nullWriter()
            : Files.newBufferedWriter(hostTimelineFile)) {
      hostTimeline.write(HostReport.CSV_HEADER);
      // On the clients' kind of thread, or the first reconnection would deoptimize the login code.
      ParallelTasks.runAll(
          workers,
          CONNECT_PARALLELISM,
          createThreadBuilder().factory(),
          worker -> worker.client().connectInitially());
      if (startFile != null) {
        progress.printf("Connected %d clients. Waiting for %s.%n", workers.size(), startFile);
      }
      while (startFile != null && !Files.exists(startFile)) {
        Thread.sleep(START_FILE_POLL_MILLIS);
      }
      return sampleUntilDone(startWorkers(), progress, hostTimeline, onWarmedUp);
    } finally {
      workers.forEach(worker -> worker.client().close());
      loops.forEach(ClientLoop::close);
    }
  }

  private void addWorkers(
      int count,
      Supplier<ArrivalSchedule> schedule,
      Function<CommitHistory, LedgerTransaction> source) {
    for (int index = 0; index < count; index++) {
      ClientLoop loop =
          loops.isEmpty() ? null : loops.get(workers.size() / target.hosts.size() % loops.size());
      workers.add(
          new Worker(
              new LedgerClient(target, workload, measurements, hostFailures, loop, workers.size()),
              schedule,
              source));
    }
  }

  private Thread.Builder createThreadBuilder() {
    return workers.size() > MAX_PLATFORM_THREADS && !workload.usesPlatformThreads
        ? Thread.ofVirtual()
        : Thread.ofPlatform().daemon();
  }

  private CompletableFuture<Void> startWorkers() {
    Thread.Builder threads = createThreadBuilder();
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<?>[] futures =
        workers.stream()
            .map(worker ->
                CompletableFuture.runAsync(
                    () -> {
                      started.join();
                      runWorker(worker);
                    },
                    task -> worker.client().startThread(threads, task)))
            .toArray(CompletableFuture[]::new);
    originNanos = System.nanoTime();
    started.complete(null);
    return CompletableFuture.allOf(futures);
  }

  private void runWorker(Worker worker) {
    workerThreads.put(worker.client(), Thread.currentThread());
    long rebalanceDelayNanos =
        ThreadLocalRandom.current().nextLong(REBALANCE_NANOS * (workload.useWrapper ? 3 : 1));
    long lastRebalanceNanos = -1;
    try {
      while (true) {
        ArrivalSchedule schedule = worker.schedule().get();
        schedule.acquireTurn();
        try {
          if (!runNextArrival(worker, schedule)) {
            return;
          }
        } finally {
          schedule.releaseTurn();
        }
        long rebalanceNanos = phaseReporter == null ? -1 : phaseReporter.getRebalanceNanos();
        if (rebalanceNanos > lastRebalanceNanos
            && getElapsedNanos() > rebalanceNanos + rebalanceDelayNanos) {
          lastRebalanceNanos = rebalanceNanos;
          worker.client().rebalance();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if that arrival is past the end of the run. */
  private boolean runNextArrival(Worker worker, ArrivalSchedule schedule)
      throws InterruptedException {
    long arrivalNanos = schedule.takeArrival(getElapsedNanos());
    HostMeasurements idleHost = worker.client().getHostMeasurements();
    long startNanos = idleUntil(worker.client(), schedule, arrivalNanos);
    if (schedule.isClosed()) {
      return true;
    }
    if (arrivalNanos >= endNanos) {
      return false;
    }
    if (startNanos > endNanos + DRAIN_NANOS) {
      measurements.recordDropped();
      return true;
    }
    LedgerTransaction transaction = worker.source().apply(worker.client().getHistory());
    HostMeasurements startHost = worker.client().getHostMeasurements();
    boolean committed = worker.client().run(transaction);
    long finishNanos = getElapsedNanos();
    measurements.recordTransaction(transaction, committed, arrivalNanos, startNanos, finishNanos);
    if (!(transaction instanceof LedgerTransaction.Batch)) {
      startHost.recordTransaction(finishNanos - startNanos);
      idleHost.recordLatency(finishNanos - arrivalNanos);
    }
    if (committed && !(transaction instanceof LedgerTransaction.Track)) {
      writeListener.accept(startNanos, finishNanos);
    }
    return true;
  }

  private void wakeClientsOf(String host) {
    workerThreads.forEach((client, thread) -> {
      if (client.getHost().equals(host)) {
        LockSupport.unpark(thread);
      }
    });
  }

  private long idleUntil(LedgerClient client, ArrivalSchedule schedule, long arrivalNanos)
      throws InterruptedException {
    while (true) {
      client.reconnectIfHostFailed();
      long nowNanos = getElapsedNanos();
      if (nowNanos >= arrivalNanos || arrivalNanos >= endNanos || schedule.isClosed()) {
        return nowNanos;
      }
      LockSupport.parkNanos(arrivalNanos - nowNanos);
    }
  }

  private long sleepUntil(long elapsedNanos) {
    long nowNanos;
    while ((nowNanos = getElapsedNanos()) < elapsedNanos) {
      LockSupport.parkNanos(elapsedNanos - nowNanos);
    }
    return nowNanos;
  }

  private RunResult sampleUntilDone(
      CompletableFuture<Void> workersDone,
      PrintStream progress,
      Writer hostTimeline,
      Runnable onWarmedUp)
      throws IOException {
    CompletableFuture<Long> finishNanos = workersDone.handle((_, _) -> getElapsedNanos());
    Timeline timeline = new Timeline();
    HostReport hostReport = new HostReport(target.hosts);
    Sample total = Sample.createEmpty();
    Sample second = Sample.createEmpty();
    CpuTimes startTimes = CpuTimes.read();
    boolean finished = false;
    for (long tickNanos = 0; !finished; ) {
      if (tickNanos == warmupNanos) {
        startTimes = CpuTimes.read();
        measurements.takeLongestAttemptNanos();
        onWarmedUp.run();
      }
      tickNanos += INTERVAL_NANOS;
      long nowNanos = sleepUntil(tickNanos);
      finished = finishNanos.isDone();
      if (finished) {
        // No write arrives after the end, while batches may still be queued.
        measurements.recordWriteGap(endNanos);
      }
      Sample sample = measurements.takeSample();
      timeline.add(nowNanos, sample);
      hostTimeline.write(hostReport.formatCsvRows(System.currentTimeMillis(), sample.hosts()));
      total = tickNanos > warmupNanos ? total.absorb(sample) : total;
      second = second.absorb(sample);
      if (phaseReporter != null && tickNanos >= warmupNanos) {
        phaseReporter.addSample(nowNanos, sample);
        if (nowNanos < endNanos && !phaseReporter.pollFile(originNanos, nowNanos)) {
          endNanos = nowNanos;
          workerThreads.values().forEach(LockSupport::unpark);
        }
      }
      if (tickNanos % (10 * INTERVAL_NANOS) == 0) {
        printProgress(progress, tickNanos, second);
        hostTimeline.flush();
        second = Sample.createEmpty();
      }
    }
    workersDone.join();
    long lastNanos = Math.max(finishNanos.join(), endNanos);
    if (phaseReporter != null) {
      phaseReporter.endPhase(originNanos, lastNanos);
    }
    CommitHistory history = new CommitHistory();
    workers.forEach(worker -> history.addAll(worker.client().getHistory()));
    return new RunResult(
        total,
        (lastNanos - warmupNanos) / 1e9,
        CpuTimes.read().getStealPercentSince(startTimes),
        timeline,
        history,
        measurements.getErrors(),
        workload.readPercent < 100 || workload.readRate > 0);
  }

  private void printProgress(PrintStream progress, long elapsedNanos, Sample second) {
    progress.printf(
        "%4d s %7d writes %7d reads   p50 %7.2f ms   p99 %7.2f ms%s%s%s%n",
        elapsedNanos / 1_000_000_000,
        second.writes().getTotalCount(),
        second.reads().getTotalCount(),
        getPercentileMillis(second.writes(), 50),
        getPercentileMillis(second.writes(), 99),
        second.interruptedCount() == 0 ? "" : "   " + second.interruptedCount() + " interrupted",
        second.failedCount() == 0 ? "" : "   " + second.failedCount() + " failed",
        elapsedNanos <= warmupNanos ? "   (warm-up)" : "");
  }
}
