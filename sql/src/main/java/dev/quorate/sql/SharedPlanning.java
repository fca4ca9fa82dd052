package dev.quorate.sql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.settings.Settings;
import dev.quorate.transaction.WouldBlockException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread plan a statement that is slow to plan, such as a join with many partitions, while
 * its other executions wait for that plan. After a schema change, it would otherwise stall every
 * event loop at once. It is thread-safe. See journal/plan-cache.md.
 */
final class SharedPlanning {
  /** Deadlock detection does not see this wait, and a worker may be paused for the collector. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(250);

  /** Planning that allocates this much takes a millisecond or more. */
  private static final long MIN_SLOW_BYTES = 512 << 10;

  private record Attempt(
      Catalog catalog,
      Settings.Environment environment,
      boolean isBlocking,
      CompletableFuture<@Nullable Void> ended) {}

  private final AtomicReference<@Nullable Attempt> current = new AtomicReference<>();
  private final Duration timeout;
  private volatile boolean isSlow;

  SharedPlanning(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns the result of {@code planner}, which must first look in the cache, and add to it. */
  CompiledStatement plan(ExecutionContext context, Supplier<CompiledStatement> planner) {
    if (!isSlow) {
      try {
        CompiledStatement plan = planner.get();
        if (plan.sizeBytes() >= MIN_SLOW_BYTES) {
          isSlow = true;
        }
        return plan;
      } catch (WouldBlockException wait) {
        if (wait.isLongStatement()) {
          isSlow = true;
        }
        throw wait;
      }
    }
    boolean isBlocking = context.getTransaction().isBlocking();
    Attempt other = current.get();
    if (other != null
        && !other.ended().isDone()
        // An attempt on an event loop will probably be discarded.
        && (other.isBlocking() || !isBlocking)
        && other.catalog().equals(context.getCatalog())
        && other.environment().equals(context.getPlanEnvironment())) {
      if (!isBlocking) {
        throw new WouldBlockException(other.ended().copy());
      }
      other.ended().join();
      return planner.get();
    }
    Attempt own =
        new Attempt(
            context.getCatalog(),
            context.getPlanEnvironment(),
            isBlocking,
            new CompletableFuture<@Nullable Void>()
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
    current.set(own);
    try {
      return planner.get();
    } finally {
      current.compareAndSet(own, null);
      own.ended().complete(null);
    }
  }
}
