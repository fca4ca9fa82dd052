package dev.quorate.server.session;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
}
