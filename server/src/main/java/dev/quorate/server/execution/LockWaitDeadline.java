package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.system.LockTargets;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.locks.LockGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses one blocked statement of a coordinator that has waited too long for rows, after a {@link
 * FailoverBacklog failover} or in an {@link OverloadDetector overload}. At any other time the wait
 * has no limit, as in PostgreSQL. It is confined to the statement's event loop.
 */
public final class LockWaitDeadline {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * In a {@link OverloadDetector#detectCongestion congestion}, a check refuses a waiter behind this
   * many. They keep the row busy, and more would only hold their other rows and their share of the
   * {@link AdmissionGate}.
   */
  static final int MAX_OVERLOAD_QUEUE_LENGTH = 8;

  private static final String REFUSAL_PREFIX = "the cluster is overloaded: the statement waited";

  private final ExecutionServices services;
  private final ScheduledExecutorService eventLoop;
  private final LockGroup lockGroup;
  private final RunningStatement statement;
  private final long requestStartNanos;
  private final boolean hasLockTimeout;

  /** The request's waits in queues, and then the intervals that ended in a wait for a row. */
  private long waitedNanos;

  /** The limit of {@link #waitedNanos} in an overload. */
  private long overloadTimeoutNanos;

  private long lastCheckNanos = System.nanoTime();
  private boolean isCountedAsRowWaiter;
  private boolean followsFailover;
  private long failoverDeadlineNanos;

  /** The deadline after a failover that has delayed few transactions. */
  private long extendedDeadlineNanos;

  private @Nullable List<Integer> firstBlockerIds;
  private @Nullable Future<?> nextCheck;

  /**
   * @param hasLockTimeout whether the session has set its own limit, which an overload leaves alone
   */
  LockWaitDeadline(
      ExecutionServices services,
      ScheduledExecutorService eventLoop,
      LockGroup lockGroup,
      RunningStatement statement,
      long requestStartNanos,
      boolean hasLockTimeout) {
    this.services = services;
    this.eventLoop = eventLoop;
    this.lockGroup = lockGroup;
    this.statement = statement;
    this.requestStartNanos = requestStartNanos;
    this.hasLockTimeout = hasLockTimeout;
  }

  /**
   * Checks the statement, which runs on {@code coordinator}, until {@code pendingReply} completes.
   */
  void start(Coordinator coordinator, CompletableFuture<Reply> pendingReply) {
    waitedNanos = lastCheckNanos - requestStartNanos;
    overloadTimeoutNanos = QueueDeadline.getRowDeadlineNanos(waitedNanos);
    followsFailover =
        coordinator.followsFailover()
            && services.failoverBacklog().isRecent(coordinator.getTerm(), lastCheckNanos);
    failoverDeadlineNanos = lastCheckNanos + QueueDeadline.getRemainingNanos(waitedNanos);
    extendedDeadlineNanos = lastCheckNanos + QueueDeadline.getExtendedRemainingNanos(waitedNanos);
    scheduleCheck(true);
    var _ = pendingReply.whenComplete((_, _) -> cancelCheck());
  }

  /** Returns whether {@code error}, from any node, ended a wait for a row in an overload. */
  public static boolean isOverloadRefusal(@Nullable SqlException error) {
    return error != null
        && error.getState() == SqlState.INSUFFICIENT_RESOURCES
        && String.valueOf(error.getMessage()).startsWith(REFUSAL_PREFIX);
  }

  private void scheduleCheck(boolean isFirst) {
    long remainingNanos =
        followsFailover
            ? getFailoverDeadlineNanos() - lastCheckNanos
            : overloadTimeoutNanos - waitedNanos;
    long delayNanos =
        isFirst || followsFailover || remainingNanos > 0
            ? Math.clamp(remainingNanos, MIN_CHECK_INTERVAL_NANOS, CHECK_INTERVAL_NANOS)
            : CHECK_INTERVAL_NANOS;
    nextCheck = eventLoop.schedule(this::checkWait, delayNanos, TimeUnit.NANOSECONDS);
  }

  private long getFailoverDeadlineNanos() {
    return services.failoverBacklog().isLarge() ? failoverDeadlineNanos : extendedDeadlineNanos;
  }

  private void setCountedAsRowWaiter(boolean isCounted) {
    if (isCounted != isCountedAsRowWaiter) {
      isCountedAsRowWaiter = isCounted;
      services.overloadDetector().addRowWaiters(isCounted ? 1 : -1);
    }
  }

  private void cancelCheck() {
    setCountedAsRowWaiter(false);
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
  }

  private void checkWait() {
    long nowNanos = System.nanoTime();
    byte[] key = lockGroup.findAwaitedKey();
    boolean awaitsRow = key != null && LockTargets.Type.of(key) == LockTargets.Type.TUPLE;
    waitedNanos += awaitsRow ? nowNanos - lastCheckNanos : 0;
    lastCheckNanos = nowNanos;
    boolean isRefusable = statement.isRefusable();
    setCountedAsRowWaiter(awaitsRow && isRefusable);
    if (!isRefusable) {
      return;
    }
    // A transaction that only reads must not fail. It can wait in a queue, but never for a row.
    boolean isQueuedWriter = key == null && statement.isQueued() && !statement.mayOnlyRead();
    // A statement that computes goes on, and so does one that waits for DDL or an advisory lock.
    if (followsFailover && isOverdueInFailover(awaitsRow, isQueuedWriter)) {
      statement.interrupt(FailoverBacklog.createRefusal(nowNanos - requestStartNanos));
    } else if (awaitsRow && !hasLockTimeout && isOverdueInOverload(nowNanos)) {
      statement.interrupt(createOverloadRefusal(waitedNanos));
    } else {
      scheduleCheck(false);
    }
  }

  private boolean isOverdueInOverload(long nowNanos) {
    OverloadDetector detector = services.overloadDetector();
    return (detector.detectCongestion(nowNanos)
            && lockGroup.isQueuedBehind(MAX_OVERLOAD_QUEUE_LENGTH))
        || (waitedNanos >= overloadTimeoutNanos && detector.isOverloaded(nowNanos));
  }

  /** After a small failover, only the waits for several holders in turn have the deadline. */
  private boolean isOverdueInFailover(boolean awaitsRow, boolean isQueued) {
    boolean isLarge = services.failoverBacklog().isLarge();
    if (lastCheckNanos - getFailoverDeadlineNanos() < 0) {
      if (awaitsRow && !isLarge && firstBlockerIds == null) {
        firstBlockerIds = findBlockerIds();
      }
      return false;
    }
    followsFailover = false;
    return isLarge ? awaitsRow || isQueued : awaitsRow && hasOnlyOtherBlockers();
  }

  private boolean hasOnlyOtherBlockers() {
    List<Integer> blockerIds = findBlockerIds();
    return firstBlockerIds != null
        && blockerIds != null
        && !blockerIds.contains(firstBlockerIds.getFirst());
  }

  /** Returns the holders first, or null if the wait has ended. */
  private @Nullable List<Integer> findBlockerIds() {
    LockGroup.Wait wait = lockGroup.findWait();
    return wait == null || wait.blockingProcessIds().isEmpty() ? null : wait.blockingProcessIds();
  }

  public static SqlException createOverloadRefusal(long waitedNanos) {
    return new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "%s %d ms for other transactions"
                .formatted(REFUSAL_PREFIX, TimeUnit.NANOSECONDS.toMillis(waitedNanos)))
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it after a delay.");
  }
}
