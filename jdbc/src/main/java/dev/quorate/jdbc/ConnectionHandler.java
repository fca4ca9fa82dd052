package dev.quorate.jdbc;

import dev.quorate.jdbc.NodeConnector.NodeConnection;
import java.sql.Connection;
import java.sql.SQLClientInfoException;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * A connection that outlives its physical connections. As with pgjdbc, one thread uses it at a
 * time, though any may close or abort it.
 */
final class ConnectionHandler implements Invocation.Handler {
  private static final int MAX_SETTER_ATTEMPTS = 3;

  private static final Set<String> RESET_METHODS =
      Set.of(
          "rollback",
          "clearWarnings",
          "getWarnings",
          "setAutoCommit",
          "setReadOnly",
          "setTransactionIsolation",
          "setCatalog",
          "setSchema",
          "setNetworkTimeout",
          "endRequest");

  private static final Set<Integer> ISOLATION_LEVELS =
      Set.of(
          Connection.TRANSACTION_READ_UNCOMMITTED,
          Connection.TRANSACTION_READ_COMMITTED,
          Connection.TRANSACTION_REPEATABLE_READ,
          Connection.TRANSACTION_SERIALIZABLE);

  interface PhysicalCall {
    @Nullable Object invoke() throws SQLException;
  }

  interface ConnectionCall {
    @Nullable Object invokeOn(BaseConnection physical) throws SQLException;
  }

  /**
   * One of a statement's {@code execute} calls.
   *
   * @param isRepeatable whether it can be made again after a rollback, with the effects of one run,
   *     apart from those of {@code hasImmediateEffect}
   */
  record Execution(
      Invocation call,
      Statement statement,
      SqlKind kind,
      BooleanSupplier isRepeatable,
      BooleanSupplier hasImmediateEffect,
      BooleanSupplier hasSeveralStatements,
      InterruptibleCommit pendingCommit) {
    @Nullable Object invoke() throws SQLException {
      return call.invokeOn(statement);
    }

    /** Throws 08007 if {@code failure} is a node's, and the rollback does not undo every effect. */
    void checkOutcomeKnown(SQLException failure) throws SQLException {
      if (failure instanceof SQLTransactionRollbackException && hasImmediateEffect.getAsBoolean()) {
        throw SqlErrors.createOutcomeUnknown("the statement", failure);
      }
    }
  }

  private final NodeConnector connector;
  private final Connection proxy = Invocation.createProxy(Connection.class, this);

  private final ConnectionSettings settings = new ConnectionSettings();
  private final AtomicInteger openStatementCount = new AtomicInteger();
  private volatile @Nullable NodeConnection node;
  private volatile boolean closed;
  private boolean autoCommit = true;

  /** The open transaction was lost with its node. Nothing runs until the application ends it. */
  private boolean transactionLost;

  /** A setter met the failure behind {@link #transactionLost}, and no call has thrown 40001 yet. */
  private boolean isLossUnreported;

  /** SQL text has left state in the session that {@link #settings} would not restore. */
  private boolean hasSessionState;

  /** The {@link SessionReport#getStateVersion} that setters and rollbacks account for. */
  private String acceptedStateVersion = "";

  /** A node's failure closed the connection during a call that succeeded, so no pool knows it. */
  private boolean isClosureUnreported;

  /** A reset call reached no node and was deferred. No connection has been attempted since. */
  private boolean isOutageUnreported;

  /**
   * A deferred {@code setSchema} that begins a transaction. It is null while there is a physical
   * connection or autocommit is on, and ends with its transaction as if it had reached a node.
   */
  private @Nullable Invocation pendingSchemaCall;

  private boolean hasHoldableCursor;

  /** A statement with a fetch size has run since the last commit. */
  private boolean mayHaveUnreadRows;

  private ConnectionHandler(NodeConnector connector) {
    this.connector = connector;
  }

  static Connection open(NodeConnector connector) throws SQLException {
    ConnectionHandler handler = new ConnectionHandler(connector);
    handler.getPhysical();
    return handler.proxy;
  }

  Connection getProxy() {
    return proxy;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public @Nullable Object handle(Invocation call) throws SQLException {
    return RESET_METHODS.contains(call.getName()) ? handleResetCall(call) : dispatch(call);
  }

  /**
   * The borrower would take an error of the pool's reset for that of its last transaction. So if a
   * node's failure closes the connection between transactions, or no node is reachable, only new
   * work reports it.
   */
  private @Nullable Object handleResetCall(Invocation call) throws SQLException {
    if (isOutageUnreported && !closed && tryDeferResetCall(call)) {
      return null;
    }
    if (!isClosureUnreported) {
      boolean isBetweenTransactions = !closed && !hasTransaction();
      try {
        return dispatch(call);
      } catch (SQLException e) {
        // The application's own close or abort leaves the node set.
        if (!isBetweenTransactions || node != null || !SqlErrors.isNodeFailure(e)) {
          throw e;
        }
        if (!closed) {
          if (!tryDeferResetCall(call)) {
            throw e;
          }
          isOutageUnreported = true;
          return null;
        }
        isClosureUnreported = true;
      }
    }
    if (call.getName().equals("setAutoCommit")) {
      autoCommit = Boolean.TRUE.equals(call.getFirstArgument());
    }
    return null;
  }

  /**
   * Records {@code call} for the next physical connection. Returns false for a rollback, or if
   * pgjdbc would refuse its value, which would then fail every reconnection.
   */
  private boolean tryDeferResetCall(Invocation call) {
    boolean isDeferrable =
        switch (call.getName()) {
          case "rollback" -> false;
          case "setTransactionIsolation" -> ISOLATION_LEVELS.contains(call.getFirstArgument());
          case "setNetworkTimeout" -> (int) Objects.requireNonNull(call.arguments()[1]) >= 0;
          case "setSchema" -> String.valueOf(call.getFirstArgument()).indexOf('\0') < 0;
          default -> true;
        };
    if (isDeferrable && call.getName().startsWith("set")) {
      switch (call.getName()) {
        case "setAutoCommit" -> autoCommit = Boolean.TRUE.equals(call.getFirstArgument());
        case "setSchema" -> pendingSchemaCall = call;
        case "setNetworkTimeout" -> settings.record(limitNetworkTimeout(call), false);
        default -> settings.record(call, false);
      }
    }
    if (pendingSchemaCall != null
        && (autoCommit || settings.replacesCommittedSchema(pendingSchemaCall))) {
      settings.record(pendingSchemaCall, false);
      pendingSchemaCall = null;
    }
    return isDeferrable;
  }

  private boolean hasTransaction() {
    NodeConnection current = node;
    return transactionLost || (current != null && isInTransaction(current.connection()));
  }

  private @Nullable Object dispatch(Invocation call) throws SQLException {
    if (isClosureUnreported && call.getName().equals("getAutoCommit")) {
      return autoCommit;
    }
    switch (call.getName()) {
      case "close", "abort" -> close(call);
      case "isClosed" -> {
        return closed;
      }
      case "isValid" -> {
        return isValid((int) Objects.requireNonNull(call.getFirstArgument()));
      }
      case "commit" -> commit();
      case "rollback" -> rollback(call);
      case "setAutoCommit" -> setAutoCommit(call);
      case "setNetworkTimeout" -> applySetting(limitNetworkTimeout(call));
      case "setClientInfo" -> setClientInfo(call);
      case "getMetaData" -> {
        return MetaDataHandler.open(this);
      }
      case "getSchema" -> {
        return forward(physical -> invokeWithoutBegin(physical, call));
      }
      case "createStatement", "prepareStatement", "prepareCall" -> {
        reportClosure();
        leaveFailedNodeIfIdle();
        Statement statement = StatementHandler.open(this, call);
        openStatementCount.incrementAndGet();
        return statement;
      }
      case "setSavepoint", "releaseSavepoint" -> {
        checkTransactionNotLost();
        return forward(call::invokeOn);
      }
      default -> {
        if (!call.getName().startsWith("set")) {
          return forward(call::invokeOn);
        }
        applySetting(call);
      }
    }
    return null;
  }

  /** Returns the physical connection, which it first opens if the previous one failed. */
  BaseConnection getPhysical() throws SQLException {
    detectClosedPhysical();
    for (int attempt = 1; !closed; attempt++) {
      NodeConnection current = node;
      if (current != null) {
        return current.connection();
      }
      isOutageUnreported = false;
      current = connector.connect();
      try {
        settings.applyTo(current.connection());
        current.connection().setAutoCommit(autoCommit);
        if (pendingSchemaCall != null) {
          pendingSchemaCall.invokeOn(current.connection());
          settings.record(pendingSchemaCall, true);
          pendingSchemaCall = null;
        }
      } catch (SQLException e) {
        boolean isNodeFailure = SqlErrors.isNodeFailure(e) || current.connection().isClosed();
        current.connection().close();
        if (!isNodeFailure) {
          throw e;
        }
        NodeConnector.recordFailure(current.address());
        if (attempt == MAX_SETTER_ATTEMPTS) {
          throw new SQLException(
              "no node is available; "
                  + attempt
                  + " failed while the connection's settings were restored",
              "08001",
              e);
        }
        continue;
      }
      acceptStateVersion(current.connection());
      node = current;
      if (closed) {
        current.connection().close();
      }
    }
    throw SqlErrors.createClosed();
  }

  /**
   * Call this only before new work. From any other call, 40001 would seem to describe the
   * transaction that has just committed.
   */
  void reportClosure() throws SQLException {
    if (isClosureUnreported) {
      isClosureUnreported = false;
      throw closeAfterFailure(SqlErrors.createRolledBack(null));
    }
  }

  private void close(Invocation call) throws SQLException {
    isClosureUnreported = false;
    closed = true;
    NodeConnection current = node;
    if (current != null) {
      call.invokeOn(current.connection());
    }
  }

  private boolean isValid(int timeoutSeconds) throws SQLException {
    if (isOutageUnreported) {
      isOutageUnreported = false;
      return false;
    }
    leaveFailedNodeIfIdle();
    NodeConnection current = node;
    if (closed || current == null) {
      // The next use reconnects, which might take longer than timeoutSeconds here.
      return !closed;
    }
    boolean valid = current.connection().isValid(timeoutSeconds);
    if (!valid) {
      NodeConnector.recordFailure(current.address());
    }
    return valid;
  }

  /** Spares a pooled connection the timeout that another connection has already met. */
  private void leaveFailedNodeIfIdle() throws SQLException {
    NodeConnection current = node;
    if (current != null
        && !hasUnmovableState(current.connection())
        && openStatementCount.get() == 0
        && !isInTransaction(current.connection())
        && current.hasNodeFailed()) {
      discardPhysical();
    }
  }

  void onStatementClosed() {
    openStatementCount.decrementAndGet();
  }

  private void applySetting(Invocation call) throws SQLException {
    BaseConnection physical = invokeSetter(call);
    settings.record(call, isInTransaction(physical) && !(transactionLost && mayResetSchema(call)));
  }

  /** Until the application learns that its transaction is lost, its setters are part of it. */
  private boolean mayResetSchema(Invocation call) {
    return !isLossUnreported && settings.replacesCommittedSchema(call);
  }

  /**
   * Returns the physical connection on which {@code call} succeeded. A pool resets a connection by
   * setters, and reuses it as it is after any error outside class 08, so a node's failure must not
   * make a setter throw 40001.
   */
  private BaseConnection invokeSetter(Invocation call) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      BaseConnection physical = getPhysical();
      boolean inTransaction = isInTransaction(physical);
      detectSessionState(physical);
      try {
        if (mayResetSchema(call)) {
          invokeWithoutBegin(physical, call);
        } else {
          call.invokeOn(physical);
        }
        acceptStateVersion(physical);
        return physical;
      } catch (SQLException e) {
        prepareRetry(physical, inTransaction, e, attempt);
      }
    }
  }

  /** Leaves the node after its {@code failure}, and throws any other error or the last one. */
  private void prepareRetry(
      BaseConnection physical, boolean inTransaction, SQLException failure, int attempt)
      throws SQLException {
    if (closed || !(SqlErrors.isNodeFailure(failure) || physical.isClosed())) {
      throw failure;
    }
    isLossUnreported |= inTransaction && !transactionLost;
    abandonTransaction(inTransaction);
    if (attempt == MAX_SETTER_ATTEMPTS) {
      throw closeAfterFailure(failure);
    }
  }

  /**
   * Makes {@code call} without beginning a transaction. A pool does not commit its reset of the
   * schema, so the next borrower's rollback or failover would restore the previous borrower's.
   */
  private @Nullable Object invokeWithoutBegin(BaseConnection physical, Invocation call)
      throws SQLException {
    if (autoCommit || isInTransaction(physical)) {
      return call.invokeOn(physical);
    }
    detectSessionState(physical);
    physical.setAutoCommit(true);
    try {
      return call.invokeOn(physical);
    } finally {
      if (!physical.isClosed()) {
        physical.setAutoCommit(false);
        acceptStateVersion(physical);
      }
    }
  }

  /** Returns {@code failure}, with a next exception of class 08 for a pool to evict on. */
  private SQLException closeAfterFailure(SQLException failure) throws SQLException {
    closed = true;
    discardPhysical();
    failure.setNextException(SqlErrors.createClosed());
    return failure;
  }

  /** The JDBC method declares only this subclass, so a proxy would wrap any other exception. */
  private void setClientInfo(Invocation call) throws SQLClientInfoException {
    try {
      applySetting(call);
    } catch (SQLClientInfoException e) {
      throw e;
    } catch (SQLException e) {
      throw new SQLClientInfoException(e.getMessage(), e.getSQLState(), Map.of(), e);
    }
  }

  /** Pools raise the network timeout, which must not delay the detection of a silent node. */
  private Invocation limitNetworkTimeout(Invocation call) {
    int millis = (int) Objects.requireNonNull(call.arguments()[1]);
    int limitMillis = connector.getSilenceTimeoutMillis();
    if (limitMillis > 0 && (millis == 0 || millis > limitMillis)) {
      millis = limitMillis;
    }
    return new Invocation(call.method(), new Object[] {null, millis});
  }

  /** A pool whose reset stops at a failed commit would lend the connection with autocommit off. */
  private void setAutoCommit(Invocation call) throws SQLException {
    boolean enabled = Boolean.TRUE.equals(call.getFirstArgument());
    if (enabled && !autoCommit) {
      try {
        commit();
      } catch (SQLException e) {
        throw closeAfterFailure(e);
      }
    }
    if (!isClosureUnreported) {
      invokeSetter(call);
    }
    autoCommit = enabled;
  }

  /**
   * Makes a call that cannot commit. Between transactions it moves to the next node, since 40001
   * would seem to describe the last transaction, and no pool would roll back for the next.
   */
  @Nullable Object forward(ConnectionCall call) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      BaseConnection physical = getPhysical();
      if (isInTransaction(physical)) {
        return run(physical, () -> call.invokeOn(physical), SqlKind.READ);
      }
      try {
        return call.invokeOn(physical);
      } catch (SQLException e) {
        prepareRetry(physical, false, e, attempt);
      }
    }
  }

  /** Makes {@code execution}, whose statement is on {@code physical}. */
  @Nullable Object execute(BaseConnection physical, Execution execution) throws SQLException {
    checkTransactionNotLost();
    detectSessionState(physical);
    SqlKind kind = execution.kind();
    hasHoldableCursor |= kind == SqlKind.HOLDABLE_CURSOR;
    hasSessionState |=
        kind.compareTo(SqlKind.SESSION) >= 0
            || (kind == SqlKind.CONTROL && settings.hasUncommitted());
    boolean isAlone = autoCommit && !isInTransaction(physical);
    if (isAlone && kind == SqlKind.WRITE) {
      return new AutoCommitWrite(this, connector, physical, execution).executeWithRetries();
    }
    mayHaveUnreadRows |= !autoCommit && execution.statement().getFetchSize() > 0;
    try {
      return run(physical, execution::invoke, kind);
    } catch (SQLException e) {
      if (isAlone) {
        execution.checkOutcomeKnown(e);
      }
      if (autoCommit
          && SqlErrors.isHiddenWriteRefusal(e)
          && !execution.hasSeveralStatements().getAsBoolean()
          && execution.isRepeatable().getAsBoolean()
          && !(SqlErrors.isRefusalAfterExecution(e)
              && execution.hasImmediateEffect().getAsBoolean())) {
        return new AutoCommitWrite(this, connector, physical, execution).executeWithRetries();
      }
      throw e;
    }
  }

  /** Makes {@code call}, and translates a failure of its node by the {@code kind} of its SQL. */
  @Nullable Object run(BaseConnection physical, PhysicalCall call, SqlKind kind)
      throws SQLException {
    boolean inTransaction = isInTransaction(physical) || !autoCommit;
    try {
      Object result = call.invoke();
      detectSessionState(physical);
      return result;
    } catch (SQLException e) {
      if (closed || !SqlErrors.isNodeFailure(e)) {
        throw e;
      }
      if (SqlErrors.isResultTooLarge(e)) {
        // pgjdbc has stopped in the middle of a message, but the node is healthy.
        discardPhysical();
        abandonTransaction(inTransaction);
        throw e;
      }
      abandonTransaction(inTransaction);
      throw kind.compareTo(SqlKind.CONTROL) >= 0
              || ((kind == SqlKind.IMMEDIATE_EFFECT || kind == SqlKind.PROCEDURE) && !inTransaction)
          ? SqlErrors.createOutcomeUnknown("the statement", e)
          : SqlErrors.createRolledBack(e);
    }
  }

  private void commit() throws SQLException {
    commit(new InterruptibleCommit(0));
  }

  void commit(InterruptibleCommit pendingCommit) throws SQLException {
    detectClosedPhysical();
    if (transactionLost) {
      endLostTransaction();
      throw SqlErrors.createRolledBack(null);
    }
    BaseConnection physical;
    try {
      physical = getPhysical();
    } finally {
      pendingSchemaCall = null;
    }
    // COMMIT rolls back a transaction in which a statement has failed, and reports no error.
    boolean canCommit = physical.getTransactionState() == TransactionState.OPEN;
    boolean committed = false;
    try {
      commitPhysical(physical, canCommit ? pendingCommit : null);
      committed = canCommit;
    } finally {
      if (committed) {
        detectSessionState(physical);
      } else {
        acceptStateVersion(physical);
      }
      settings.endTransaction(committed);
      mayHaveUnreadRows = false;
    }
  }

  private void commitPhysical(BaseConnection physical, @Nullable InterruptibleCommit pendingCommit)
      throws SQLException {
    String transactionId = null;
    try {
      // pgjdbc refuses a commit in autocommit mode.
      if (pendingCommit == null || physical.getAutoCommit()) {
        physical.commit();
      } else {
        transactionId = pendingCommit.readId(physical, mayHaveUnreadRows && !hasHoldableCursor);
        pendingCommit.sendCommit(physical);
      }
    } catch (SQLException e) {
      if (closed) {
        throw e;
      }
      if (!SqlErrors.isNodeFailure(e)) {
        // A failed commit ends its transaction, even if it was the query of the ID that failed.
        if (isInTransaction(physical)) {
          rollbackPhysical(physical);
        }
        throw e;
      }
      disconnect();
      // With no ID, either COMMIT was not sent or the transaction wrote nothing.
      if (transactionId == null || !connector.resolveOutcome(transactionId, e)) {
        throw SqlErrors.createRolledBack(e);
      }
      isClosureUnreported = closed;
    }
  }

  private void rollback(Invocation call) throws SQLException {
    detectClosedPhysical();
    if (call.arguments().length > 0) {
      checkTransactionNotLost();
      hasSessionState |= settings.hasUncommitted();
      forward(call::invokeOn);
    } else if (transactionLost) {
      endLostTransaction();
    } else if (node != null || closed || autoCommit) {
      rollbackPhysical(getPhysical());
    } else {
      pendingSchemaCall = null;
    }
  }

  /** Succeeds if the node has failed, because the cluster then aborts the transaction itself. */
  private void rollbackPhysical(BaseConnection physical) throws SQLException {
    try {
      physical.rollback();
      acceptStateVersion(physical);
    } catch (SQLException e) {
      if (!SqlErrors.isNodeFailure(e)) {
        throw e;
      }
      disconnect();
      isClosureUnreported = closed;
    }
    settings.endTransaction(false);
  }

  /** Setters and metadata queries since the loss may have begun another physical transaction. */
  private void endLostTransaction() throws SQLException {
    transactionLost = false;
    isLossUnreported = false;
    settings.endTransaction(false);
    NodeConnection current = node;
    if (current != null && isInTransaction(current.connection())) {
      discardPhysical();
    }
  }

  /** Fails the open transaction, of which a statement's batch was lost with a failed node. */
  SQLException failTransaction() throws SQLException {
    if (!autoCommit) {
      rollbackPhysical(getPhysical());
      transactionLost = true;
      isLossUnreported = false;
    }
    return SqlErrors.createRolledBack(null);
  }

  private void checkTransactionNotLost() throws SQLException {
    detectClosedPhysical();
    if (transactionLost) {
      isLossUnreported = false;
      throw SqlErrors.createRolledBack(null);
    }
  }

  /** Notices a failure that pgjdbc met outside this class, as in a result set's next fetch. */
  private void detectClosedPhysical() throws SQLException {
    NodeConnection current = node;
    if (current != null && !closed && current.connection().isClosed()) {
      abandonTransaction(isInTransaction(current.connection()));
    }
  }

  private void abandonTransaction(boolean inTransaction) throws SQLException {
    disconnect();
    settings.endTransaction(false);
    if (inTransaction && autoCommit) {
      // A block that the SQL text BEGIN opened must not continue as separate transactions.
      closed = true;
    } else if (inTransaction) {
      transactionLost = true;
    }
  }

  void disconnect() throws SQLException {
    NodeConnection current = node;
    if (current != null) {
      NodeConnector.recordFailure(current.address());
    }
    discardPhysical();
  }

  private void discardPhysical() throws SQLException {
    NodeConnection current = node;
    node = null;
    if (current == null ? hasSessionState : hasUnmovableState(current.connection())) {
      closed = true;
    }
    if (current != null) {
      current.connection().abort(Runnable::run);
    }
  }

  /** Follows a call that leaves no state beyond what {@link #settings} would restore. */
  void acceptStateVersion(BaseConnection physical) {
    acceptedStateVersion = SessionReport.getStateVersion(physical);
  }

  /** A failed transaction has only undone its changes, which may include those of a setter. */
  private void detectSessionState(BaseConnection physical) {
    hasSessionState |=
        physical.getTransactionState() != TransactionState.FAILED
            && !acceptedStateVersion.equals(SessionReport.getStateVersion(physical));
  }

  private boolean hasUnmovableState(BaseConnection physical) {
    detectSessionState(physical);
    return hasSessionState || SessionReport.holdsSessionLocks(physical);
  }

  private static boolean isInTransaction(BaseConnection physical) {
    return physical.getTransactionState() != TransactionState.IDLE;
  }
}
