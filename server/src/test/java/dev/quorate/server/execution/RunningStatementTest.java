package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.Transaction;
import java.lang.reflect.Proxy;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small statement that holds locks skips the throttle, but not an imminent allocation stall. */
@Timeout(30)
class RunningStatementTest {
  private final AtomicReference<Runnable> throttle = new AtomicReference<>();
  private final AtomicInteger pollCount = new AtomicInteger();

  @Test
  void smallWriterWaitsUntilNoStallIsImminent() {
    try (WorkerPool workers =
        new WorkerPool(
            Executors.newCachedThreadPool(), false, () -> pollCount.incrementAndGet() < 3)) {
      assertThat(createStatement(workers).start(true).join()).isSameAs(Reply.COMPLETE);
    }

    assertThat(pollCount).hasValue(3);
  }

  @Test
  void interruptEndsTheWait() {
    AtomicReference<RunningStatement> statement = new AtomicReference<>();
    try (WorkerPool workers =
        new WorkerPool(
            Executors.newCachedThreadPool(),
            false,
            () -> {
              pollCount.incrementAndGet();
              statement.get().interrupt(RunningStatement.STOPPED);
              return true;
            })) {
      statement.set(createStatement(workers));
      statement.get().start(true).join();
    }

    assertThat(pollCount).hasValue(1);
  }

  /** Returns a statement that runs its throttle once, in a transaction that has effects. */
  private RunningStatement createStatement(WorkerPool workers) {
    Transaction transaction =
        (Transaction)
            Proxy.newProxyInstance(
                Transaction.class.getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "hasEffects" -> true;
                      case "holdsSchemaLock" -> false;
                      case "setThrottle" -> throttle.getAndSet((Runnable) arguments[0]);
                      case "runStatement" -> ((Supplier<?>) arguments[0]).get();
                      default -> null;
                    });
    return new RunningStatement(
        transaction,
        new OpenPortals(Runnable::run, () -> false),
        Runnable::run,
        workers,
        false,
        _ -> {
          throttle.get().run();
          return Reply.COMPLETE;
        });
  }
}
