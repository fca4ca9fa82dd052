package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder.TransactionStatus;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.TransactionStatement.Modes;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.DateTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state machine of a session, with PostgreSQL's behavior. BEGIN changes only this
 * state: the transaction itself starts with the first statement that needs one.
 */
final class TransactionBlock {
  private static final int MAX_SAVEPOINT_COUNT = 100_000;

  private enum State {
    NONE,
    /** Statements outside BEGIN, until Sync or the end of the simple query. */
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  /**
   * {@code totalBytes} is the size of this savepoint and all earlier ones. One with an {@code
   * error} may exist only in the session, and a rollback to it keeps that error.
   */
  private record Savepoint(
      String name,
      int position,
      SessionSettings settings,
      boolean isReadOnly,
      long portalMark,
      long totalBytes,
      @Nullable SqlException error) {
    Savepoint withError(SqlException newError) {
      return new Savepoint(name, position, settings, isReadOnly, portalMark, totalBytes, newError);
    }
  }

  private final SessionState session;
  private final RoutedTransaction transaction;
  private final Portals portals;
  private final ClientOutput output;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final SettingsMemory memory = new SettingsMemory();
  private State state = State.NONE;
  private SessionSettings settingsAtStart;
  private String isolationName = "";
  private long scriptTimestamp;

  /** When an analysis began the transaction that the next statement opens, or 0. */
  private long analysisTimestamp;

  private boolean hasOnlyBoundQueries;
  private boolean areTemporaryObjectsInDoubt;

  /**
   * Why the last SAVEPOINT or ROLLBACK TO did not take effect. Drivers assume that neither fails,
   * as in PostgreSQL, and take COMMIT's tag ROLLBACK for success, so COMMIT reports it. They ignore
   * errors of ROLLBACK TO and of the RELEASE after it, so those report success, and the next other
   * statement fails instead. It also holds an error of {@link #deferFailure}.
   */
  private @Nullable SqlException savepointError;

  /** In state {@code FAILED}, its cause if COMMIT repeats that. See {@link #isRepeatedAtCommit}. */
  private @Nullable SqlException abortError;

  TransactionBlock(
      SessionState session, RoutedTransaction transaction, Portals portals, ClientOutput output) {
    this.session = session;
    this.transaction = transaction;
    this.portals = portals;
    this.output = output;
    settingsAtStart = session.getSessionSettings();
  }

  TransactionStatus getStatus() {
    return switch (state) {
      case NONE, IMPLICIT -> TransactionStatus.IDLE;
      case EXPLICIT -> TransactionStatus.IN_TRANSACTION;
      case FAILED -> TransactionStatus.FAILED;
    };
  }

  boolean isOpen() {
    return state != State.NONE;
  }

  boolean isImplicit() {
    return state == State.IMPLICIT;
  }

  /** Throws 25P02 or {@link #savepointError} if the transaction cannot run {@code statement}. */
  void checkAllowed(@Nullable SqlStatement statement) {
    if ((state == State.FAILED || savepointError != null) && statement != null) {
      switch (statement.getSyntaxTree()) {
        case TransactionStatement.Commit _,
            TransactionStatement.Rollback _,
            TransactionStatement.RollbackToSavepoint _ -> {}
        // psycopg sends DEALLOCATE as part of its rollback. With automatic savepoints, pgjdbc and
        // psql send SAVEPOINT before COMMIT and ROLLBACK.
        case TransactionStatement.Savepoint _,
            TransactionStatement.ReleaseSavepoint _,
            SessionStatement.Deallocate _
            when state != State.FAILED -> {}
        default -> {
          SqlException error = savepointError;
          if (state != State.FAILED) {
            throw convertKeptError(Objects.requireNonNull(error));
          }
          if (error != null) {
            // The client has ignored the error. pgjdbc answers 25P02 with a rollback to its last
            // automatic savepoint, which can precede statements that succeeded.
            savepoints.replaceAll(savepoint -> savepoint.withError(error));
          }
          throw new SqlException(
              SqlState.IN_FAILED_SQL_TRANSACTION,
              "current transaction is aborted, commands ignored until end of transaction block");
        }
      }
    }
  }

  /** Returns what a statement reports for {@code keptError}: 57014 only if it is interrupted. */
  private SqlException convertKeptError(SqlException keptError) {
    if (keptError.getState() != SqlState.QUERY_CANCELED || transaction.isInterrupted()) {
      return keptError;
    }
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was aborted because an earlier command was interrupted")
        .with(SqlException.Field.DETAIL, "Its error was: " + keptError.getMessage() + ".")
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");
  }

  /** Reads the clock for all statements of a simple query, which share one timestamp. */
  void startScript() {
    scriptTimestamp = DateTimes.readClock();
  }

  /** As in PostgreSQL, an analysis outside a transaction fixes {@code now()} until Sync. */
  void startAnalysis() {
    if (state == State.NONE && analysisTimestamp == 0) {
      analysisTimestamp = DateTimes.readClock();
      session.beginTransaction(analysisTimestamp);
    }
  }

  /** Opens an implicit transaction if none is open; {@code isInScript} makes it a block at once. */
  void startStatement(boolean isInScript) {
    recordExecution();
    session.setStatementTimestamp(isInScript ? scriptTimestamp : DateTimes.readClock());
    if (state == State.NONE) {
      state = State.IMPLICIT;
      open(
          session.getSettings().getDefaultIsolationName(),
          session.getSettings().isDefaultReadOnly(),
          session.getSettings().isDefaultDeferrable(),
          isInScript);
    } else {
      session.setTransactionModes(isolationName, session.isReadOnly(), true);
    }
  }

  /** Is {@link #startStatement} for a query that starts at its Bind. */
  void startBoundQuery() {
    boolean precedesExecution = state == State.NONE || hasOnlyBoundQueries;
    startStatement(false);
    hasOnlyBoundQueries = precedesExecution;
  }

  /** Returns whether the open transaction has run nothing that its client has executed. */
  boolean hasOnlyBoundQueries() {
    return hasOnlyBoundQueries;
  }

  void recordExecution() {
    hasOnlyBoundQueries = false;
  }

  /** Commits the implicit transaction, if there is one, at Sync or the end of a simple query. */
  CompletableFuture<?> finishImplicit() {
    if (state == State.NONE) {
      close(true);
    }
    return state == State.IMPLICIT ? commit().thenApply(Reply::requireSuccess) : Steps.DONE;
  }

  /** Ends the transaction; the reply tells whether it committed. */
  CompletableFuture<Reply> commit() {
    // From here on, an error ends the transaction instead of leaving it failed.
    state = State.IMPLICIT;
    return portals
        .prepareCommit()
        .thenCompose(_ -> transaction.commit())
        .thenApply(reply -> {
          handleUnknownOutcome(reply);
          close(reply.error() == null);
          return reply;
        });
  }

  /**
   * If {@code reply} says that the transaction may have committed, makes its error end the block.
   */
  void handleUnknownOutcome(Reply reply) {
    SqlException error = reply.error();
    if (error != null && error.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      state = State.IMPLICIT;
      areTemporaryObjectsInDoubt |=
          !settingsAtStart
              .temporaryObjects()
              .equals(session.getSessionSettings().lastingTemporaryObjects());
    }
  }

  /**
   * Throws 57P01 after a commit in doubt that changed temporary definitions. Either the old or the
   * new ones may name freed storage, and without them a name could denote a permanent table.
   */
  void checkTemporaryObjectsKnown() {
    if (areTemporaryObjectsInDoubt) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "terminating connection because a transaction with an unknown outcome changed its temporary tables");
    }
  }

  /**
   * Returns whether any query could have got {@code error}, whatever its text. psqlODBC ignores the
   * errors of some of its own catalog queries, and takes COMMIT's tag ROLLBACK for success.
   */
  private boolean isRepeatedAtCommit(SqlException error) {
    return transaction.isLost()
        || error.getState() == SqlState.SERIALIZATION_FAILURE
        || error.getState() == SqlState.CANNOT_CONNECT_NOW
        || error.getState().getCode().startsWith("53");
  }

  /** Follows {@code error}. Unless a savepoint may still be needed, locks are released at once. */
  CompletableFuture<?> fail(SqlException error) {
    if (state == State.NONE || state == State.IMPLICIT) {
      return rollback();
    }
    if (state == State.EXPLICIT) {
      abortError = isRepeatedAtCommit(error) ? error : null;
    }
    state = State.FAILED;
    return Steps.runAfter(
        portals.stopRunning(), () -> savepoints.isEmpty() ? transaction.rollback() : Steps.DONE);
  }

  /**
   * Closes the portal {@code name}. In an explicit block an error is left to the next statement,
   * which would otherwise be skipped: COMMIT and ROLLBACK must still end the block. A running
   * portal started after every savepoint, so any rollback undoes it, and may discard the error.
   */
  CompletableFuture<?> closePortalBeforeStatement(String name) {
    return deferFailure(portals.close(name));
  }

  /**
   * In an explicit block, leaves an error of {@code step} to the next statement. The work of
   * SAVEPOINT needs that: after its error, pgjdbc and psql skip the COMMIT or ROLLBACK that
   * follows, and psqlODBC rolls back and continues in a new transaction.
   */
  CompletableFuture<?> deferFailure(CompletableFuture<?> step) {
    if (state != State.EXPLICIT || step.state() == Future.State.SUCCESS) {
      return step;
    }
    return step.exceptionally(failure -> {
      deferError(Errors.toSqlException(failure));
      return null;
    });
  }

  /** Runs {@code step}, which executes the SAVEPOINT {@code statement}, and keeps its error. */
  CompletableFuture<?> runSavepointStep(
      SqlStatement statement, Supplier<CompletableFuture<?>> step) {
    return Steps.DONE
        .thenCompose(_ -> step.get())
        .exceptionally(failure -> {
          throw keepSavepointError(statement, failure);
        });
  }

  /**
   * Returns the error for {@code failure}, and keeps it for COMMIT if {@code statement} is
   * SAVEPOINT or ROLLBACK TO.
   */
  SqlException keepSavepointError(@Nullable SqlStatement statement, Throwable failure) {
    SqlException error = Errors.toSqlException(failure);
    switch (statement == null ? null : statement.getSyntaxTree()) {
      case TransactionStatement.Savepoint savepoint -> {
        savepointError = error;
        invalidateSavepoint(savepoint.name(), error);
      }
      case TransactionStatement.RollbackToSavepoint _ -> savepointError = error;
      case null, default -> {}
    }
    return error;
  }

  /**
   * pgjdbc gives its automatic savepoints one name, and rolls back to it after any error. If
   * SAVEPOINT itself failed, that would undo the previous statement, which had succeeded.
   */
  private void invalidateSavepoint(String name, SqlException error) {
    savepoints.replaceAll(
        savepoint -> savepoint.name().equals(name) ? savepoint.withError(error) : savepoint);
  }

  /** Sets {@link #savepointError}, and throws {@code error} if it ends the session. */
  private void deferError(@Nullable SqlException error) {
    savepointError = error;
    if (error != null && error.getState() == SqlState.ADMIN_SHUTDOWN) {
      throw error;
    }
  }

  /** Executes {@code statement} and writes its command tag. */
  CompletableFuture<?> execute(TransactionStatement statement) {
    return switch (statement) {
      case TransactionStatement.Begin begin -> {
        if (state == State.EXPLICIT) {
          output.writeWarning(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        applyModes(begin.modes());
        state = State.EXPLICIT;
        yield output.complete(begin.isStartTransaction() ? "START TRANSACTION" : "BEGIN");
      }
      case TransactionStatement.SetTransaction set -> {
        if (session.isInTransactionBlock()) {
          applyModes(set.modes());
        } else {
          output.writeWarning(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "SET TRANSACTION can only be used in transaction blocks");
        }
        yield output.complete("SET");
      }
      case TransactionStatement.Commit commit -> {
        // An error would end the chain, and later statements would then commit one by one.
        SqlException keptError =
            savepointError == null && state == State.FAILED && !commit.chain()
                ? abortError
                : savepointError;
        if (keptError != null) {
          state = State.IMPLICIT;
          throw convertKeptError(keptError);
        }
        yield end(state != State.FAILED, commit.chain());
      }
      case TransactionStatement.Rollback rollback -> end(false, rollback.chain());
      case TransactionStatement.Savepoint savepoint -> createSavepoint(savepoint.name());
      case TransactionStatement.ReleaseSavepoint release -> {
        requireExplicit("RELEASE SAVEPOINT");
        int index = findSavepoint(release.name());
        session.setTransactionModes(isolationName, savepoints.get(index).isReadOnly(), true);
        savepoints.subList(index, savepoints.size()).clear();
        yield output.complete("RELEASE");
      }
      case TransactionStatement.RollbackToSavepoint rollback ->
          rollbackToSavepoint(rollback.name());
    };
  }

  private CompletableFuture<?> end(boolean commits, boolean chains) {
    String tag = commits ? "COMMIT" : "ROLLBACK";
    if (chains) {
      requireExplicit(tag + " AND CHAIN");
    } else if (state == State.IMPLICIT) {
      output.writeWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean wasReadOnly = session.isReadOnly();
    boolean wasDeferrable = session.getSettings().isDeferrable();
    return Steps.runAfter(
        commits ? commit().thenApply(Reply::requireSuccess) : rollback(),
        () -> {
          if (chains) {
            state = State.EXPLICIT;
            open(isolationName, wasReadOnly, wasDeferrable, true);
          }
          return output.complete(tag);
        });
  }

  private CompletableFuture<?> rollback() {
    return Steps.runAfter(portals.stopRunning(), transaction::rollback).thenRun(() -> close(false));
  }

  /** Reserves what the last steps have left of settings and savepoints, or throws 53200. */
  void reserveMemory() {
    memory.resize(session.getSessionSettings(), getSavepointBytes());
  }

  void releaseMemory() {
    memory.close();
  }

  private long getSavepointBytes() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes();
  }

  private CompletableFuture<?> createSavepoint(String name) {
    requireExplicit("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction cannot have more than " + MAX_SAVEPOINT_COUNT + " unreleased savepoints");
    }
    long totalBytes =
        getSavepointBytes()
            + SettingsMemory.estimateSavepointBytes(
                session.getSessionSettings(),
                savepoints.isEmpty() ? settingsAtStart : savepoints.getLast().settings());
    memory.resize(session.getSessionSettings(), totalBytes);
    CompletableFuture<Reply> created =
        portals
            .drainRunning()
            .thenCompose(_ ->
                savepointError != null
                    ? CompletableFuture.completedFuture(Reply.COMPLETE)
                    : transaction.createSavepoint(session.isReadOnly()))
            .thenApply(Reply::requireSuccess);
    return deferFailure(created)
        .thenCompose(_ -> {
          int position = savepointError != null ? 0 : (int) created.resultNow().value();
          savepoints.add(
              new Savepoint(
                  name,
                  position,
                  session.getSessionSettings(),
                  session.isReadOnly(),
                  portals.getMark(),
                  totalBytes,
                  savepointError));
          return output.complete("SAVEPOINT");
        });
  }

  private CompletableFuture<?> rollbackToSavepoint(String name) {
    requireExplicit("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    Savepoint savepoint = savepoints.get(index);
    return portals
        .stopRunning()
        .thenCompose(_ ->
            savepoint.error() != null
                ? CompletableFuture.completedFuture(
                    Reply.createFailure(Reply.Status.FAILED, savepoint.error()))
                : transaction.rollBackToSavepoint(savepoint.position()))
        .thenCompose(reply -> {
          deferError(reply.error());
          savepoints.subList(index + 1, savepoints.size()).clear();
          portals.closeSince(savepoint.portalMark());
          session.setSessionSettings(session.getSessionSettings().rollBackTo(savepoint.settings()));
          session.setTransactionModes(isolationName, savepoint.isReadOnly(), true);
          state = State.EXPLICIT;
          return output.complete("ROLLBACK");
        });
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }

  private void requireExplicit(String command) {
    if (state == State.IMPLICIT) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  void applyModes(Modes modes) {
    String newIsolationName =
        modes.isolation() == null
            ? isolationName
            : modes.isolation().name().replace('_', ' ').toLowerCase(Locale.ROOT);
    boolean isReadOnly = modes.readOnly() == null ? session.isReadOnly() : modes.readOnly();
    if (transaction.isStarted() && !newIsolationName.equals(isolationName)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    if (transaction.isStarted() && session.isReadOnly() && !isReadOnly) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    isolationName = newIsolationName;
    session.setTransactionModes(isolationName, isReadOnly, true);
    if (modes.deferrable() != null) {
      setDeferrable(modes.deferrable());
    }
  }

  private void setDeferrable(boolean isDeferrable) {
    session.setSessionSettings(session.getSessionSettings().withDeferrable(isDeferrable));
  }

  private void open(
      String newIsolationName, boolean isReadOnly, boolean isDeferrable, boolean isBlock) {
    isolationName = newIsolationName;
    settingsAtStart = session.getSessionSettings();
    setDeferrable(isDeferrable);
    long statementTimestamp = session.getStatementTimestamp();
    session.beginTransaction(analysisTimestamp == 0 ? statementTimestamp : analysisTimestamp);
    session.setStatementTimestamp(statementTimestamp);
    session.setTransactionModes(isolationName, isReadOnly, isBlock);
  }

  private void close(boolean isCommitted) {
    if (state != State.NONE) {
      SessionSettings settings = session.getSessionSettings();
      session.setSessionSettings(
          isCommitted ? settings.dropLocalValues() : settings.rollBackTo(settingsAtStart));
    }
    state = State.NONE;
    analysisTimestamp = 0;
    hasOnlyBoundQueries = false;
    savepointError = null;
    savepoints.clear();
    portals.endTransaction(isCommitted);
  }
}
