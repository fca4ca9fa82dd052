package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.VolatileSource;
import dev.quorate.sql.settings.RoleReference;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Everything that one attempt at a statement works with. One thread at a time uses it. */
public final class ExecutionContext implements QueryContext {
  private record EndBatch<T>(EndAction<T> action, List<T> items) {
    void run(ExecutionContext context) {
      action.run(context, items);
    }
  }

  /** More work than an event loop accepts. */
  private static final int BLOCKING_WORK_UNITS = 1 << 24;

  private final EngineEnvironment environment;
  private final Catalog catalog;
  private final SessionState session;
  private final Transaction transaction;
  private final Object[] parameters;
  private final Settings initialSettings;

  /** The settings as of the last {@link #applyRoleSettings}. */
  private Settings appliedSettings;

  private KeyReader reader;
  private Object @Nullable [] leaderFrame;
  private @Nullable Workspace workspace;
  private @Nullable Role currentRole;

  /** The current role during {@link #runAsOwner}. */
  private @Nullable Role ownerRole;

  /** The context that this one was derived from, which owns the temporary files. */
  private @Nullable ExecutionContext parent;

  private @Nullable ExecutionContext storedContext;
  private @Nullable Map<EndAction<?>, EndBatch<?>> endBatches;
  private @Nullable Map<EndAction<?>, EndBatch<?>> finalBatches;
  private boolean repeatsParentChecks;
  private ClusterVersion bindingVersion = ClusterVersion.NEWEST;
  private @Nullable List<Notice> notices;

  /** Null until a scan has retained the parameters. */
  private @Nullable List<Scalar> retainedConditions;

  public ExecutionContext(
      EngineEnvironment environment,
      Catalog catalog,
      SessionState session,
      Transaction transaction,
      Object[] parameters) {
    this.environment = environment;
    this.catalog = catalog;
    this.session = session;
    this.transaction = transaction;
    this.reader = transaction;
    this.parameters = parameters;
    initialSettings = session.getSettings();
    appliedSettings = initialSettings;
  }

  /** Returns {@code context}, which the engine passed to a function. */
  public static ExecutionContext from(FunctionContext context) {
    return (ExecutionContext) context;
  }

  /** Returns a context of the same statement over {@code newCatalog}, which DDL has derived. */
  public ExecutionContext withCatalog(Catalog newCatalog) {
    return withTransaction(transaction, newCatalog);
  }

  /** Returns a context for a side transaction of the same statement. */
  public ExecutionContext withTransaction(Transaction newTransaction, Catalog newCatalog) {
    ExecutionContext derived =
        new ExecutionContext(environment, newCatalog, session, newTransaction, parameters);
    derived.parent = this;
    derived.bindingVersion = bindingVersion;
    return derived;
  }

  /** Returns a context whose binder lacks what the releases of {@code version} lack. */
  public ExecutionContext withBindingVersion(ClusterVersion version) {
    ExecutionContext derived = withCatalog(catalog);
    derived.bindingVersion = version;
    return derived;
  }

  @Override
  public boolean usesVersion3Results() {
    return !catalog.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  public ClusterVersion getBindingVersion() {
    return bindingVersion;
  }

  /**
   * Returns a context in which text input and output are the same for every session. It has the
   * default settings, and resolves names as {@link NameResolver#forStoredExpressions} does.
   */
  public ExecutionContext forStoredExpressions() {
    if (storedContext == null) {
      storedContext = withCatalog(catalog);
      storedContext.reader = reader;
      storedContext.storedContext = storedContext;
    }
    return storedContext;
  }

  public boolean isForStoredExpressions() {
    return storedContext == this;
  }

  /** Moves the statement off the event loop. Unlike {@code forbidRerun}, it still allows reruns. */
  public void requireBlocking() {
    transaction.countWork(BLOCKING_WORK_UNITS);
  }

  /**
   * Prepares for an effect outside the transaction and the session. Neither the statement nor its
   * transaction runs again afterwards, so a conflict is reported to the client.
   */
  public void startIrreversibleEffect() {
    transaction.forbidRerun();
    session.markIrreversibleEffect();
  }

  /**
   * Is {@link #startIrreversibleEffect} for an effect that must not be repeated even if the
   * statement's reply is lost.
   */
  public void startUnrepeatableEffect() {
    startIrreversibleEffect();
    session.announceEffect();
  }

  /** Returns the position of the sequence with {@code storageId}, or null if it was never used. */
  public @Nullable SequenceState readSequenceState(int storageId) {
    if (!transaction.isReadOnly()) {
      // A rerun would read the position after the values that this attempt goes on to draw.
      transaction.forbidRerun();
    }
    return transaction.getSequenceState(storageId);
  }

  public EngineEnvironment getEnvironment() {
    return environment;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public SessionState getSession() {
    return session;
  }

  @Override
  public Transaction getTransaction() {
    return transaction;
  }

  @Override
  public KeyReader getReader() {
    return reader;
  }

  @Override
  public QueryContext fork(KeyReader forkedReader, Object[] frame) {
    ExecutionContext fork = withCatalog(catalog);
    fork.reader = forkedReader;
    fork.leaderFrame = frame;

    return fork;
  }

  @Override
  public Object @Nullable [] getLeaderFrame() {
    return leaderFrame;
  }

  @Override
  public Object[] getParameters() {
    return parameters;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Only the same instance takes no more memory.
  public long retainCondition(Scalar condition) {
    if (parent != null) {
      return parent.retainCondition(condition);
    }
    long addedBytes = 0;
    if (retainedConditions == null) {
      retainedConditions = new ArrayList<>(1);
      addedBytes = Values.estimateRowBytes(parameters);
    }
    for (Scalar retained : retainedConditions) {
      if (retained == condition) {
        return addedBytes;
      }
    }
    retainedConditions.add(condition);
    return addedBytes + Scalars.estimateBytes(condition);
  }

  @Override
  public Workspace getWorkspace() {
    if (parent != null) {
      return parent.getWorkspace();
    }
    if (workspace == null) {
      workspace =
          new Workspace(
              session.getSettings().getWorkMemoryBytes(),
              MemoryBudget.PROCESS,
              environment.temporaryDirectory());
    }
    return workspace;
  }

  /** Deletes the statement's temporary files. */
  public void close() {
    if (workspace != null) {
      workspace.close();
    }
  }

  /** Returns {@code session_user}. */
  public Role getSessionRole() {
    Settings.Environment roles = session.getSettings().getEnvironment();
    Role authenticated = requireRole(roles.authenticatedUser());
    Role role = requireRole(roles.sessionUser());
    if (!authenticated.superuser() && role.oid() != authenticated.oid()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set session authorization \"" + role.name() + "\"");
    }
    return role;
  }

  /** Returns {@code current_user}. */
  public Role getCurrentRole() {
    Role owner = findOwnerRole();
    return owner != null ? owner : getCallerRole();
  }

  /**
   * Returns the role that runs the statement, whatever {@link #runAsOwner} has set. Membership is
   * checked here, so no setting can bypass it.
   */
  public Role getCallerRole() {
    return currentRole != null ? currentRole : checkRoleSettings();
  }

  /**
   * Runs {@code task} with the owner of {@code table} as the current role. A write that the caller
   * did not name must not lend the caller's privileges to the table's defaults and checks.
   */
  public void runAsOwner(Table table, Runnable task) {
    Role previous = ownerRole;
    ownerRole = catalog.get(Role.class, table.acl().ownerOid());
    try {
      task.run();
    } finally {
      ownerRole = previous;
    }
  }

  /** Throws 42501 during {@link #runAsOwner} if the session's user authorizes {@code name}. */
  public void requireSettable(String name) {
    Role owner = findOwnerRole();
    if (owner != null
        && (name.equalsIgnoreCase("role")
            || name.equalsIgnoreCase("session_authorization")
            || (name.equalsIgnoreCase("session_replication_role") && !owner.superuser()))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot set parameter \"" + name + "\" as the owner of a table");
    }
  }

  private @Nullable Role findOwnerRole() {
    return ownerRole != null || parent == null ? ownerRole : parent.findOwnerRole();
  }

  /** Binds the session to the roles that a change of its settings named, and checks them. */
  public void applyRoleSettings() {
    session.setSessionSettings(session.getSessionSettings().resolveRoles(catalog));
    Role role = checkRoleSettings();
    // The change needs the current role's privilege, but the value outlasts a later SET ROLE.
    if (session.getSettings().skipsForeignKeys() && !appliedSettings.skipsForeignKeys()) {
      requireForeignKeyBypass(role);
    }
    appliedSettings = session.getSettings();
  }

  /** Checks that the session may use the role that its settings name, and returns that role. */
  private Role checkRoleSettings() {
    Role role = requireRole(session.getSettings().getEnvironment().currentUser());
    if (!catalog.isMember(getSessionRole(), role.oid())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + role.name() + "\"");
    }
    Settings settings = session.getSettings();
    if (settings.skipsForeignKeys()) {
      requireForeignKeyBypass(requireRole(settings.getEnvironment().authenticatedUser()));
    }
    currentRole = role;
    return role;
  }

  private void requireForeignKeyBypass(Role role) {
    if (!maySkipForeignKeys(role)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set parameter \"session_replication_role\"");
    }
  }

  /** Only a superuser can store this default for a role. */
  private boolean maySkipForeignKeys(Role user) {
    return user.superuser()
        || "replica"
            .equalsIgnoreCase(
                SettingDefaults.resolveValues(catalog, user.oid()).get("session_replication_role"));
  }

  /** Returns false if the session has disabled foreign keys, which it must be permitted to do. */
  public boolean enforcesForeignKeys() {
    if (!session.getSettings().skipsForeignKeys()) {
      return true;
    }
    checkRoleSettings();
    return false;
  }

  /** Returns a new resolver for the current role and search path. */
  public NameResolver createResolver() {
    if (isForStoredExpressions()) {
      return NameResolver.forStoredExpressions(catalog);
    }
    return new NameResolver(
        catalog, getCurrentRole(), session.getSettings().getEnvironment().searchPath());
  }

  /**
   * Returns {@code current_user} as the newest catalog has it. An operation on the running cluster
   * must not rely on a snapshot, which can be from before a role was dropped or restricted.
   */
  public Role readNewestRole() {
    return withCatalog(environment.newestCatalogReader().apply(this)).getCurrentRole();
  }

  /** Throws 42501 unless the current role is a superuser in the newest catalog. */
  public void requireSuperuser(String action) {
    if (!readNewestRole().superuser()) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be superuser to " + action);
    }
  }

  /** Throws 25006 if the transaction is read-only. */
  public void requireWritable(String commandName) {
    if (session.isReadOnly() || transaction.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + commandName + " in a read-only transaction");
    }
  }

  /** Returns the result of one of the {@link CompanionCalls}, or null if the caller must run it. */
  public @Nullable String findCompanionResult(String functionName, Object... arguments) {
    CompanionCalls calls = transaction.isReadOnly() ? session.getCompanionCalls() : null;
    return calls == null
        ? null
        : calls.findResult(new CompanionCalls.Call(functionName, List.of(arguments)));
  }

  /** Throws 25001 if other statements can share the transaction. */
  public void requireNoTransactionBlock(String commandName) {
    if (session.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, commandName + " cannot run inside a transaction block");
    }
  }

  public void addNotice(Notice notice) {
    if (notices == null) {
      notices = new ArrayList<>();
    }
    notices.add(notice);
  }

  /** Sends the notices so far that {@code client_min_messages} admits to {@code sink}. */
  public void flushNotices(ResultSink sink) {
    if (notices != null) {
      for (Notice notice : notices) {
        if (session.getSettings().isMessageLevelEnabled(notice.severity().name())) {
          sink.addNotice(notice);
        }
      }
      notices = null;
    }
  }

  /** Schedules {@code action} to handle {@code item} when the statement has written its rows. */
  public <T> void addEndAction(EndAction<T> action, T item) {
    endBatches = addToBatch(endBatches, action, item);
  }

  /** Is {@link #addEndAction} for an action that writes nothing, and follows all the others. */
  public <T> void addFinalAction(EndAction<T> action, T item) {
    finalBatches = addToBatch(finalBatches, action, item);
  }

  @SuppressWarnings("unchecked") // A batch is stored under its own action.
  private static <T> Map<EndAction<?>, EndBatch<?>> addToBatch(
      @Nullable Map<EndAction<?>, EndBatch<?>> batches, EndAction<T> action, T item) {
    Map<EndAction<?>, EndBatch<?>> result = batches == null ? new LinkedHashMap<>() : batches;
    ((EndBatch<T>) result.computeIfAbsent(action, _ -> new EndBatch<>(action, new ArrayList<>())))
        .items()
        .add(item);
    return result;
  }

  /** Returns whether a later write of the statement may remove the parent of a row written now. */
  public boolean repeatsParentChecks() {
    return repeatsParentChecks;
  }

  public void setRepeatsParentChecks(boolean repeats) {
    repeatsParentChecks = repeats;
  }

  /** Runs the scheduled actions, then those that they schedule, and then the final ones. */
  public void runEndActions() {
    while (endBatches != null) {
      Collection<EndBatch<?>> round = endBatches.values();
      endBatches = null;
      round.forEach(batch -> batch.run(this));
    }
    if (finalBatches != null) {
      Collection<EndBatch<?>> round = finalBatches.values();
      finalBatches = null;
      round.forEach(batch -> batch.run(this));
    }
  }

  @Override
  public boolean hasChangedSettings() {
    return !session.getSettings().equals(initialSettings);
  }

  @Override
  public long getStatementTimestamp() {
    return session.getStatementTimestamp();
  }

  /** Draws from a sequence, unless a replay has supplied the value. */
  public long nextSequenceValue(long sequenceId, SequenceRange range) {
    return session
        .getVolatileValues()
        .getNext(
            VolatileValues.getSource(sequenceId, transaction),
            () -> transaction.nextSequenceValue(sequenceId, range));
  }

  @Override
  public long getVolatileValue(VolatileSource source, LongSupplier generator) {
    return session.getVolatileValues().getNext(VolatileValues.getSource(source), generator);
  }

  @Override
  public void forbidReplay() {
    session.getVolatileValues().forbidReplay();
  }

  @Override
  public void chargeWork(int units) {
    reader.countWork(units);
  }

  @Override
  public ZoneId getTimeZone() {
    return getTextSettings().getTimeZone();
  }

  @Override
  public long getTransactionTimestamp() {
    return session.getTransactionTimestamp();
  }

  @Override
  public boolean hasIsoIntervalStyle() {
    return getTextSettings().hasIsoIntervalStyle();
  }

  @Override
  public int getExtraFloatDigits() {
    return getTextSettings().getExtraFloatDigits();
  }

  @Override
  public long resolveObjectName(DataType aliasType, String name) {
    return environment.objectNames().resolveName(this, aliasType, name);
  }

  @Override
  public @Nullable String findObjectName(DataType aliasType, long oid) {
    return environment.objectNames().findName(this, aliasType, oid);
  }

  private TypeContext getTextSettings() {
    return isForStoredExpressions() ? TypeContext.DEFAULT : session;
  }

  private Role requireRole(RoleReference reference) {
    Role role = reference.findIn(catalog);
    if (role == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + reference.name() + "\" does not exist");
    }
    return role;
  }
}
