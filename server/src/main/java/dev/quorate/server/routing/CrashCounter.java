package dev.quorate.server.routing;

import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.forward.Route;
import dev.quorate.server.forward.Routes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Counts the consecutive coordinators that failed while they ran a statement or commit of one
 * session, so that a statement that makes them fail is not repeated until a majority has.
 */
final class CrashCounter {
  private static final int MAX_CRASH_COUNT = 2;

  /** A coordinator that fell silent by itself is replaced sooner than this. */
  private static final long SUSPICIOUS_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private int crashCount;
  private long lastCrashedTerm;

  /** Follows a commit that is settled, and so is not run again. */
  void reset() {
    crashCount = 0;
  }

  boolean allowsRepetition() {
    return crashCount < MAX_CRASH_COUNT;
  }

  /**
   * Returns {@code pending}, the reply to {@code request}, which was just sent on {@code route}.
   */
  CompletableFuture<Reply> observe(
      Request request, CompletableFuture<Reply> pending, Route route, Routes clock) {
    if (route.isLost()) {
      return pending;
    }
    long startNanos = clock.readNanos();
    return pending.thenApply(reply -> {
      if (!route.isLost()) {
        // An autocommit statement is repeated if its commit is lost, so only that resets the count.
        boolean isPending =
            reply.status() == Reply.Status.LOST || request.hasFlag(Request.Execute.COMMIT_FOLLOWS);
        crashCount = isPending ? crashCount : 0;
      } else if (route.getTerm() != lastCrashedTerm
          && (route.isClosedByPeer() || clock.readNanos() - startNanos > SUSPICIOUS_RUN_NANOS)) {
        lastCrashedTerm = route.getTerm();
        crashCount++;
      }
      return reply;
    });
  }
}
