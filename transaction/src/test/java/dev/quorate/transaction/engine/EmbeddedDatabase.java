package dev.quorate.transaction.engine;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.control.MemoryLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A database for tests, whose log is a queue in memory that one thread commits and applies. */
public final class EmbeddedDatabase implements AutoCloseable {
  private record Append(
      long transactionId, EventStatus status, byte[] payload, CompletableFuture<Void> result) {}

  private final ExecutorService logThread = Executors.newSingleThreadExecutor();
  private final AtomicInteger confirmationCount = new AtomicInteger();
  private final AtomicInteger expeditionCount = new AtomicInteger();
  private final Database database;
  private final MemoryLimits limits;
  private volatile Consumer<LogEvent> eventListener = event -> {};
  private volatile CompletableFuture<?> readRound = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<?> backpressure = CompletableFuture.completedFuture(null);
  private volatile long commitLsn;
  private volatile QueueLog log;
  private volatile Coordinator coordinator;

  private EmbeddedDatabase(Path directory, MemoryLimits limits) throws IOException {
    long spillBytes = Long.getLong("quorate.test.spillBytes", limits.spillBytes());
    this.limits = limits.withSpillBytes(spillBytes);
    database = Database.open(directory, 128 << 20, () -> readRound.thenApply(_ -> commitLsn));
    database.enableSpilling();
    commitLsn = database.getAppliedState().appliedLsn();
    restartTerm();
  }

  public static EmbeddedDatabase open(Path directory) {
    return open(directory, MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()));
  }

  public static EmbeddedDatabase open(Path directory, MemoryLimits limits) {
    try {
      return new EmbeddedDatabase(directory, limits);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Database getDatabase() {
    return database;
  }

  public Coordinator getCoordinator() {
    return coordinator;
  }

  /** Reports a backlog of the log until {@code drained} completes. */
  public void reportBacklogUntil(CompletableFuture<?> drained) {
    backpressure = drained;
  }

  public int getOldViewCount() {
    return getCoordinator().history.getOldViewCount();
  }

  public Transaction begin(Isolation isolation) {
    return coordinator.begin(isolation);
  }

  /** Returns the number of calls of {@link TermLog#expediteEvents}. */
  public int getExpeditionCount() {
    return expeditionCount.get();
  }

  /** Returns how many quorum rounds the coordinators have asked for. */
  public int getConfirmationCount() {
    return confirmationCount.get();
  }

  public Transaction beginReadOnly(Isolation isolation) {
    return database.beginReadOnly(isolation);
  }

  /** Passes each later event to {@code listener} when it commits. */
  public void setEventListener(Consumer<LogEvent> listener) {
    eventListener = listener;
  }

  /** Stops committing events, as if the quorum's disks had stalled, or resumes. */
  public void setStalled(boolean stalled) {
    QueueLog current = log;
    runOnLogThread(() -> {
      current.stalled = stalled;
      current.commitQueued();
    });
  }

  /** Confirms no read index until {@code confirmation} completes. */
  public void delayReadsUntil(CompletableFuture<?> confirmation) {
    readRound = confirmation;
  }

  /** Returns once every event appended so far, unless stalled, has been applied. */
  public void waitUntilApplied() {
    runOnLogThread(() -> {});
  }

  /** Ends the term as a failover does, losing the stalled events, and opens the next. */
  public void restartTerm() {
    runOnLogThread(() -> {
      endTerm();
      log = new QueueLog(database.getAppliedState().appliedTerm() + 1);
      log.commit(List.of(createAppend(TransactionIds.NONE, EventStatus.OPENING, new byte[0])));
      coordinator = database.startTerm(log, limits);
    });
  }

  @Override
  public void close() {
    runOnLogThread(() -> {
      // An opening event moves the replay position to the end, so a reopen needs no log.
      long term = log.term;
      endTerm();
      new QueueLog(term + 1)
          .commit(List.of(createAppend(TransactionIds.NONE, EventStatus.OPENING, new byte[0])));
      database.flush();
      database.close();
    });
    logThread.close();
  }

  private void endTerm() {
    if (log != null) {
      log.end();
      coordinator.close();
    }
  }

  private void runOnLogThread(Runnable action) {
    CompletableFuture.runAsync(action, logThread).join();
  }

  private static Append createAppend(long transactionId, EventStatus status, byte[] payload) {
    return new Append(transactionId, status, payload, new CompletableFuture<>());
  }

  private final class QueueLog implements TermLog {
    private final long term;
    private final List<Append> queue = new ArrayList<>();
    private volatile boolean ended;
    private boolean stalled;

    QueueLog(long term) {
      this.term = term;
    }

    @Override
    public long getTerm() {
      return term;
    }

    @Override
    public boolean acceptsCompressedPayloads() {
      return true;
    }

    @Override
    public void append(long transactionId, EventStatus status, byte[] payload) {
      enqueue(createAppend(transactionId, status, payload));
    }

    @Override
    public CompletableFuture<?> appendDurably(
        long transactionId, EventStatus status, byte[] payload) {
      Append append = createAppend(transactionId, status, payload);
      enqueue(append);
      return append.result();
    }

    @Override
    public void expediteEvents() {
      expeditionCount.incrementAndGet();
    }

    @Override
    public CompletableFuture<?> confirmTerm() {
      confirmationCount.incrementAndGet();
      return ended
          ? CompletableFuture.failedFuture(new IllegalStateException("term ended"))
          : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<?> getBackpressure() {
      return backpressure.isDone() ? null : backpressure;
    }

    private synchronized void enqueue(Append append) {
      if (ended) {
        append.result().completeExceptionally(new IllegalStateException("term ended"));
        return;
      }
      queue.add(append);
      if (queue.size() == 1) {
        logThread.execute(this::commitQueued);
      }
    }

    private synchronized List<Append> drainQueue() {
      List<Append> appends = List.copyOf(queue);
      queue.clear();
      return appends;
    }

    void commitQueued() {
      if (!stalled) {
        commit(drainQueue());
      }
    }

    void commit(List<Append> appends) {
      List<LogEvent> events = new ArrayList<>();
      for (Append append : appends) {
        long lsn = commitLsn + events.size() + 1;
        events.add(
            LogEvent.of(term, lsn, append.transactionId(), append.status(), append.payload()));
      }
      long lastLsn = commitLsn + events.size();
      commitLsn = lastLsn;
      events.forEach(eventListener);
      appends.forEach(append -> append.result().complete(null));
      database.apply(events);
    }

    synchronized void end() {
      ended = true;
      drainQueue().forEach(this::enqueue);
    }
  }

  /** Takes the retention marks of {@code hourCount} hours of uptime. */
  public void advanceUptime(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      getCoordinator().addRetentionMark();
      waitUntilApplied();
    }
  }
}
