package dev.quorate.server.session;

import dev.quorate.server.execution.Errors;
import dev.quorate.sql.error.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** A step is the work for one message. It is a future, which most often is complete at once. */
final class Steps {
  static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(null);

  private Steps() {}

  /** Runs {@code next} after {@code first} has succeeded. */
  static CompletableFuture<?> runAfter(
      CompletableFuture<?> first, Supplier<CompletableFuture<?>> next) {
    return first.state() == Future.State.SUCCESS ? next.get() : first.thenCompose(_ -> next.get());
  }

  /** Runs {@code step}, and continues with {@code handler} if it throws or fails. */
  static CompletableFuture<?> recover(
      Supplier<CompletableFuture<?>> step, Function<SqlException, CompletableFuture<?>> handler) {
    return DONE.thenCompose(_ -> step.get())
        .handle(
            (_, failure) -> failure == null ? DONE : handler.apply(Errors.toSqlException(failure)))
        .thenCompose(next -> next);
  }
}
