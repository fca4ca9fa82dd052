package dev.quorate.server.admin;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An operation was refused or did not finish; the message is for the operator. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AdminException(String message) {
    super(message, null, false, false);
  }

  /** Returns the result of {@code future}, and reports its failure or a timeout as this class. */
  static <T> T awaitResult(CompletableFuture<T> future, Duration timeout, String description) {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      String message = e.getCause() == null ? null : e.getCause().getMessage();
      throw new AdminException(message != null ? message : "no result for " + description);
    } catch (TimeoutException e) {
      future.cancel(false);
      throw new AdminException("timed out waiting for " + description);
    } catch (InterruptedException e) {
      throw new AdminException("interrupted while waiting for " + description);
    }
  }
}
