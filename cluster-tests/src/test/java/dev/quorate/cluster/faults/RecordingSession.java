package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.Attempt.Operation;
import dev.quorate.cluster.faults.Attempt.Read;
import dev.quorate.cluster.faults.Attempt.Result;
import dev.quorate.cluster.faults.History.SlowRequest;
import dev.quorate.cluster.faults.History.StatusQuery;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.jdbc.PgStatement;

/**
 * One client's connection, which adds each transaction to the history and reconnects when needed. A
 * key of 0 or more is a row that holds a list. A negative key is a batch, which reads as a list of
 * one element once all its rows exist.
 */
final class RecordingSession implements AutoCloseable {
  static final int BATCH_ROW_COUNT = 5_000;
  static final String SCHEMA =
      """
      CREATE TABLE list (
        id bigint PRIMARY KEY, elements text NOT NULL, witness int CHECK (witness > 0));
      CREATE TABLE batch_row (
        batch_id bigint, row_index int, element bigint NOT NULL, PRIMARY KEY (batch_id, row_index))
      """;
  static final String ROUTINE_SCHEMA =
      """
      CREATE TABLE append_request (list_id bigint, element text);
      CREATE FUNCTION apply_request() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        UPDATE list SET elements = elements || NEW.element WHERE id = NEW.list_id;
        IF NOT FOUND THEN
          INSERT INTO list VALUES (NEW.list_id, NEW.element)
          ON CONFLICT (id) DO UPDATE SET elements = list.elements || excluded.elements;
        END IF;
        RETURN NULL;
      END $$;
      CREATE TRIGGER apply AFTER INSERT ON append_request FOR EACH ROW EXECUTE FUNCTION apply_request();
      CREATE FUNCTION append_twice_and_undo_one(key bigint, added text) RETURNS void LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO append_request VALUES (key, added);
        BEGIN
          INSERT INTO append_request VALUES (key, added);
          RAISE 'the second append must be undone';
        EXCEPTION WHEN raise_exception THEN NULL;
        END;
      END $$
      """;

  private static final String INSERT = "INSERT INTO list VALUES (?, ?)";
  private static final String APPEND =
      INSERT + " ON CONFLICT (id) DO UPDATE SET elements = list.elements || excluded.elements";
  private static final String BATCH_LIST =
      "CASE count(*) WHEN 0 THEN '' WHEN %d THEN max(element)::text ELSE '%d' END"
          .formatted(BATCH_ROW_COUNT, History.PARTIAL_BATCH);
  static final String READ_ALL_LISTS =
      "SELECT id, elements FROM list UNION ALL SELECT batch_id, "
          + BATCH_LIST
          + " FROM batch_row GROUP BY batch_id";

  /** The errors that promise that nothing committed. */
  private static final Set<String> ABORT_STATES =
      Set.of(
          SqlStates.SERIALIZATION_FAILURE,
          SqlStates.DEADLOCK_DETECTED,
          SqlStates.CANNOT_CONNECT_NOW,
          SqlStates.QUERY_CANCELED,
          SqlStates.UNIQUE_VIOLATION);

  private static final int RECONNECT_DELAY_MILLIS = 50;

  private final History history;
  private final int clientId;
  private final int nodeId;
  private final String url;
  private @Nullable Connection connection;
  private long sessionStartNanos;
  private int cancelDelayMillis;

  private final List<Operation> operations = new ArrayList<>();
  private final List<Interval> slowRequests = new ArrayList<>();
  private @Nullable String transactionId;
  private @Nullable String idempotencyKey;
  private boolean rollbackRequested;

  /** The result of the transaction if its connection failed now. */
  private Result result = Result.ABORTED;

  interface Statements {
    void run() throws SQLException;
  }

  private record Interval(long startNanos, long endNanos) {}

  RecordingSession(History history, int clientId, int nodeId, String url) {
    this.history = history;
    this.clientId = clientId;
    this.nodeId = nodeId;
    this.url = url;
  }

  /** Runs and records one transaction, whose statements are calls of this session's methods. */
  Attempt runTransaction(Kind kind, Statements statements) {
    operations.clear();
    transactionId = null;
    idempotencyKey = null;
    rollbackRequested = false;
    long startNanos = System.nanoTime();
    result = Result.ABORTED;
    Failure failure = null;
    try {
      begin(kind);
      result = kind == Kind.AUTOCOMMIT ? Result.UNKNOWN : Result.ABORTED;
      statements.run();
      if (rollbackRequested) {
        getConnection().rollback();
      } else {
        result = Result.UNKNOWN;
        if (kind != Kind.AUTOCOMMIT) {
          timeRequest(getConnection()::commit);
        }
        result = Result.ACKNOWLEDGED;
      }
    } catch (SQLException e) {
      failure = new Failure(String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
      result = ABORT_STATES.contains(failure.sqlState()) ? Result.ABORTED : result;
    }
    Attempt attempt = record(kind, startNanos, failure);
    if (failure != null) {
      recoverConnection();
    }
    return attempt;
  }

  private Attempt record(Kind kind, long startNanos, @Nullable Failure failure) {
    Attempt attempt =
        new Attempt(
            clientId,
            nodeId,
            kind,
            sessionStartNanos,
            startNanos,
            System.nanoTime(),
            result,
            failure,
            List.copyOf(operations),
            transactionId,
            idempotencyKey);
    history.attempts.add(attempt);
    for (Interval request : slowRequests) {
      history.slowRequests.add(new SlowRequest(attempt, request.startNanos(), request.endNanos()));
    }
    slowRequests.clear();
    return attempt;
  }

  private void timeRequest(Statements request) throws SQLException {
    long startNanos = System.nanoTime();
    try {
      request.run();
    } finally {
      long endNanos = System.nanoTime();
      if (endNanos - startNanos >= AvailabilityChecker.MIN_BLOCKED_WRITE.toNanos()) {
        slowRequests.add(new Interval(startNanos, endNanos));
      }
    }
  }

  private void begin(Kind kind) throws SQLException {
    if (connection == null) {
      sessionStartNanos = System.nanoTime();
      connection = DriverManager.getConnection(url);
    }
    connection.setAutoCommit(kind == Kind.AUTOCOMMIT);
    connection.setReadOnly(kind == Kind.READ_ONLY);
    if (kind == Kind.READ_COMMITTED) {
      execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    }
  }

  /** Ends the failed transaction, or drops the connection if that is impossible. */
  private void recoverConnection() {
    long startNanos = System.nanoTime();
    try {
      if (connection != null && !connection.isClosed()) {
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
        return;
      }
    } catch (SQLException e) {
      operations.clear();
      transactionId = null;
      idempotencyKey = null;
      Failure failure = new Failure(String.valueOf(e.getSQLState()), "ROLLBACK: " + e.getMessage());
      result = Result.ABORTED;
      record(Kind.AUTOCOMMIT, startNanos, failure);
    }
    close();
    Timing.sleepMillis(RECONNECT_DELAY_MILLIS);
  }

  void append(Append append) throws SQLException {
    operations.add(append);
    sendAppend(APPEND, append);
  }

  /** Appends with a plain UPDATE, unless the list has no row yet. */
  void appendByUpdate(Append append) throws SQLException {
    operations.add(append);
    String update = "UPDATE list SET elements = elements || ? WHERE id = ?";
    if (executeUpdate(update, append.element() + ",", append.key()) == 0) {
      sendAppend(APPEND, append);
    }
  }

  void appendByRoutine(Append append, boolean callsFunction) throws SQLException {
    operations.add(append);
    sendAppend(
        callsFunction
            ? "SELECT append_twice_and_undo_one(?, ?)"
            : "INSERT INTO append_request VALUES (?, ?)",
        append);
  }

  void appendAndRead(Append append) throws SQLException {
    operations.add(append);
    recordRead(append.key(), sendAppend(APPEND + " RETURNING elements", append));
  }

  private @Nullable String sendAppend(String sql, Append append) throws SQLException {
    return execute(sql, append.key(), append.element() + ",");
  }

  /** Sends all the appends before one Sync. */
  void appendInPipeline(List<Append> appends) throws SQLException {
    sendPipeline(APPEND, appends);
  }

  /** Creates lists with plain INSERTs before one Sync, and optionally commits before it too. */
  void insertInPipeline(List<Append> appends, boolean commits) throws SQLException {
    if (commits) {
      sendPipelineAndCommit(INSERT, appends);
    } else {
      sendPipeline(INSERT, appends);
    }
  }

  private void sendPipeline(String sql, List<Append> appends) throws SQLException {
    operations.addAll(appends);
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      for (Append append : appends) {
        statement.setLong(1, append.key());
        statement.setString(2, append.element() + ",");
        statement.addBatch();
      }
      timeRequest(statement::executeBatch);
    }
  }

  /** Sends COMMIT before the same Sync. With a known ID, a follower forwards all of it at once. */
  void appendAndCommitInPipeline(List<Append> appends) throws SQLException {
    readTransactionId();
    sendPipelineAndCommit(APPEND, appends);
  }

  private void sendPipelineAndCommit(String sql, List<Append> appends) throws SQLException {
    operations.addAll(appends);
    result = Result.UNKNOWN;
    execute(
        (sql + ";").repeat(appends.size()) + "COMMIT",
        appends.stream()
            .flatMap(append -> Stream.of(append.key(), append.element() + ","))
            .toArray());
  }

  /** Appends an element and rolls it back. It is not recorded, so any read of it is a violation. */
  void appendAndRollBack(Append append) throws SQLException {
    runAndRollBack(() -> sendAppend(APPEND, append));
  }

  void runAndRollBack(Statements statements) throws SQLException {
    Savepoint savepoint = getConnection().setSavepoint();
    statements.run();
    getConnection().rollback(savepoint);
  }

  /** Inserts the rows of a batch from {@code firstIndex}. The first call records the append. */
  void insertBatchRows(long key, long element, int firstIndex, int rowCount) throws SQLException {
    if (firstIndex == 0) {
      operations.add(new Append(key, element));
    }
    execute(
        "INSERT INTO batch_row SELECT ?, n, ? FROM generate_series(?, ?) AS n",
        key,
        element,
        firstIndex,
        firstIndex + rowCount - 1);
  }

  void read(long key) throws SQLException {
    readList(
        key,
        key < 0
            ? "SELECT " + BATCH_LIST + " FROM batch_row WHERE batch_id = ?"
            : "SELECT elements FROM list WHERE id = ?");
  }

  void readForUpdate(long key) throws SQLException {
    readList(key, "SELECT elements FROM list WHERE id = ? FOR UPDATE");
  }

  private void readList(long key, String sql) throws SQLException {
    recordRead(key, execute(sql, key));
  }

  private void recordRead(long key, @Nullable String elements) {
    operations.add(
        new Read(key, parseList(Objects.requireNonNullElse(elements, "")), System.nanoTime()));
  }

  static List<Long> parseList(String text) {
    return text.isEmpty() ? List.of() : Arrays.stream(text.split(",")).map(Long::valueOf).toList();
  }

  String readTransactionId() throws SQLException {
    transactionId = Objects.requireNonNull(execute("SELECT pg_current_xact_id()"));
    return transactionId;
  }

  void setIdempotencyKey(String key) throws SQLException {
    idempotencyKey = key;
    execute("SELECT quorate_set_idempotency_key(?)", key);
  }

  /** Makes the driver send a cancel request for each statement that takes {@code delayMillis}. */
  void setCancelDelayMillis(int delayMillis) {
    cancelDelayMillis = delayMillis;
  }

  /** Makes the transaction end with ROLLBACK. */
  void requestRollback() {
    rollbackRequested = true;
  }

  void queryOutcome(String id) throws SQLException {
    queryStatus("SELECT pg_xact_status(?::xid8)", id, history.outcomeQueries);
  }

  void queryIdempotencyStatus(String key) throws SQLException {
    queryStatus("SELECT quorate_idempotency_status(?)", key, history.idempotencyQueries);
  }

  private void queryStatus(String sql, String subject, Collection<StatusQuery> queries)
      throws SQLException {
    long startNanos = System.nanoTime();
    String answer = execute(sql, subject);
    queries.add(new StatusQuery(nodeId, subject, startNanos, System.nanoTime(), answer));
  }

  long readSequenceValue() throws SQLException {
    return querySequenceValue("SELECT nextval('row_id')");
  }

  long querySequenceValue(String sql, Object... parameters) throws SQLException {
    long value = queryLong(sql, parameters);
    recordSequenceValue(value);
    return value;
  }

  void recordSequenceValue(long value) {
    history.sequenceValues.add(value);
  }

  /** Runs {@code script} before one Sync with a row limit of 1, and returns its first value. */
  String queryWithRowLimit(String script) throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(script)) {
      statement.setMaxRows(1);
      timeRequest(statement::execute);
      boolean hasRows = statement.getResultSet() != null;
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      try (ResultSet rows = statement.getResultSet()) {
        if (!rows.next()) {
          throw new SQLException("no row was returned by " + script);
        }
        return rows.getString(1);
      }
    }
  }

  /** Records the result of {@code query}, which breaks {@code promise} unless it is expected. */
  void recordValue(Promise promise, String query, String expected) throws SQLException {
    String actual = execute(query);
    history.valueChecks.add(
        new History.ValueCheck(promise, nodeId, System.nanoTime(), query, expected, actual));
  }

  void copyIn(String sql, String rows) throws SQLException {
    CopyIn copy = getConnection().unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    byte[] bytes = rows.getBytes(StandardCharsets.UTF_8);
    copy.writeToCopy(bytes, 0, bytes.length);
    timeRequest(copy::endCopy);
  }

  long queryLong(String sql, Object... parameters) throws SQLException {
    return Long.parseLong(Objects.requireNonNull(execute(sql, parameters), sql));
  }

  /** Runs a statement and returns the first value of its result, if there is one. */
  @Nullable String execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      bindParameters(statement, parameters);
      timeRequest(statement::execute);
      try (ResultSet rows = statement.getResultSet()) {
        return rows != null && rows.next() ? rows.getString(1) : null;
      }
    }
  }

  /** Runs a statement that returns no rows, and returns its row count. */
  int executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      bindParameters(statement, parameters);
      timeRequest(statement::executeUpdate);
      return statement.getUpdateCount();
    }
  }

  private void bindParameters(PreparedStatement statement, Object... parameters)
      throws SQLException {
    if (cancelDelayMillis > 0) {
      statement.unwrap(PgStatement.class).setQueryTimeoutMs(cancelDelayMillis);
    }
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }

  int getClientId() {
    return clientId;
  }

  int getNodeId() {
    return nodeId;
  }

  boolean isConnected() {
    return connection != null;
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The connection had already failed, and that failure is recorded.
    }
    connection = null;
  }
}
