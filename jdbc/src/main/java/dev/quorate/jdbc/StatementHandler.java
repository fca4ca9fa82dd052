package dev.quorate.jdbc;

import java.io.InputStream;
import java.io.Reader;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.ByteStreamWriter;

/**
 * A statement that is created again, with its options and parameters, on its connection's next
 * physical connection. Results stay readable on the old one until the statement is next changed.
 */
final class StatementHandler implements Invocation.Handler {
  private final ConnectionHandler connection;
  private final Invocation creation;
  private final SqlKind preparedKind;
  private final Map<String, Invocation> options = new HashMap<>();
  private final Map<Object, Invocation> parameters = new HashMap<>();
  private final Set<Object> streamParameters = new HashSet<>();
  private volatile @Nullable InterruptibleCommit pendingCommit;
  private BaseConnection physical;
  private volatile Statement delegate;
  private boolean closed;

  /** What the batch may do, or null if it is empty. */
  private @Nullable SqlKind batchKind;

  private StatementHandler(ConnectionHandler connection, Invocation creation) throws SQLException {
    this.connection = connection;
    this.creation = creation;
    preparedKind = classify(creation, SqlKind.READ);
    physical = connection.getPhysical();
    delegate = createDelegate(creation, physical);
  }

  static Statement open(ConnectionHandler connection, Invocation creation) throws SQLException {
    return Invocation.createProxy(
        creation.method().getReturnType().asSubclass(Statement.class),
        new StatementHandler(connection, creation));
  }

  private static Statement createDelegate(Invocation creation, BaseConnection physical)
      throws SQLException {
    return (Statement) Objects.requireNonNull(creation.invokeOn(physical));
  }

  private static SqlKind classify(Invocation call, SqlKind defaultKind) {
    return call.getFirstArgument() instanceof String sql ? SqlKind.classify(sql) : defaultKind;
  }

  @Override
  public @Nullable Object handle(Invocation call) throws SQLException {
    String name = call.getName();
    switch (name) {
      case "getConnection" -> {
        return connection.getProxy();
      }
      case "isClosed" -> {
        return closed || connection.isClosed() || delegate.isClosed();
      }
      case "close" -> {
        if (!closed) {
          closed = true;
          connection.onStatementClosed();
        }
      }
      case "cancel" -> {
        InterruptibleCommit commit = pendingCommit;
        if (commit != null) {
          commit.cancel();
        }
      }
      case "clearBatch" -> batchKind = null;
      case "clearParameters" -> {
        parameters.clear();
        streamParameters.clear();
      }
      case "addBatch" -> {
        followConnection();
        SqlKind kind = classify(call, preparedKind);
        batchKind = batchKind == null ? kind : batchKind.combine(kind);
      }
      default -> {
        if (name.startsWith("execute")) {
          return execute(call);
        }
        if (name.startsWith("set") || name.equals("registerOutParameter")) {
          followConnection();
          call.invokeOn(delegate);
          rememberSetter(call);
          return null;
        }
      }
    }
    return call.invokeOn(delegate);
  }

  private @Nullable Object execute(Invocation call) throws SQLException {
    connection.reportClosure();
    followConnection();
    SqlKind kind = classify(call, preparedKind);
    boolean isBatch = call.getName().endsWith("Batch");
    if (isBatch) {
      kind = batchKind == null ? SqlKind.READ : batchKind;
      batchKind = null;
    }
    Object sql =
        call.arguments().length == 0 ? creation.getFirstArgument() : call.getFirstArgument();
    InterruptibleCommit commit = new InterruptibleCommit(delegate.getQueryTimeout());
    pendingCommit = commit;
    String effectVersion = SessionReport.getIrreversibleEffectVersion(physical);
    String effectId = SessionReport.getImmediateEffectId(physical);
    try {
      return connection.execute(
          physical,
          new ConnectionHandler.Execution(
              call,
              delegate,
              kind,
              () ->
                  !isBatch
                      && streamParameters.isEmpty()
                      && effectVersion.equals(SessionReport.getIrreversibleEffectVersion(physical)),
              () ->
                  !effectId.equals(SessionReport.getImmediateEffectId(physical))
                      || SqlKind.hasImmediateEffect(String.valueOf(sql)),
              () -> SqlKind.hasSeveralStatements(String.valueOf(sql)),
              commit));
    } finally {
      // pgjdbc empties a batch only if the call reaches it.
      if (isBatch && !delegate.isClosed()) {
        delegate.clearBatch();
      }
    }
  }

  private void rememberSetter(Invocation call) {
    if (call.arguments().length == 1 || !call.getName().startsWith("set")) {
      options.put(
          call.getName() + (call.arguments().length > 1 ? call.getFirstArgument() : ""), call);
      return;
    }
    Object index = Objects.requireNonNull(call.getFirstArgument());
    Object value = call.arguments()[1];
    if (value instanceof InputStream
        || value instanceof Reader
        || value instanceof ByteStreamWriter) {
      streamParameters.add(index);
    } else {
      streamParameters.remove(index);
    }
    if (isImmutable(value)) {
      parameters.put(index, call);
    } else {
      // A stream is consumed and an array may change. Unset, it fails instead of being stale.
      parameters.remove(index);
    }
  }

  private static boolean isImmutable(@Nullable Object value) {
    return value == null
        || value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof UUID
        || value instanceof Temporal;
  }

  /** Moves to the connection's current physical connection. */
  private void followConnection() throws SQLException {
    BaseConnection current = connection.getPhysical();
    if (closed || current.equals(physical)) {
      return;
    }
    Statement replacement = createDelegate(creation, current);
    for (Invocation option : options.values()) {
      option.invokeOn(replacement);
    }
    for (Invocation parameter : parameters.values()) {
      parameter.invokeOn(replacement);
    }
    physical = current;
    delegate = replacement;
    if (batchKind != null) {
      batchKind = null;
      throw connection.failTransaction();
    }
  }
}
