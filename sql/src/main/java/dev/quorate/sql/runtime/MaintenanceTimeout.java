package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits each call of a user's routine by one verification or migration. Those cover all databases
 * and have no statement timeout, so one tenant's endless function would stall them for all.
 */
public final class MaintenanceTimeout {
  private static final int TIMEOUT_SECONDS = 10;

  /** A routine that has timed out fails at once, since a table can have a call for each row. */
  private final Map<RoutineDefinition, SqlException> errorsByRoutine = new HashMap<>();

  /** Counts the calls that have ended, so that a late timer interrupts no other statement. */
  private long callCount;

  /** Runs {@code task} with the timeout on each routine that {@code session} calls meanwhile. */
  public <T extends @Nullable Object> T runTask(SessionState session, Supplier<T> task) {
    return runWith(this, session, task);
  }

  /** Runs {@code call}, or throws 54000. The routines that it calls share its time. */
  <T extends @Nullable Object> T runCall(
      ExecutionContext context, RoutineDefinition routine, Supplier<T> call) {
    Transaction transaction = context.getTransaction();
    Future<?> timer = startTimer(routine, transaction);
    try {
      return runWith(null, context.getSession(), call);
    } finally {
      timer.cancel(false);
      endCall(routine, transaction);
    }
  }

  private static <T extends @Nullable Object> T runWith(
      @Nullable MaintenanceTimeout timeout, SessionState session, Supplier<T> task) {
    MaintenanceTimeout outer = session.maintenanceTimeout;
    session.maintenanceTimeout = timeout;
    try {
      return task.get();
    } finally {
      session.maintenanceTimeout = outer;
    }
  }

  private synchronized Future<?> startTimer(RoutineDefinition routine, Transaction transaction) {
    SqlException error = errorsByRoutine.get(routine);
    if (error != null) {
      throw error;
    }
    long callIndex = callCount;
    return ForkJoinPool.commonPool()
        .schedule(
            () -> interruptCall(callIndex, routine, transaction),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
  }

  private synchronized void interruptCall(
      long callIndex, RoutineDefinition routine, Transaction transaction) {
    if (callIndex == callCount) {
      SqlException error =
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "function " + routine.name() + " did not return within " + TIMEOUT_SECONDS + " s");
      errorsByRoutine.put(routine, error);
      transaction.interrupt(error);
    }
  }

  private synchronized void endCall(RoutineDefinition routine, Transaction transaction) {
    callCount++;
    SqlException error = errorsByRoutine.get(routine);
    if (error != null) {
      transaction.clearInterrupt(error);
    }
  }
}
