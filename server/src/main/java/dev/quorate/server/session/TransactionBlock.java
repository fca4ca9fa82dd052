package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder.TransactionStatus;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.server.session.SavepointStack.Savepoint;
import dev.quorate.sql.MetadataQueries;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.TransactionStatement.Modes;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.Transaction;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state machine of a session, with PostgreSQL's behavior. BEGIN changes only this
 * state: the transaction itself starts with the first statement that needs one.
 */
final class TransactionBlock {
  private enum State {
    NONE,
    /** Statements outside BEGIN, until Sync or the end of the simple query. */
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  /** What the statements of the open transaction may have changed. */
  private enum WriteScope {
    NONE,
    ROWS,
    SCHEMA
  }

  private final SessionState session;
  private final RoutedTransaction transaction;
  private final Portals portals;
  private final ClientOutput output;
  private final Counters<DatabaseCounter> counters;
  private final DeferredErrorPolicy errors;
  private final SavepointStack savepoints = new SavepointStack();
  private final SettingsMemory memory = new SettingsMemory();
  private State state = State.NONE;
  private WriteScope writeScope = WriteScope.NONE;
  private SessionSettings settingsAtStart;
  private String isolationName = "";
  private long scriptTimestamp;

  /** When an analysis began the transaction that the next statement opens, or 0. */
  private long analysisTimestamp;

  private boolean hasOnlyBoundQueries;
  private boolean areTemporaryObjectsInDoubt;

  TransactionBlock(
      SessionState session,
      RoutedTransaction transaction,
      Portals portals,
      ClientOutput output,
      Counters<DatabaseCounter> counters) {
    this.counters = counters;
    this.session = session;
    this.transaction = transaction;
    this.portals = portals;
    this.output = output;
    errors = new DeferredErrorPolicy(transaction);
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

  /** Returns whether a transaction is open, and has had no error. */
  boolean canRunStatements() {
    return isOpen() && state != State.FAILED && errors.findDeferredError() == null;
  }

  boolean isImplicit() {
    return state == State.IMPLICIT;
  }

  /** Throws 25P02 or the deferred error if the transaction cannot run {@code statement}. */
  void checkAllowed(@Nullable SqlStatement statement) {
    SqlException deferredError = errors.findDeferredError();
    if ((state != State.FAILED && deferredError == null)
        || statement == null
        || isAllowedAfterFailure(statement)) {
      return;
    }
    if (state != State.FAILED) {
      errors.checkStatement(statement);
      return;
    }
    if (deferredError != null) {
      // The client has ignored the error. pgjdbc answers 25P02 with a rollback to its last
      // automatic savepoint, which can precede statements that succeeded.
      savepoints.invalidateAll(deferredError);
      if (writeScope != WriteScope.NONE && MetadataQueries.matches(statement)) {
        throw DeferredErrorPolicy.createFatalError(deferredError);
      }
    }
    checkNotFailed();
  }

  void checkNotFailed() {
    if (state == State.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Throws unless the transaction can take an exported snapshot. */
  void checkSnapshotImport() {
    if (state == State.NONE || !session.isSerializable()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ");
    }
    if (transaction.isStarted()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "a snapshot must be imported before any query");
    }
  }

  /** Continues as {@code reader}, which cannot write. */
  void adoptSnapshot(Transaction reader) {
    session.setTransactionModes(isolationName, true, true);
    transaction.adoptReader(reader);
  }

  private static boolean isAllowedAfterFailure(SqlStatement statement) {
    return switch (statement.getSyntaxTree()) {
      case TransactionStatement.Commit _,
          TransactionStatement.Rollback _,
          TransactionStatement.RollbackToSavepoint _ ->
          true;
      default -> false;
    };
  }

  /** Precedes the execution of {@code statement} in the open transaction. */
  void recordWrites(SqlStatement statement) {
    if (statement.getSyntacticEffects().contains(Effect.CHANGES_SCHEMA)) {
      writeScope = WriteScope.SCHEMA;
    } else if (writeScope == WriteScope.NONE && statement.getKind() == StatementKind.WRITE) {
      writeScope = WriteScope.ROWS;
    }
  }

  /** A query can write through a routine. This precedes any statement that could lose the write. */
  private void recordIndirectWrites() {
    if (writeScope == WriteScope.NONE && transaction.mayHaveWritten()) {
      writeScope = WriteScope.ROWS;
    }
  }

  /**
   * Runs {@code execution}, which executes {@code statement} of a simple query. psqlODBC answers an
   * error of its metadata query with a new transaction. So if the block's writes are lost, such a
   * query runs again without them, and the next statement of the application gets the error.
   */
  CompletableFuture<?> runSimpleStatement(
      SqlStatement statement, Supplier<CompletableFuture<?>> execution) {
    recordIndirectWrites();
    if (state != State.EXPLICIT || writeScope == WriteScope.NONE || !statement.isDataStatement()) {
      return execution.get();
    }
    long resultByteCount = output.getResultByteCount();
    return Steps.recover(
        execution,
        error -> {
          if (error.getState() == SqlState.QUERY_CANCELED) {
            if (MetadataQueries.readsOnlyMetadata(statement)) {
              errors.repeatAtCommit(error);
            }
            throw error;
          }
          if (error.getState() == SqlState.ADMIN_SHUTDOWN
              || !errors.isTransactionError(error)
              || !MetadataQueries.matches(statement)) {
            throw error;
          }
          if (writeScope == WriteScope.SCHEMA || output.getResultByteCount() != resultByteCount) {
            throw DeferredErrorPolicy.createFatalError(error);
          }
          return rerunWithoutWrites(execution, error);
        });
  }

  /** The transaction that {@code execution} opens never commits, since nothing clears the error. */
  private CompletableFuture<?> rerunWithoutWrites(
      Supplier<CompletableFuture<?>> execution, SqlException error) {
    errors.deferError(error);
    savepoints.invalidateAll(error);
    return Steps.recover(
        () -> Steps.runAfter(abortTransaction(), execution),
        _ -> {
          throw DeferredErrorPolicy.createFatalError(error);
        });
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
    recordIndirectWrites();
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
    return commit(false);
  }

  /** With {@code holdsNotices}, the caller writes the output of a successful reply. */
  CompletableFuture<Reply> commit(boolean holdsNotices) {
    // From here on, an error ends the transaction instead of leaving it failed.
    state = State.IMPLICIT;
    return portals
        .prepareCommit()
        .thenCompose(_ -> transaction.commit())
        .thenApply(reply -> {
          // The notices of deferred triggers. After 40001, the transaction may run again.
          if (reply.output().length > 0
              && (reply.error() == null
                  ? !holdsNotices
                  : reply.error().getState() != SqlState.SERIALIZATION_FAILURE)) {
            output.writeMessages(reply.output());
          }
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
              .equals(session.getSessionSettings().sessionScopedTemporaryObjects());
    }
  }

  /**
   * Throws 57P01 after a commit in doubt that changed temporary definitions. Either the old or the
   * new ones may name freed storage, and without them a name could denote a permanent table.
   */
  void checkTemporaryObjectsKnown() {
    if (areTemporaryObjectsInDoubt || transaction.areTemporaryObjectsInDoubt()) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "terminating connection because a transaction with an unknown outcome changed its temporary tables");
    }
  }

  /** Follows {@code error}. Unless a savepoint may still be needed, locks are released at once. */
  CompletableFuture<?> fail(SqlException error) {
    if (state == State.NONE || state == State.IMPLICIT) {
      return rollback();
    }
    if (state == State.EXPLICIT && errors.isTransactionError(error)) {
      errors.repeatAtCommit(error);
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
      errors.deferError(Errors.toSqlException(failure));
      return null;
    });
  }

  /**
   * Runs {@code step}, which executes the SAVEPOINT {@code statement}. It fails only at a limit of
   * the session, which a savepoint with a deferred error would exceed.
   */
  CompletableFuture<?> runSavepointStep(
      SqlStatement statement, Supplier<CompletableFuture<?>> step) {
    return Steps.recover(
        step,
        error -> {
          throw state == State.EXPLICIT && writeScope != WriteScope.NONE
              ? DeferredErrorPolicy.createFatalError(error)
              : keepSavepointError(statement, error);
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
        errors.deferError(error);
        savepoints.invalidate(savepoint.name(), error);
      }
      case TransactionStatement.RollbackToSavepoint _ -> errors.deferError(error);
      case null, default -> {}
    }
    return error;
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
      case TransactionStatement.SetSnapshot _ ->
          throw new IllegalArgumentException("ReplicationSession imports snapshots");
      case TransactionStatement.Commit commit -> {
        SqlException keptError = errors.findCommitError(commit.chain());
        if (keptError != null) {
          state = State.IMPLICIT;
          throw keptError;
        }
        yield end(state != State.FAILED, commit.chain());
      }
      case TransactionStatement.Rollback rollback -> end(false, rollback.chain());
      case TransactionStatement.Savepoint savepoint -> createSavepoint(savepoint.name());
      case TransactionStatement.ReleaseSavepoint release -> {
        requireExplicit("RELEASE SAVEPOINT");
        session.setTransactionModes(
            isolationName, savepoints.release(release.name()).isReadOnly(), true);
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
    return abortTransaction().thenRun(() -> close(false));
  }

  private CompletableFuture<?> abortTransaction() {
    return Steps.runAfter(portals.stopRunning(), transaction::rollback);
  }

  /** Reserves what the last steps have left of settings and savepoints, or throws 53200. */
  void reserveMemory() {
    memory.resize(session.getSessionSettings(), settingsAtStart, savepoints.getSizeBytes());
  }

  void releaseMemory() {
    memory.close();
  }

  private CompletableFuture<?> createSavepoint(String name) {
    requireExplicit("SAVEPOINT");
    long totalBytes = savepoints.checkAddition(session.getSessionSettings(), settingsAtStart);
    memory.resize(session.getSessionSettings(), settingsAtStart, totalBytes);
    CompletableFuture<Reply> created =
        portals
            .drainRunning()
            .thenCompose(_ ->
                errors.findDeferredError() != null
                    ? CompletableFuture.completedFuture(Reply.COMPLETE)
                    : transaction.createSavepoint(session.isReadOnly()))
            .thenApply(Reply::requireSuccess);
    return deferFailure(created)
        .thenCompose(_ -> {
          SqlException error = errors.findDeferredError();
          int position = error != null ? 0 : (int) created.resultNow().value();
          savepoints.add(
              new Savepoint(
                  name,
                  position,
                  session.getSessionSettings(),
                  session.isReadOnly(),
                  portals.getMark(),
                  totalBytes,
                  error));
          return output.complete("SAVEPOINT");
        });
  }

  private CompletableFuture<?> rollbackToSavepoint(String name) {
    requireExplicit("ROLLBACK TO SAVEPOINT");
    int index = savepoints.findIndex(name);
    Savepoint savepoint = savepoints.get(index);
    return portals
        .stopRunning()
        .thenCompose(_ ->
            savepoint.error() != null
                ? CompletableFuture.completedFuture(
                    Reply.createFailure(Reply.Status.FAILED, savepoint.error()))
                : transaction.rollBackToSavepoint(savepoint.position()))
        .thenCompose(reply -> {
          if (reply.error() == null) {
            errors.clearError();
          } else {
            errors.deferError(reply.error());
          }
          savepoints.truncate(index + 1);
          portals.closeSince(savepoint.portalMark());
          session.setSessionSettings(session.getSessionSettings().rollBackTo(savepoint.settings()));
          session.setTransactionModes(isolationName, savepoint.isReadOnly(), true);
          state = State.EXPLICIT;
          return output.complete("ROLLBACK");
        });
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
    boolean keepsSettings = transaction.takeCommittedSettingsFlag() || isCommitted;
    if (state != State.NONE) {
      counters.increment(isCommitted ? DatabaseCounter.COMMITS : DatabaseCounter.ROLLBACKS);
      SessionSettings settings = session.getSessionSettings();
      session.setSessionSettings(
          keepsSettings ? settings.dropLocalValues() : settings.rollBackTo(settingsAtStart));
      settingsAtStart = session.getSessionSettings();
    }
    state = State.NONE;
    analysisTimestamp = 0;
    hasOnlyBoundQueries = false;
    writeScope = WriteScope.NONE;
    errors.clearError();
    savepoints.truncate(0);
    portals.endTransaction(isCommitted);
  }
}
