package dev.quorate.server.session;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deadlines of a session, served by one scheduled task. Setting or clearing a deadline only
 * writes a field unless it is earlier than that task, so most statements schedule nothing.
 */
final class SessionTimer {
  /** The timeouts in force, and what to do when each is reached. */
  interface Listener {
    /** Returns how long the session may wait for its client now, or 0 for no limit. */
    long chooseClientTimeoutMillis();

    void handleClientTimeout();

    void handleStatementTimeout();

    boolean trySendKeepAlive();

    /** Returns the time since the client's last data reached this machine. */
    long readRequestAgeNanos();

    boolean hasDeferredLocks();

    /** Returns false if there is no coordinator to take them on. */
    boolean tryTakeDeferredLocks();
  }

  private static final long NEVER = Long.MAX_VALUE;

  /** A request's age costs a system call, so it is read only once the request has taken so long. */
  static final long AGE_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A shorter time would make every transaction take its locks early under overload. */
  private static final long LOCK_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How many of those periods pass while the node's clients are overloaded. */
  private static final int MAX_LOCK_DEFERRAL_COUNT = 10;

  private final EventLoop eventLoop;
  private final KeepAlivePacer keepAlives;
  private final DeferredLockPacer deferredLocks;
  private final Listener listener;
  private long statementDeadline = NEVER;
  private long keepAliveDeadline = NEVER;
  private long pausedKeepAliveDeadline = NEVER;
  private long ageCheckDeadline = NEVER;
  private long clientDeadline = NEVER;
  private long lockDeadline = NEVER;
  private int lockDeferralCount;
  private boolean isWaitingForClient;
  private boolean isCountedAsWaiting;
  private long taskDeadline = NEVER;
  private @Nullable Future<?> task;

  SessionTimer(
      EventLoop eventLoop,
      KeepAlivePacer keepAlives,
      DeferredLockPacer deferredLocks,
      Listener listener) {
    this.deferredLocks = deferredLocks;
    this.keepAlives = keepAlives;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  /**
   * Follows a step that did not complete at once. Unless {@code timeoutMillis} is 0, it sets the
   * deadline of the statement, if no earlier step has.
   */
  void startStep(long timeoutMillis) {
    long now = readClock();
    if (statementDeadline == NEVER && timeoutMillis != 0) {
      statementDeadline = now + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }
    if (keepAliveDeadline == NEVER) {
      ageCheckDeadline = now + AGE_CHECK_DELAY_NANOS;
    }
    keepAliveDeadline = findKeepAliveDeadline(now);
    scheduleTask();
  }

  void endStatement() {
    statementDeadline = NEVER;
  }

  void startClientWait() {
    isWaitingForClient = true;
    long timeoutMillis = listener.chooseClientTimeoutMillis();
    clientDeadline =
        timeoutMillis == 0 ? NEVER : readClock() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    scheduleTask();
  }

  boolean isWaitingForClient() {
    return isWaitingForClient;
  }

  void endClientWait() {
    isWaitingForClient = false;
    clientDeadline = NEVER;
    lockDeadline = NEVER;
  }

  /**
   * Ends the keep-alive messages, since the session has handled all of its input. With {@code
   * owesReplies} it only pauses them: the client of a batch has heard nothing since the first part.
   */
  void startIdle(boolean owesReplies) {
    long deadline = NEVER;
    if (owesReplies) {
      long now = readClock();
      deadline = findKeepAliveDeadline(now);
      if (deadline <= now && listener.trySendKeepAlive()) {
        deadline = now + keepAlives.getIntervalNanos();
      }
    }
    pausedKeepAliveDeadline = deadline;
    stopKeepAlives();
    lockDeferralCount = 0;
    lockDeadline = listener.hasDeferredLocks() ? readClock() + LOCK_DEFERRAL_NANOS : NEVER;
    startClientWait();
    cancelTaskIfUnneeded();
  }

  void close() {
    stopKeepAlives();
    if (task != null) {
      task.cancel(false);
    }
    taskDeadline = 0;
  }

  private long findKeepAliveDeadline(long now) {
    return keepAliveDeadline != NEVER
        ? keepAliveDeadline
        : Math.min(pausedKeepAliveDeadline, now + keepAlives.getIntervalNanos());
  }

  private void stopKeepAlives() {
    keepAliveDeadline = NEVER;
    ageCheckDeadline = NEVER;
    if (isCountedAsWaiting) {
      isCountedAsWaiting = false;
      keepAlives.removeWaitingSession();
    }
  }

  private long findNextDeadline() {
    return Math.min(
        Math.min(statementDeadline, lockDeadline),
        Math.min(Math.min(keepAliveDeadline, ageCheckDeadline), clientDeadline));
  }

  private void scheduleTask() {
    long deadline = findNextDeadline();
    if (deadline < taskDeadline) {
      if (task != null) {
        task.cancel(false);
      }
      taskDeadline = deadline;
      task =
          eventLoop.schedule(this::handleDeadlines, deadline - readClock(), TimeUnit.NANOSECONDS);
    }
  }

  /** With many connections, the task would wake its thread once for each transaction. */
  private void cancelTaskIfUnneeded() {
    if (task != null && findNextDeadline() == NEVER && taskDeadline != 0) {
      task.cancel(false);
      task = null;
      taskDeadline = NEVER;
    }
  }

  private void handleDeadlines() {
    task = null;
    taskDeadline = NEVER;
    long now = readClock();
    if (ageCheckDeadline <= now) {
      // The client's timeout also ran while the request was unread in the socket.
      long arrival = now - listener.readRequestAgeNanos();
      keepAliveDeadline = Math.min(keepAliveDeadline, arrival + keepAlives.getIntervalNanos());
      ageCheckDeadline = NEVER;
    }
    if (keepAliveDeadline <= now) {
      ageCheckDeadline = NEVER;
      if (!isCountedAsWaiting) {
        isCountedAsWaiting = true;
        keepAlives.addWaitingSession();
      }
      boolean isSent = !isWaitingForClient && listener.trySendKeepAlive();
      keepAliveDeadline =
          now + (isSent ? keepAlives.getIntervalNanos() : KeepAlivePacer.MIN_INTERVAL_NANOS);
    }
    if (statementDeadline <= now) {
      statementDeadline = NEVER;
      listener.handleStatementTimeout();
    }
    if (lockDeadline <= now) {
      lockDeadline = NEVER;
      if (listener.hasDeferredLocks()
          && (extendLockDeferral(now) || !listener.tryTakeDeferredLocks())) {
        lockDeadline = now + LOCK_DEFERRAL_NANOS;
      }
    }
    if (clientDeadline <= now) {
      clientDeadline = NEVER;
      listener.handleClientTimeout();
    }
    scheduleTask();
  }

  /** Counts a period of idleness, and returns whether the locks are to wait for another. */
  private boolean extendLockDeferral(long now) {
    if (++lockDeferralCount == 1) {
      deferredLocks.recordIdleTransaction(now);
    }
    return lockDeferralCount < MAX_LOCK_DEFERRAL_COUNT && deferredLocks.areClientsOverloaded(now);
  }

  /** The ticker starts at 0, so deadlines can be compared directly. */
  private long readClock() {
    return eventLoop.ticker().nanoTime();
  }
}
