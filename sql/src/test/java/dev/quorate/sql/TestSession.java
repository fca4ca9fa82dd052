package dev.quorate.sql;

import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.WouldBlockException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A minimal session: autocommit, BEGIN, COMMIT, ROLLBACK and savepoints, and blocking waits. */
public final class TestSession implements AutoCloseable {
  /** What one statement produced. Rows hold text, or null. */
  public static final class Result implements ResultSink {
    public final List<List<String>> rows = new ArrayList<>();
    public final List<Notice> notices = new ArrayList<>();
    public final ByteArrayOutputStream copyOutput = new ByteArrayOutputStream();
    public List<ResultColumn> columns = List.of();
    public String tag = "";
    private byte[] copyInput = {};
    private TypeContext context;

    /** Returns each row as its values joined by "|", with NULL for a null. */
    public List<String> formatRows() {
      return rows.stream()
          .map(row ->
              row.stream()
                  .map(value -> value == null ? "NULL" : value)
                  .collect(Collectors.joining("|")))
          .toList();
    }

    @Override
    public void startRows(List<ResultColumn> newColumns, TypeContext newContext) {
      columns = newColumns;
      context = newContext;
    }

    @Override
    public void addRow(Object[] values) {
      String[] texts = new String[values.length];
      Arrays.setAll(
          texts,
          index ->
              values[index] == null
                  ? null
                  : columns.get(index).type().formatText(values[index], context));
      rows.add(Arrays.asList(texts));
    }

    @Override
    public void addNotice(Notice notice) {
      notices.add(notice);
    }

    @Override
    public InputStream startCopyInput(boolean binary, int columnCount) {
      return new ByteArrayInputStream(copyInput);
    }

    @Override
    public void startCopyOutput(boolean binary, int columnCount) {}

    @Override
    public void addCopyData(byte[] data, int length) {
      copyOutput.write(data, 0, length);
    }
  }

  private record Savepoint(int position, SessionState.Checkpoint checkpoint) {}

  private static final AtomicInteger LAST_PROCESS_ID = new AtomicInteger();

  private final TestDatabase database;
  private final SessionState state;
  private final Map<String, Savepoint> savepoints = new HashMap<>();
  private UnaryOperator<Transaction> transactionDecorator = UnaryOperator.identity();
  private boolean startsBlocking;
  private Transaction transaction;
  private SessionSettings settingsAfterEnd;

  TestSession(TestDatabase database, String user) {
    this(database, user, DatabaseDefinition.DEFAULT_OID);
  }

  TestSession(TestDatabase database, String user, int databaseOid) {
    this.database = database;
    state =
        new SessionState(
            databaseOid, LAST_PROCESS_ID.incrementAndGet(), SessionSettings.create(user, Map.of()));
  }

  public void setTransactionDecorator(UnaryOperator<Transaction> decorator) {
    transactionDecorator = decorator;
  }

  /** Makes each later statement start as a long one does on a worker. */
  public void startStatementsBlocking() {
    startsBlocking = true;
  }

  public SessionState getState() {
    return state;
  }

  /** Executes each statement of {@code script} by itself, and returns the result of the last. */
  public Result execute(String script) {
    return copyIn(script, new byte[0]);
  }

  /**
   * Executes {@code script} with {@code data} as the input of COPY, and returns the last result.
   */
  public Result copyIn(String script, byte[] data) {
    Result result = new Result();
    for (SqlStatement statement : database.getEngine().parse(script)) {
      result = execute(statement, SqlEngine.NO_PARAMETERS, data);
    }
    return result;
  }

  public Result execute(SqlStatement statement, Object... parameters) {
    return execute(statement, parameters, new byte[0]);
  }

  /** Returns the {@link Result#formatRows formatted rows} of the last statement. */
  public List<String> query(String script) {
    return execute(script).formatRows();
  }

  /** Executes {@code script} and returns its SQLSTATE, which is 00000 if it succeeds. */
  public String getSqlState(String script) {
    return getSqlStateOf(() -> execute(script));
  }

  public static String getSqlStateOf(Runnable statements) {
    try {
      statements.run();
      return "00000";
    } catch (SqlException e) {
      return e.getCode();
    } catch (TransactionException e) {
      return e.getReason().getSqlState();
    } catch (NeedsCoordinatorException _) {
      return SqlState.READ_ONLY_SQL_TRANSACTION.getCode();
    }
  }

  @Override
  public void close() {
    rollBack();
    state.releaseResources();
  }

  private Result execute(SqlStatement statement, Object[] parameters, byte[] copyInput) {
    if (statement.getSyntaxTree() instanceof TransactionStatement control) {
      control(control);
      return new Result();
    }
    if (statement.getKind() == StatementKind.SETTING) {
      Result result = new Result();
      result.tag = database.getEngine().executeSetting(statement, state, result).getTag();
      return result;
    }
    if (transaction != null) {
      return run(statement, parameters, copyInput);
    }
    if (statement.getKind() == StatementKind.READ) {
      try {
        return runAlone(
            database.getStorage().beginReadOnly(Isolation.SERIALIZABLE),
            statement,
            parameters,
            copyInput);
      } catch (NeedsCoordinatorException _) {
        // As in the server, a query that turns out to need the coordinator starts again there.

      }
    }
    return runAlone(
        database.getStorage().begin(Isolation.SERIALIZABLE), statement, parameters, copyInput);
  }

  private Result runAlone(
      Transaction newTransaction, SqlStatement statement, Object[] parameters, byte[] copyInput) {
    begin(newTransaction, false, false);
    try {
      Result result = run(statement, parameters, copyInput);
      commit();
      return result;
    } finally {
      rollBack();
    }
  }

  private Result run(SqlStatement statement, Object[] parameters, byte[] copyInput) {
    transaction.setLockTimeout(state.getSettings().getLockTimeoutMillis());
    // As in the server, a statement gets its generic plan until it proves to be long.
    transaction.setBlocking(startsBlocking);
    SessionState.Checkpoint checkpoint = state.createCheckpoint();
    try {
      return runAttempts(statement, parameters, copyInput, checkpoint);
    } catch (WouldBlockException wait) {
      if (wait.getReadiness() != null && !wait.prefersBlocking()) {
        wait.getReadiness().exceptionally(_ -> null).join();
        if (transaction.isReadOnly()) {
          // A wait for the last commit to be applied must not select a custom plan.
          state.restore(checkpoint);
          return run(statement, parameters, copyInput);
        }
      }
      transaction.setBlocking(true);
      return runAttempts(statement, parameters, copyInput, checkpoint);
    } finally {
      transaction.setBlocking(true);
    }
  }

  private Result runAttempts(
      SqlStatement statement,
      Object[] parameters,
      byte[] copyInput,
      SessionState.Checkpoint checkpoint) {
    return transaction.runStatement(() -> {
      state.restore(checkpoint);
      Result result = new Result();
      result.copyInput = copyInput;
      CommandResult command =
          database.getEngine().execute(statement, state, transaction, parameters, result);
      result.tag = command.getTag();
      return result;
    });
  }

  private void control(TransactionStatement statement) {
    switch (statement) {
      case TransactionStatement.Begin begin -> {
        boolean isReadCommitted =
            begin.modes().isolation() == TransactionStatement.IsolationLevel.READ_COMMITTED;
        begin(
            database
                .getStorage()
                .begin(isReadCommitted ? Isolation.READ_COMMITTED : Isolation.SERIALIZABLE),
            begin.modes().readOnly() != null && begin.modes().readOnly(),
            true);
      }
      case TransactionStatement.Commit _ -> commit();
      case TransactionStatement.Rollback _ -> rollBack();
      case TransactionStatement.Savepoint savepoint -> {
        savepoints.put(
            savepoint.name(),
            new Savepoint(transaction.createSavepoint(), state.createCheckpoint()));
      }
      case TransactionStatement.RollbackToSavepoint savepoint -> {
        int position = savepoints.get(savepoint.name()).position();
        transaction.rollbackToSavepoint(position);
        state.rollBackTo(savepoints.get(savepoint.name()).checkpoint());
      }
      default -> throw new IllegalArgumentException("TestSession does not execute " + statement);
    }
  }

  private void begin(Transaction newTransaction, boolean isReadOnly, boolean isBlock) {
    transaction = transactionDecorator.apply(newTransaction);
    settingsAfterEnd = state.getSessionSettings();
    state.beginTransaction(database.readClock());
    state.setTransactionModes("serializable", isReadOnly, isBlock);
  }

  private void commit() {
    try {
      if (database.getEngine().hasDeferredWork(state, transaction)) {
        transaction.runStatement(() -> {
          database.getEngine().finishTransaction(state, transaction, _ -> {});
          return null;
        });
      }
      transaction.commit().join();
      settingsAfterEnd = state.getSessionSettings().dropLocalValues();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    } finally {
      rollBack();
    }
  }

  private void rollBack() {
    if (transaction != null) {
      transaction.rollback().join();
      transaction = null;
      state.setSessionSettings(settingsAfterEnd);
    }
  }
}
