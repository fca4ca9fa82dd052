package dev.quorate.server.subscription;

import dev.quorate.server.session.BackgroundProcessIds;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.dml.DeferredChecks;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.LoginSettings;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.locks.LockGroup;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the local transactions of one thread of a subscription, at READ COMMITTED, as the
 * subscription's owner and with {@code session_replication_role = replica}.
 */
final class WorkerSession implements AutoCloseable {
  /** What the threads of one worker share. */
  record Scope(
      SqlEngine engine,
      BackgroundProcessIds processIds,
      Coordinator coordinator,
      int databaseOid,
      Cancellation cancellation) {}

  /** No default overrides these. The publisher sends UTF-8, in copies and in binary values too. */
  private static final Map<String, String> FIXED_SETTINGS =
      Map.ofEntries(
          Map.entry("client_encoding", "UTF8"),
          Map.entry("role", "none"),
          Map.entry("row_security", "on"),
          Map.entry("session_replication_role", "replica"));

  /** The {@code settings} of a table's owner, which derive from the other two. */
  private record OwnerSettings(
      Catalog catalog, SessionSettings original, SessionSettings settings) {}

  private final Map<Integer, OwnerSettings> ownerSettingsByOid = new HashMap<>();
  private final Scope scope;
  private final SessionSettings settings;
  private final Runnable interruptAction = this::interruptStatement;
  private SessionState session;
  private volatile @Nullable Transaction transaction;

  WorkerSession(Scope scope, SessionSettings settings) {
    this(scope, settings, scope.processIds().reserveProcessId());
  }

  private WorkerSession(Scope scope, SessionSettings settings, int processId) {
    this.scope = scope;
    this.settings = settings;
    session = new SessionState(scope.databaseOid(), processId, settings);
    scope.cancellation().addAction(interruptAction);
  }

  /** Returns a session for the subscription's own state, which runs no code of users. */
  static WorkerSession createInternal(Scope scope) {
    return new WorkerSession(
        scope, SessionSettings.create(Catalog.BOOTSTRAP_ROLE_NAME, createFixedSettings("")), 0);
  }

  /** Returns the settings for changes, which have the defaults of the database and the owner. */
  static SessionSettings createSettings(Catalog catalog, Subscription subscription) {
    Role owner = requireSuperuserOwner(catalog, subscription);
    String path = SettingDefaults.resolvePrivateSearchPath(catalog, owner.oid());
    return LoginSettings.create(catalog, owner, Map.of(), createFixedSettings(path), _ -> {});
  }

  private static Map<String, String> createFixedSettings(String searchPath) {
    Map<String, String> values = new HashMap<>(FIXED_SETTINGS);
    values.put("search_path", appendTemporarySchema(searchPath));
    return values;
  }

  /** Otherwise a temporary table would come before all of {@code searchPath}. */
  private static String appendTemporarySchema(String searchPath) {
    return searchPath.isBlank() ? "" : searchPath + ", pg_temp";
  }

  /** Runs {@code task} as the owner of {@code table}, with the search path of an index build. */
  @SuppressWarnings("ReferenceEquality") // Catalogs and settings are immutable.
  void runAsTableOwner(ExecutionContext context, Table table, Runnable task) {
    Catalog catalog = context.getCatalog();
    SessionSettings current = session.getSessionSettings();
    int ownerOid = table.acl().ownerOid();
    OwnerSettings cached = ownerSettingsByOid.get(ownerOid);
    if (cached == null || cached.catalog() != catalog || cached.original() != current) {
      String path = appendTemporarySchema(SettingDefaults.resolveSearchPath(catalog, ownerOid));
      cached = new OwnerSettings(catalog, current, current.set("search_path", path, true));
      ownerSettingsByOid.put(ownerOid, cached);
    }
    SessionSettings ownerSettings = cached.settings();
    context
        .getSecurity()
        .runRestrictedAction(
            table,
            () -> {
              session.setSessionSettings(ownerSettings);
              task.run();
            });
  }

  Coordinator getCoordinator() {
    return scope.coordinator();
  }

  boolean isInTransaction() {
    return transaction != null;
  }

  /** Runs {@code work} as a statement, which can take several attempts. It begins a transaction. */
  <T extends @Nullable Object> T evaluateStatement(Function<ExecutionContext, T> work) {
    Transaction current = transaction == null ? beginTransaction() : getTransaction();
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    return current.runStatement(() -> {
      scope.cancellation().throwIfCanceled();
      session.restore(checkpoint);
      session.getVolatileValues().startAttempt(VolatileValues.NONE, false);
      ExecutionContext context = scope.engine().createContext(session, current);
      try (var _ = StatementMemory.openForLongStatement(current::interrupt)) {
        return work.apply(context);
      } finally {
        context.close();
        session.getVolatileValues().endAttempt();
      }
    });
  }

  void runStatement(Consumer<ExecutionContext> work) {
    evaluateStatement(context -> {
      work.accept(context);
      return true;
    });
  }

  /** Executes {@code sql} in the statement of {@code context}. A COPY reads {@code copyInput}. */
  void executeSql(ExecutionContext context, String sql, InputStream copyInput) {
    scope.engine().execute(scope.engine().parse(sql).getFirst(), context, new Sink(copyInput));
  }

  /** Keeps the definition from changing until the transaction ends, and returns it, or null. */
  @Nullable Subscription lockSubscription(int oid) {
    runStatement(context -> context.getTransaction().lockTable(oid, TableLockMode.WRITE));
    return evaluateStatement(context -> context.getCatalog().find(Subscription.class, oid));
  }

  /** Returns the owner of {@code subscription}, who must still be allowed to open connections. */
  static Role requireSuperuserOwner(Catalog catalog, Subscription subscription) {
    Role owner = catalog.get(Role.class, subscription.ownerOid());
    if (!owner.superuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"" + owner.name() + "\", which owns the subscription, is not a superuser");
    }
    return owner;
  }

  /** Returns whether the triggers, checks and defaults of {@code table} may run as a superuser. */
  static boolean isTrusted(Catalog catalog, Subscription subscription, Table table) {
    return subscription.options().runAsOwner()
        || catalog.get(Role.class, table.acl().ownerOid()).superuser();
  }

  /** It begins a transaction. */
  boolean hasClusterVersion(ClusterVersion version) {
    return evaluateStatement(
        context -> context.getCatalog().getClusterVersion().isAtLeast(version));
  }

  boolean hasDeferredWork() {
    return scope.engine().hasDeferredWork(session, getTransaction());
  }

  /** Returns a future that completes when a quorum has the commit. */
  CompletableFuture<?> commit() {
    if (hasDeferredWork()) {
      runStatement(context ->
          scope.engine().finishTransaction(session, context.getTransaction(), context::sendNotice));
    }
    CompletableFuture<?> commit = getTransaction().commitInOrder();
    transaction = null;
    return commit;
  }

  void rollback() {
    if (transaction != null) {
      SideTransactions.abandon(getTransaction());
      transaction = null;
    }
  }

  private Transaction beginTransaction() {
    session.releaseResources();
    if (!session.getTemporaryObjects().equals(TemporaryObjects.NONE)) {
      // Temporary tables end with their transaction, and the node frees those of a released ID.
      scope.processIds().releaseProcessId(session.getProcessId());
      session =
          new SessionState(scope.databaseOid(), scope.processIds().reserveProcessId(), settings);
    }
    session.setSessionSettings(settings);
    session.beginTransaction(DateTimes.readClock());
    session.setTransactionModes("read committed", false, true);
    DeferredChecks.tolerateTransientDuplicates(session);
    Coordinator coordinator = scope.coordinator();
    CoordinatedTransaction begun =
        coordinator.begin(
            coordinator.reserveTransactionIds(1), Isolation.READ_COMMITTED, new LockGroup());
    begun.batchLogEvents();
    transaction = begun;
    return begun;
  }

  private Transaction getTransaction() {
    return Objects.requireNonNull(transaction);
  }

  private void interruptStatement() {
    Transaction current = transaction;
    if (current != null) {
      current.interrupt(new CancellationException());
    }
  }

  @Override
  public void close() {
    scope.cancellation().removeAction(interruptAction);
    rollback();
    session.releaseResources();
    scope.processIds().releaseProcessId(session.getProcessId());
  }

  /** Discards all output. */
  private record Sink(InputStream copyInput) implements ResultSink {
    @Override
    public InputStream startCopyInput(boolean binary, int columnCount) {
      return copyInput;
    }

    @Override
    public void startRows(List<ResultColumn> columns, TypeContext context) {}

    @Override
    public void addRow(Object[] values) {}

    @Override
    public void addNotice(Notice notice) {}

    @Override
    public void startCopyOutput(boolean binary, int columnCount) {}

    @Override
    public void addCopyData(byte[] data, int length) {}
  }
}
