package dev.quorate.server.logical;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The blocking waits of this package. Each failure is a {@link SqlException}. */
final class Waits {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Waits() {}

  static void awaitSuccess(CompletableFuture<?> future, String subject) {
    if (!tryAwait(future, TIMEOUT)) {
      throw createUnavailableError(subject);
    }
  }

  /** Returns whether {@code future} has succeeded within {@code timeout}. */
  static boolean tryAwait(CompletableFuture<?> future, Duration timeout) {
    return future
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  static SqlException createUnavailableError(String subject) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "this node cannot " + subject + ": it has no quorum, or is catching up; use another node");
  }

  static void sleep(Duration duration) {
    tryAwait(new CompletableFuture<Void>(), duration);
  }
}
