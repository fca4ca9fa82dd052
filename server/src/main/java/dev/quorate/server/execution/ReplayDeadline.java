package dev.quorate.server.execution;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.error.SqlException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts a replay that takes too long to repeat what a lost transaction had done, since that
 * time adds to the outage of its session. A transaction that only reads must not fail, and has no
 * deadline. It is confined to the backend's event loop.
 */
final class ReplayDeadline {
  /** The request may have spent its time in a long statement, and not in the failover. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private final Future<?> timer;
  private @Nullable SqlException refusal;

  ReplayDeadline(LocalBackend backend, SqlEngine engine, Request.Replay replay) {
    long timeoutNanos =
        Math.max(
            MIN_TIMEOUT_NANOS, QueueDeadline.getExtendedRemainingNanos(backend.getWaitedNanos()));
    timer =
        backend.eventLoop.schedule(
            () -> {
              if (mayWrite(engine, replay)) {
                refusal = FailoverBacklog.createReplayRefusal();
                backend.interrupt(refusal);
              }
            },
            timeoutNanos,
            TimeUnit.NANOSECONDS);
  }

  /** Ends the deadline, and returns its error if it has passed. */
  @Nullable SqlException stop() {
    timer.cancel(false);
    return refusal;
  }

  private static boolean mayWrite(SqlEngine engine, Request.Replay replay) {
    return Stream.concat(replay.answered().stream(), Stream.ofNullable(replay.last()))
        .anyMatch(step ->
            step.locks().locksThroughView()
                || step.request() == Request.Step.REVEAL_ID
                || (step.request() instanceof Request.Execute execute
                    && mayWrite(engine, execute.source())));
  }

  /** Parsing a long text would delay the event loop. */
  private static boolean mayWrite(SqlEngine engine, StatementSource source) {
    return source.text().length() > StatementSource.MAX_INLINE_LENGTH
        || source.resolve(engine).getSyntacticEffects().needsCoordinator();
  }
}
