package dev.quorate.server.session;

import dev.quorate.server.diagnostics.BlockingSessions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import io.netty.channel.EventLoop;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Decides how long a session may wait for its client. If {@code
 * idle_in_transaction_session_timeout} is set, it limits every such wait. Otherwise an idle
 * transaction is ended only for blocking others: migration tools keep one open, with an advisory
 * lock, for as long as a migration takes.
 */
final class ClientTimeoutPolicy {
  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;
  private static final long BLOCKING_CHECK_INTERVAL_MILLIS = 5_000;

  private final SessionState session;
  private final EventLoop eventLoop;
  private final SessionTimer timer;
  private final BlockingSessions blockingSessions;
  private final Consumer<SqlException> terminator;

  /** Whether the pending timeout starts a check, instead of ending the session. */
  private boolean checksBlocking;

  /** The number of the current idle period. An answer for an earlier one is ignored. */
  private long idlePeriodNumber;

  /** The check intervals of the current idle period at whose end the session blocked another. */
  private long blockingMillis;

  ClientTimeoutPolicy(
      SessionState session,
      EventLoop eventLoop,
      SessionTimer timer,
      BlockingSessions blockingSessions,
      Consumer<SqlException> terminator) {
    this.session = session;
    this.eventLoop = eventLoop;
    this.timer = timer;
    this.blockingSessions = blockingSessions;
    this.terminator = terminator;
  }

  void endIdlePeriod() {
    idlePeriodNumber++;
    blockingMillis = 0;
  }

  /**
   * Returns the delay until {@link #handleTimeout}, or 0 for none.
   *
   * @param isStalled whether the client has stopped within a message, COPY data or a result
   */
  long chooseTimeoutMillis(boolean isStalled) {
    OptionalLong configuredMillis = session.getSettings().getIdleInTransactionTimeoutMillis();
    checksBlocking = !isStalled && configuredMillis.isEmpty();
    return configuredMillis.orElse(
        isStalled ? DEFAULT_TIMEOUT_MILLIS : BLOCKING_CHECK_INTERVAL_MILLIS);
  }

  void handleTimeout() {
    if (!checksBlocking) {
      terminator.accept(createTimeoutError());
      return;
    }
    timer.startClientWait();
    long checkedPeriodNumber = idlePeriodNumber;
    var _ =
        blockingSessions
            .findProcessIds(eventLoop.ticker().nanoTime())
            .thenAcceptAsync(
                processIds -> {
                  if (idlePeriodNumber == checkedPeriodNumber
                      && processIds.contains(session.getProcessId())) {
                    addBlockingInterval();
                  }
                },
                eventLoop);
  }

  private void addBlockingInterval() {
    blockingMillis += BLOCKING_CHECK_INTERVAL_MILLIS;
    if (blockingMillis >= DEFAULT_TIMEOUT_MILLIS) {
      terminator.accept(
          createTimeoutError()
              .with(
                  SqlException.Field.DETAIL,
                  "Its locks blocked other sessions for " + blockingMillis + " ms."));
    }
  }

  private static SqlException createTimeoutError() {
    return new SqlException(
        SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
        "terminating connection due to idle-in-transaction timeout");
  }
}
