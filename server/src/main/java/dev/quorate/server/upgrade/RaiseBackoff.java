package dev.quorate.server.upgrade;

import dev.quorate.transaction.TransactionException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Contains the failures of the transaction that raises the cluster version. It has rolled back, so
 * the cluster can go on at its version. Every coordinator would meet the same error in the same
 * catalog, so none may halt for it.
 */
final class RaiseBackoff {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(RaiseBackoff.class);

  private final LongSupplier nanoClock;
  private long nextAttemptNanos;

  RaiseBackoff(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextAttemptNanos = nanoClock.getAsLong();
  }

  /** Runs {@code raise}, unless it has failed recently: each attempt blocks schema changes. */
  void runIfDue(Runnable raise) {
    if (nanoClock.getAsLong() - nextAttemptNanos < 0) {
      return;
    }
    try {
      raise.run();
    } catch (TransactionException | CompletionException e) {
      LOGGER.debug("the cluster version was not raised; the next attempt follows", e);
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.error(
          "cannot raise the cluster version; the next attempt is in {} s",
          RETRY_INTERVAL.toSeconds(),
          e);
      nextAttemptNanos = nanoClock.getAsLong() + RETRY_INTERVAL.toNanos();
    }
  }
}
