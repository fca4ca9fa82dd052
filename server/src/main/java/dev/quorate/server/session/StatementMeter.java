package dev.quorate.server.session;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.diagnostics.QueryTexts;
import dev.quorate.server.diagnostics.SlowStatementLog;
import dev.quorate.server.diagnostics.StatementRecorder;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.parser.StatementNormalizer;
import dev.quorate.sql.settings.Settings;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the statements of one session as its client experiences them: from the start of
 * execution until the reply is buffered, with every wait, rerun and replay. It reads the clock
 * twice for each.
 */
final class StatementMeter {
  private final Session session;
  private final StatementRecorder recorder;
  private final Counters<DatabaseCounter> counters;

  /** The running statement, or null. */
  private @Nullable Portal portal;

  private long startNanos;
  private long rowCount;
  private int roleOid;

  /** Whether the transaction has had a statement that writes or locks. */
  private boolean hasWritten;

  // Other threads read these two for pg_stat_activity.
  private String lastQuery = "";
  private long lastQueryId;

  /** The settings from which the next two were parsed. */
  private @Nullable Settings parsedSettings;

  private long logThresholdNanos;
  private String loggedKinds = "none";

  StatementMeter(Session session, Counters<DatabaseCounter> counters) {
    this.counters = counters;
    this.session = session;
    recorder = session.services.diagnostics().getRecorder(session.eventLoop);
  }

  /** Starts a statement. The target of an EXECUTE command replaces it, and keeps its start time. */
  void start(Portal started) {
    if (portal == null) {
      startNanos = System.nanoTime();
      hasWritten &= session.transaction.isStarted();
    }
    SqlStatement statement = getStatement(started);
    portal = started;
    rowCount = 0;
    roleOid = session.state.getSettings().getEnvironment().currentUser().oid();
    hasWritten |= statement.getKind() == StatementKind.WRITE;
    String text = getText(started);
    lastQuery = StatementNormalizer.markPrefix(QueryTexts.truncate(text), text);
    lastQueryId = statement.getQueryId();
  }

  /** Counts the commit that Sync causes as a COMMIT, if the transaction has written. */
  void startImplicitCommit() {
    if (hasWritten && session.block.isImplicit() && session.transaction.isStarted()) {
      SqlStatement commit = session.services.execution().engine().parse("COMMIT").getFirst();
      start(new Portal(new PreparedStatement(commit, null), Request.Parameters.NONE, Formats.TEXT));
    }
  }

  boolean isRunning() {
    return portal != null;
  }

  void setRowCount(long count) {
    rowCount = count;
  }

  /** Ends the running statement, if there is one. {@code error} is null if it succeeded. */
  void finish(@Nullable SqlException error) {
    Portal finished = portal;
    if (finished == null) {
      return;
    }
    portal = null;
    long nanos = Math.max(1, System.nanoTime() - startNanos);
    counters.add(DatabaseCounter.ACTIVE_NANOS, nanos);
    if (error != null) {
      if (error.getState() == SqlState.DEADLOCK_DETECTED) {
        counters.increment(DatabaseCounter.DEADLOCKS);
      }
      recorder.recordFailure(
          session.state.getDatabaseOid(), roleOid, lastQueryId, getText(finished), nanos);
    } else {
      recorder.recordSuccess(
          session.state.getDatabaseOid(),
          roleOid,
          lastQueryId,
          getText(finished),
          finished.elapsedNanos,
          nanos,
          rowCount);
      finished.elapsedNanos += nanos;
      if (hasWritten
          && !session.transaction.isStarted()
          && !(getStatement(finished).getSyntaxTree() instanceof TransactionStatement.Rollback)) {
        recorder.recordCommit(nanos);
      }
    }
    if (nanos >= getLogThresholdNanos() || isLoggedKind(getStatement(finished))) {
      logStatement(nanos, error);
    }
  }

  String getLastQuery() {
    return StatementNormalizer.redactPasswords(lastQuery);
  }

  long getLastQueryId() {
    return lastQueryId;
  }

  // Settings are immutable, so an identical instance has the same threshold.
  @SuppressWarnings("ReferenceEquality")
  private long getLogThresholdNanos() {
    Settings settings = session.state.getSettings();
    if (settings != parsedSettings) {
      parsedSettings = settings;
      loggedKinds = settings.get("log_statement");
      long millis = settings.getLogThresholdMillis();
      logThresholdNanos = millis < 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(millis);
    }
    return logThresholdNanos;
  }

  private boolean isLoggedKind(SqlStatement statement) {
    return switch (loggedKinds) {
      case "all" -> true;
      case "mod" -> statement.getKind() == StatementKind.WRITE;
      case "ddl" -> statement.getSyntacticEffects().contains(Effect.CHANGES_SCHEMA);
      default -> false;
    };
  }

  private void logStatement(long nanos, @Nullable SqlException error) {
    Settings settings = session.state.getSettings();
    session
        .services
        .diagnostics()
        .getSlowStatementLog()
        .add(
            new SlowStatementLog.Event(
                session.state.getProcessId(),
                settings.getEnvironment().authenticatedUser().name(),
                settings.get("application_name"),
                lastQueryId,
                nanos,
                error == null ? null : error.getState().getCode(),
                lastQuery));
  }

  private static SqlStatement getStatement(Portal portal) {
    return Objects.requireNonNull(portal.prepared.getStatement(), "statement");
  }

  private static String getText(Portal portal) {
    LiteralSource source = portal.prepared.getLiteralSource();
    if (source != null) {
      return source.sql().stripLeading();
    }
    return portal.literalSql != null ? portal.literalSql : getStatement(portal).getText();
  }
}
