package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.MultithreadEventExecutorGroup;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts only a few transactions in each iteration of an event loop, while every open one advances
 * by a request. A loop that has time iterates at once, so nothing waits. On a saturated loop the
 * backlog waits here, where it holds no lock, and open transactions stay short. A block also waits
 * for the {@link TransactionWindow}, since its work comes in later iterations and on other
 * machines. It is confined to its loop. See journal/transaction-pacing.md.
 */
public final class TransactionPacer {
  /** What a start leads to on this loop. */
  public enum Work {
    /** One request, or a transaction that another node runs most of. */
    REQUEST(1),
    /** The statements of a transaction block. */
    BLOCK(6),
    /** A block of a session whose last one was refused here. */
    RETRIED_BLOCK(6),
    /** A block of a session that was recently refused at a busy row, as this one may well be. */
    DEFERRED_BLOCK(6);

    private final int cost;

    Work(int cost) {
      this.cost = cost;
    }
  }

  static final int COST_PER_ITERATION = 16;

  static final long TIMEOUT_NANOS = QueueDeadline.DEADLINE_NANOS;

  /** A queue of up to this length gets {@link QueueDeadline#EXTENSION_NANOS}. */
  static final int SHORT_QUEUE_LENGTH = 4 * COST_PER_ITERATION;

  /** A transaction that has used up its timeout elsewhere, as in an election, gets up to this. */
  static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * One longer iteration may be a pause of the process, which is no reason to refuse anything.
   * Several in one backlog are a starved loop, so only the longest is cut to this.
   */
  private static final long MAX_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The interval of iterations while all waiters wait for the window, and no block ends. */
  private static final long WINDOW_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final CompletableFuture<Long> STARTED = CompletableFuture.completedFuture(0L);

  /** The times are those of {@link #clockNanos}. */
  private static final class Waiter extends CompletableFuture<Long> {
    final Work work;
    final long arrivalNanos;
    final long deadlineNanos;
    final @Nullable Request request;

    Waiter(Work work, @Nullable Request request, long arrivalNanos, long deadlineNanos) {
      this.request = request;
      this.work = work;
      this.arrivalNanos = arrivalNanos;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final Executor nextIteration;
  private final Executor windowCheckScheduler;
  private final LongSupplier clock;
  private final TransactionWindow window;
  private final Runnable iterationTask = this::runIteration;
  private final Queue<Waiter> waiters = createQueue();

  /** The blocks. Other waiters pass them while the window is full. */
  private final Queue<Waiter> blockWaiters = createQueue();

  /** Retried blocks past their deadline. They go first, so that no client is refused repeatedly. */
  private final Queue<Waiter> overdueRetries = createQueue();

  /** They have a small window of their own. */
  private final Queue<Waiter> deferredBlocks = createQueue();

  /** Those that begin with the statement of a burst. One starts in each iteration. */
  private final Queue<Waiter> burstWaiters = createQueue();

  private final BurstDetector burstDetector = new BurstDetector();
  private int remainingCost = COST_PER_ITERATION;
  private boolean isIterationScheduled;
  private boolean isWindowCheckScheduled;

  /** The time since the queue was last empty, without one pause. */
  private long clockNanos;

  /** The longest iteration in that time, and at least {@link #MAX_ITERATION_NANOS}. */
  private long longestIterationNanos;

  private long lastIterationNanos;

  public TransactionPacer(EventLoop eventLoop) {
    // Unlike a plain task, a scheduled one runs only after the loop has polled its sockets again.
    this(
        createScheduler(eventLoop, 0),
        createScheduler(eventLoop, WINDOW_CHECK_NANOS),
        eventLoop.ticker()::nanoTime,
        System::currentTimeMillis,
        countLoops(eventLoop));
  }

  TransactionPacer(
      Executor nextIteration,
      Executor windowCheckScheduler,
      LongSupplier clock,
      LongSupplier wallClockMillis,
      int loopCount) {
    this.nextIteration = nextIteration;
    this.windowCheckScheduler = windowCheckScheduler;
    this.clock = clock;
    window = new TransactionWindow(clock, wallClockMillis, loopCount, this::resumeBlocks);
  }

  private static Executor createScheduler(EventLoop eventLoop, long delayNanos) {
    return task -> {
      var _ = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    };
  }

  private static int countLoops(EventLoop eventLoop) {
    return eventLoop.parent() instanceof MultithreadEventExecutorGroup group
        ? group.executorCount()
        : 1;
  }

  private static Queue<Waiter> createQueue() {
    return new PriorityQueue<>(Comparator.comparingLong(waiter -> waiter.deadlineNanos));
  }

  /** Records that the first attempt of {@code source} has proved too long for this loop. */
  void recordLongStatement(StatementSource source) {
    burstDetector.recordLongStatement(source.computeQueryId(), clock.getAsLong());
  }

  /**
   * Completes on the event loop, with the nanoseconds that it waited, when a transaction may start;
   * or fails with 53000. To leave the queue, fail the result.
   *
   * @param waitedNanos how long the transaction has waited elsewhere, which it need not wait again
   * @param request the transaction's first, or null
   */
  public CompletableFuture<Long> awaitStart(
      Work work, long waitedNanos, @Nullable Request request) {
    if (remainingCost > 0
        && waiters.isEmpty()
        && burstWaiters.isEmpty()
        && hasRoomForArrival(work)) {
      remainingCost -= work.cost;
      return STARTED;
    }
    if (!isIterationScheduled) {
      if (!hasBlockWaiters()) {
        lastIterationNanos = clock.getAsLong();
        clockNanos = 0;
        longestIterationNanos = MAX_ITERATION_NANOS;
      }
      scheduleIteration();
    }
    long timeoutNanos =
        QueueDeadline.limitTimeout(
            Math.max(TIMEOUT_NANOS - waitedNanos, MIN_TIMEOUT_NANOS), waitedNanos);
    // The increment keeps the arrivals of one iteration in order.
    Waiter waiter = new Waiter(work, request, ++clockNanos, clockNanos + timeoutNanos);
    getQueue(work).add(waiter);
    return waiter;
  }

  /** Counts a block that starts now, until the result is released. */
  public TransactionWindow.Slot openSlot(Work work) {
    return window.openSlot(work == Work.DEFERRED_BLOCK);
  }

  private boolean hasRoomForArrival(Work work) {
    return switch (work) {
      case REQUEST -> true;
      case BLOCK, RETRIED_BLOCK ->
          blockWaiters.isEmpty() && overdueRetries.isEmpty() && window.hasRoom(0);
      case DEFERRED_BLOCK -> deferredBlocks.isEmpty() && window.hasRoomForDeferred();
    };
  }

  private Queue<Waiter> getQueue(Work work) {
    return switch (work) {
      case REQUEST -> waiters;
      case BLOCK, RETRIED_BLOCK -> blockWaiters;
      case DEFERRED_BLOCK -> deferredBlocks;
    };
  }

  private boolean hasBlockWaiters() {
    return !blockWaiters.isEmpty() || !overdueRetries.isEmpty() || !deferredBlocks.isEmpty();
  }

  private void resumeBlocks() {
    if (!isIterationScheduled && hasBlockWaiters()) {
      scheduleIteration();
    }
  }

  /** Returns a queue of blocks whose first may start, or null. */
  private @Nullable Queue<Waiter> findStartableBlocks() {
    if (!deferredBlocks.isEmpty() && window.hasRoomForDeferred()) {
      return deferredBlocks;
    }
    Queue<Waiter> blocks = overdueRetries.isEmpty() ? blockWaiters : overdueRetries;
    boolean mayStart =
        !blocks.isEmpty()
            && (window.hasRoom(blockWaiters.size() + overdueRetries.size())
                || (!window.mayRefuse()
                    && blocks.element().deadlineNanos - clockNanos < MIN_TIMEOUT_NANOS));
    return mayStart ? blocks : null;
  }

  /** Returns the earliest waiter that may start, or null. */
  private @Nullable Waiter pollWaiter() {
    Queue<Waiter> blocks = findStartableBlocks();
    return blocks != null
            && (waiters.isEmpty()
                || blocks.element().deadlineNanos < waiters.element().deadlineNanos)
        ? blocks.remove()
        : waiters.poll();
  }

  private void scheduleIteration() {
    isIterationScheduled = true;
    nextIteration.execute(iterationTask);
  }

  private void runIteration() {
    long nowNanos = clock.getAsLong();
    long iterationNanos = nowNanos - lastIterationNanos;
    long countedNanos = Math.min(iterationNanos, longestIterationNanos);
    longestIterationNanos = Math.max(iterationNanos, longestIterationNanos);
    clockNanos += countedNanos;
    lastIterationNanos = nowNanos;
    remainingCost = COST_PER_ITERATION;
    if (!burstDetector.hasBurst(nowNanos)) {
      waiters.addAll(burstWaiters);
      burstWaiters.clear();
    }
    for (Waiter waiter; remainingCost > 0 && (waiter = pollWaiter()) != null; ) {
      if (burstDetector.hasBurst(nowNanos) && beginsWithBurstStatement(waiter)) {
        burstWaiters.add(waiter);
      } else {
        start(waiter);
      }
    }
    if (!burstWaiters.isEmpty()) {
      start(burstWaiters.remove());
    }
    // A starved loop's next iteration could be seconds past a deadline.
    long horizonNanos = clockNanos + Math.max(0, countedNanos - MAX_ITERATION_NANOS);
    refuseOverdueWaiters(waiters, horizonNanos);
    refuseOverdueWaiters(burstWaiters, horizonNanos);
    refuseOverdueWaiters(blockWaiters, horizonNanos);
    refuseOverdueWaiters(deferredBlocks, horizonNanos);
    while (!overdueRetries.isEmpty()
        && overdueRetries.element().deadlineNanos + QueueDeadline.EXTENSION_NANOS <= horizonNanos) {
      refuse(overdueRetries.remove());
    }
    isIterationScheduled = false;
    if (!waiters.isEmpty() || !burstWaiters.isEmpty() || findStartableBlocks() != null) {
      scheduleIteration();
    } else if (hasBlockWaiters() && !isWindowCheckScheduled) {
      isWindowCheckScheduled = true;
      windowCheckScheduler.execute(() -> {
        isWindowCheckScheduled = false;
        resumeBlocks();
      });
    }
  }

  private boolean beginsWithBurstStatement(Waiter waiter) {
    StatementSource source = waiter.request == null ? null : waiter.request.findNewStatement();
    return source != null && source.computeQueryId() == burstDetector.getQueryId();
  }

  private void start(Waiter waiter) {
    remainingCost -= waiter.work.cost;
    waiter.complete(clockNanos - waiter.arrivalNanos);
  }

  private void refuseOverdueWaiters(Queue<Waiter> queue, long horizonNanos) {
    long extensionNanos = queue.size() <= SHORT_QUEUE_LENGTH ? QueueDeadline.EXTENSION_NANOS : 0;
    while (!queue.isEmpty() && queue.element().deadlineNanos + extensionNanos <= horizonNanos) {
      Waiter overdue = queue.remove();
      if (overdue.work == Work.RETRIED_BLOCK) {
        overdueRetries.add(overdue);
      } else {
        refuse(overdue);
      }
    }
  }

  private void refuse(Waiter waiter) {
    waiter.completeExceptionally(createRefusal(clockNanos - waiter.arrivalNanos));
  }

  private static SqlException createRefusal(long waitedNanos) {
    return new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the cluster is overloaded: the transaction waited %d ms for its turn"
                .formatted(TimeUnit.NANOSECONDS.toMillis(waitedNanos)))
        .with(SqlException.Field.HINT, "It has no effect. Retry after a delay.");
  }
}
