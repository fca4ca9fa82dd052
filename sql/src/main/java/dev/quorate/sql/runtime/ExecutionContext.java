package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.function.VolatileSource;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that one attempt at a statement works with. One thread at a time uses it. */
public final class ExecutionContext implements QueryContext {
  /** More work than an event loop accepts. */
  private static final int BLOCKING_WORK_UNITS = 1 << 24;

  private final EngineEnvironment environment;
  private final SessionState session;
  private final Transaction transaction;
  private Object[] parameters;
  final Settings initialSettings;

  private Catalog catalog;

  /** The catalog at the opening of a resumed query; null until {@link #updateCatalog}. */
  private @Nullable Catalog openingCatalog;

  /** The session's count of schema changes that {@link #catalog} reflects. */
  private int schemaChangeCount;

  private TemporaryObjects frameTemporaryObjects;

  private KeyReader reader;
  private Object @Nullable [] leaderFrame;
  private @Nullable Workspace workspace;
  private @Nullable SecurityContext security;

  /** The context whose assumed role this one has: its parent, or the enclosing statement's. */
  private @Nullable ExecutionContext caller;

  /** The context that this one was derived from, which owns the temporary files. */
  private @Nullable ExecutionContext parent;

  private @Nullable ExecutionContext storedContext;
  private @Nullable AfterEventQueue afterEvents;
  private boolean repeatsParentChecks;
  private ClusterVersion bindingVersion = ClusterVersion.NEWEST;
  private @Nullable List<Notice> notices;
  private @Nullable NoticeSink clientSink;
  private @Nullable TransactionControl transactionControl;
  @Nullable SessionSettings committedSettings;
  private @Nullable Supplier<String> callDescription;

  /** The number of routines that are running in this context and its callers. */
  private int routineDepth;

  private int triggerDepth;

  private boolean isRoutine;
  private boolean hasCalledRoutine;
  private boolean isBindingOnly;
  private boolean isNonVolatileRoutine;
  private @Nullable TriggerData trigger;
  private @Nullable VariableResolver variables;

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
    schemaChangeCount = session.getActiveStatements().getSchemaChangeCount();
    frameTemporaryObjects = session.getTemporaryObjects();
  }

  /** Returns {@code context}, which the engine passed to a function. */
  public static ExecutionContext from(FunctionContext context) {
    return (ExecutionContext) context;
  }

  /** Returns a context of the same statement over {@code newCatalog}, which DDL has derived. */
  public ExecutionContext withCatalog(Catalog newCatalog) {
    return withTransaction(transaction, newCatalog);
  }

  /**
   * Runs {@code step} in a frame that has the rows and the catalog that nested statements have
   * left. This context's frame hides both.
   */
  public void runInNewFrame(Consumer<ExecutionContext> step) {
    transaction.runNestedStatement(() -> {
      ExecutionContext current = withCatalog(environment.statements().readCatalog(this));
      current.frameTemporaryObjects = session.getTemporaryObjects();
      step.accept(current);
      return null;
    });
  }

  /** Returns a context for a side transaction of the same statement. */
  public ExecutionContext withTransaction(Transaction newTransaction, Catalog newCatalog) {
    return deriveContext(session, newTransaction, newCatalog);
  }

  /**
   * Runs {@code task} in an internal session of the database of {@code otherCatalog}. {@link
   * #withCatalog} does not suffice for routines, whose statements use their session's database.
   */
  public <T> T runInDatabase(Catalog otherCatalog, Function<ExecutionContext, T> task) {
    SessionState internal =
        SessionState.createInternal(otherCatalog.getDatabaseOid(), session.getProcessId());
    try {
      return task.apply(deriveContext(internal, transaction, otherCatalog));
    } finally {
      internal.releaseResources();
    }
  }

  private ExecutionContext deriveContext(
      SessionState newSession, Transaction newTransaction, Catalog newCatalog) {
    ExecutionContext derived =
        new ExecutionContext(environment, newCatalog, newSession, newTransaction, parameters);
    derived.parent = this;
    derived.caller = this;
    derived.routineDepth = routineDepth;
    derived.triggerDepth = triggerDepth;
    derived.trigger = trigger;
    derived.bindingVersion = bindingVersion;
    derived.variables = variables;
    if (newSession.equals(session)) {
      derived.frameTemporaryObjects = frameTemporaryObjects;
    }
    derived.isBindingOnly = isBindingOnly;
    return derived;
  }

  /**
   * Returns the context of a statement that runs within this one. It has the same current role, and
   * its own events, notices and temporary files.
   */
  public ExecutionContext createNested(Catalog nestedCatalog, Object[] nestedParameters) {
    ExecutionContext nested =
        new ExecutionContext(environment, nestedCatalog, session, transaction, nestedParameters);
    nested.caller = this;
    nested.routineDepth = routineDepth;
    nested.triggerDepth = triggerDepth;
    nested.trigger = trigger;
    if (isNonVolatileRoutine) {
      nested.frameTemporaryObjects = frameTemporaryObjects;
    }
    nested.isBindingOnly = isBindingOnly;
    return nested;
  }

  /** Returns whether {@link #createNested} or a derivation made this context. */
  public boolean isNested() {
    return caller != null;
  }

  /** Returns the variables of the statement, if it is part of a routine's body. */
  public @Nullable VariableResolver getVariables() {
    return variables;
  }

  public void setVariables(@Nullable VariableResolver newVariables) {
    variables = newVariables;
  }

  /** Returns the context of a routine that this one calls, for {@code event} if a trigger does. */
  public ExecutionContext createForRoutine(boolean isNonVolatile, @Nullable TriggerData event) {
    if (isBindingOnly) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "cannot call a function while binding a definition");
    }
    if (routineDepth >= RoutineInvoker.MAX_DEPTH) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
          .with(
              SqlException.Field.DETAIL,
              "Functions, procedures and triggers can nest at most "
                  + RoutineInvoker.MAX_DEPTH
                  + " deep.");
    }
    for (ExecutionContext context = this;
        context != null && !context.hasCalledRoutine;
        context = context.caller) {
      context.hasCalledRoutine = true;
    }
    ExecutionContext routine = createNested(catalog, parameters);
    routine.routineDepth++;
    routine.triggerDepth += event == null ? 0 : 1;
    routine.isRoutine = true;
    routine.frameTemporaryObjects = frameTemporaryObjects;
    routine.transactionControl = transactionControl;
    // Otherwise each statement would search all its callers.
    Role assumedRole = findAssumedRole();
    if (assumedRole != null) {
      routine.getSecurity().assumedRole = assumedRole;
    }
    routine.isNonVolatileRoutine = isNonVolatile;
    routine.trigger = event;
    return routine;
  }

  /**
   * Returns whether this is the {@link RoutineCall#context} of a STABLE or IMMUTABLE routine, whose
   * statements only read, and see what the calling statement sees.
   */
  public boolean isNonVolatileRoutine() {
    return isNonVolatileRoutine;
  }

  /** Returns whether a routine has started in this context, or in one that it has derived. */
  public boolean hasCalledRoutine() {
    return hasCalledRoutine;
  }

  /** Returns whether this is a volatile routine whose next statement may have a newer schema. */
  public boolean mayHaveNewerSchema() {
    return isRoutine && !isNonVolatileRoutine && transaction.mayHaveNewerSchema();
  }

  /**
   * Gives the context of a routine to its body, which may change {@code expressionParameters}
   * between evaluations.
   *
   * @param description gives the body's lines of {@link #describeCallStack}
   */
  public void startRoutineBody(Object[] expressionParameters, Supplier<String> description) {
    parameters = expressionParameters;
    callDescription = description;
  }

  /** Returns the running routines, innermost first, without {@code skippedCount} of those. */
  public String describeCallStack(int skippedCount) {
    return Stream.iterate(this, Objects::nonNull, context -> context.caller)
        .flatMap(context -> Stream.ofNullable(context.callDescription))
        .skip(skippedCount)
        .map(Supplier::get)
        .collect(Collectors.joining("\n"));
  }

  /** Returns the context of the statement that a conflict would run again. */
  public ExecutionContext getOutermost() {
    ExecutionContext outermost = this;
    while (outermost.caller != null && outermost.clientSink == null) {
      outermost = outermost.caller;
    }
    return outermost;
  }

  /** Returns {@code pg_trigger_depth()}. */
  public int getTriggerDepth() {
    return triggerDepth;
  }

  /** Runs a foreign-key {@code action}, which counts as a trigger, as in PostgreSQL. */
  public void runAsTrigger(Runnable action) {
    triggerDepth++;
    try {
      action.run();
    } finally {
      triggerDepth--;
    }
  }

  /** Returns null unless this is the context of a CALL or DO that can commit, or of its body. */
  public @Nullable TransactionControl getTransactionControl() {
    return transactionControl;
  }

  /** Returns the settings of the statement's last COMMIT, which its failure keeps, or null. */
  public @Nullable SessionSettings findCommittedSettings() {
    return committedSettings;
  }

  public void setTransactionControl(@Nullable TransactionControl control) {
    transactionControl = control;
  }

  /** Returns the event of the innermost routine, if a trigger has called it. */
  public @Nullable TriggerData getTrigger() {
    return trigger;
  }

  /**
   * Returns a context for checking or printing a definition, which any role may have written. No
   * routine runs in it or in those derived from it, so the author gains no privilege of the caller.
   */
  public ExecutionContext forBindingOnly() {
    ExecutionContext derived = withCatalog(catalog);
    derived.reader = reader;
    derived.isBindingOnly = true;
    return isForStoredExpressions() ? derived.forStoredExpressions() : derived;
  }

  public boolean isBindingOnly() {
    return isBindingOnly;
  }

  /** Returns a context whose binder lacks what the releases of {@code version} lack. */
  public ExecutionContext withBindingVersion(ClusterVersion version) {
    ExecutionContext derived = withCatalog(catalog);
    derived.bindingVersion = version;
    return derived;
  }

  @Override
  public EnumLabel requireCommitted(EnumLabel label) {
    if (transaction.isMarkedUncommitted(label.oid())) {
      throw new SqlException(
              SqlState.UNSAFE_NEW_ENUM_VALUE_USAGE,
              "unsafe use of new enum label \"" + label.name() + "\"")
          .with(SqlException.Field.HINT, "Commit the transaction that added the label first.");
    }
    return label;
  }

  @Override
  public boolean usesVersion3Results() {
    return !catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)
        || !bindingVersion.isAtLeast(ClusterVersion.V4);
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

  @Override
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
    } else if (session.canForwardCalls()
        && !session.isReadOnly()
        && forwardCall(new ForwardedFunctionCalls.SequenceRead(storageId))
            instanceof SequenceState state) {
      return state;
    }
    return transaction.getSequenceState(storageId);
  }

  public EngineEnvironment getEnvironment() {
    return environment;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns whether a routine that this statement has called has run a schema change. */
  public boolean hasObsoleteCatalog() {
    // A routine's body updates its own context, and a helper thread cannot read the catalog.
    return schemaChangeCount != session.getActiveStatements().getSchemaChangeCount()
        && !isRoutine
        && leaderFrame == null
        && transactionControl == null;
  }

  /**
   * Returns a context whose catalog has the schema changes of the statement's routines, for what is
   * looked up at run time. Plans are shared, so their parts must be compiled in this context.
   */
  public ExecutionContext withCurrentCatalog() {
    return hasObsoleteCatalog() && !isForStoredExpressions()
        ? withCatalog(environment.statements().readCatalog(this))
        : this;
  }

  /** Returns the temporary definitions that fit the rows which this statement's frame sees. */
  public TemporaryObjects getFrameTemporaryObjects() {
    return frameTemporaryObjects;
  }

  /**
   * Gives the functions of a resumed query the present catalog, in which a sequence may have other
   * storage and a role other privileges. Its plan keeps the definitions of its tables.
   */
  public void updateCatalog(Catalog newCatalog) {
    openingCatalog = getOpeningCatalog();
    catalog = newCatalog;
    schemaChangeCount = session.getActiveStatements().getSchemaChangeCount();
    storedContext = null;
    Role assumedRole = security == null ? null : security.assumedRole;
    security = null;
    getSecurity().assumedRole = assumedRole;
  }

  /** Returns a context in which a resumed query starts again, as at its opening. */
  public ExecutionContext createForRewind() {
    ExecutionContext rewound =
        new ExecutionContext(environment, getOpeningCatalog(), session, transaction, parameters);
    rewound.frameTemporaryObjects = frameTemporaryObjects;
    return rewound;
  }

  public Catalog getOpeningCatalog() {
    return openingCatalog == null ? catalog : openingCatalog;
  }

  /** Returns the context for a scan of a system table, which reads the query's snapshot. */
  public ExecutionContext forSystemTableScan() {
    Catalog stored = getOpeningCatalog().getStored();
    if (stored.equals(catalog)) {
      return this;
    }
    ExecutionContext derived = withCatalog(stored);
    derived.reader = reader;
    derived.security = getSecurity();
    return derived;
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
    fork.openingCatalog = openingCatalog;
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
      workspace = createWorkspace();
    }
    return workspace;
  }

  /** Returns a workspace that the caller must close. */
  public Workspace createWorkspace() {
    return new Workspace(
            session.getSettings().getWorkMemoryBytes(),
            MemoryBudget.PROCESS,
            environment.temporaryDirectory())
        .countFiles(() -> environment.statistics().getDatabaseCounters(catalog.getDatabaseOid()));
  }

  /** Deletes the statement's temporary files. */
  public void close() {
    if (workspace != null) {
      workspace.close();
    }
  }

  public SecurityContext getSecurity() {
    if (security == null) {
      security = new SecurityContext(this);
    }
    return security;
  }

  /** Returns the role of the innermost {@link SecurityContext#runAsRole}, if any. */
  @Nullable Role findAssumedRole() {
    Role role = security == null ? null : security.assumedRole;
    return role != null || caller == null || isRoutine ? role : caller.findAssumedRole();
  }

  /** Returns whether this context or a caller is in {@link SecurityContext#runRestricted}. */
  public boolean isInRestrictedOperation() {
    for (ExecutionContext context = this; context != null; context = context.caller) {
      if (context.security != null && context.security.isRestricted) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code current_user}. */
  public Role getCurrentRole() {
    return getSecurity().getCurrentRole();
  }

  /** Returns all that a plan depends on besides the catalog, and so its key in a cache. */
  public Settings.Environment getPlanEnvironment() {
    Settings.Environment settings = session.getSettings().getEnvironment();
    Role assumedRole = findAssumedRole();
    return assumedRole == null ? settings : settings.withBoundRoleOid(assumedRole.oid());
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

  /** Throws 25006 in a READ ONLY transaction, and reroutes a statement that is on a replica. */
  public void requireWritable(String commandName) {
    if (session.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + commandName + " in a read-only transaction");
    }
    if (transaction.isReadOnly()) {
      throw new NeedsCoordinatorException();
    }
  }

  @Override
  public @Nullable Object callOnCoordinator(
      Signature signature, PlanEffects effects, Object[] arguments, Implementation.Nary body) {
    if (!transaction.isReadOnly()) {
      return body.call(this, arguments);
    }
    // Other functions depend on the role, such as those of sequences and idempotency keys.
    requireForwardableCall(
        !signature.name().contains("_advisory_")
            && !effects.contains(Effect.ASSIGNS_TRANSACTION_ID));
    List<String> texts = Arrays.stream(arguments).map(Object::toString).toList();
    return forwardCall(new ForwardedFunctionCalls.FunctionCall(signature, effects, texts))
            instanceof String text
        ? signature.resultType().parseText(text, this)
        : null;
  }

  /** Has the coordinator run the LOCK statement {@code sql} for a transaction on a replica. */
  public void lockOnCoordinator(String sql) {
    requireForwardableCall(true);
    forwardCall(new ForwardedFunctionCalls.TableLock(sql));
  }

  private void requireForwardableCall(boolean dependsOnRole) {
    // The coordinator would check the privileges of the session's role.
    if (!session.canForwardCalls()
        || (dependsOnRole && getCurrentRole().oid() != getSecurity().getCallerRole().oid())) {
      throw new NeedsCoordinatorException();
    }
  }

  private @Nullable Object forwardCall(ForwardedFunctionCalls.Call call) {
    transaction.forbidRerun();
    ForwardedFunctionCalls.Result result = session.forwardCall(call);
    if (result.error() != null) {
      throw result.error();
    }
    result.notices().forEach(this::addNotice);
    return result.value();
  }

  /** Throws 25001 if other statements can share the transaction. */
  public void requireNoTransactionBlock(String commandName) {
    if (session.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, commandName + " cannot run inside a transaction block");
    }
  }

  public void addNotice(Notice notice) {
    if (isBindingOnly && parent != null) {
      parent.addNotice(notice);
      return;
    }
    if (notices == null) {
      notices = new ArrayList<>();
    }
    notices.add(notice);
  }

  /** Sets where {@link #sendNotice} sends the notices of this statement and those nested in it. */
  public void setClientSink(NoticeSink sink) {
    clientSink = sink;
  }

  /**
   * Passes {@code notice} to the client now, if {@code client_min_messages} admits it. Work that
   * has no reply, such as a migration, discards it.
   */
  public void sendNotice(Notice notice) {
    ExecutionContext outermost = getOutermost();
    if (outermost.clientSink != null
        && (notice.severity() == Notice.Severity.INFO
            || session.getSettings().isMessageLevelEnabled(notice.severity().name()))) {
      outermost.clientSink.addNotice(notice);
    }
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

  /** Returns the work that follows the rows of this statement, and of no nested one. */
  public AfterEventQueue getAfterEvents() {
    if (afterEvents == null) {
      afterEvents = new AfterEventQueue(this::getWorkspace);
    }
    return afterEvents;
  }

  /** Returns whether a later write of the statement may remove the parent of a row written now. */
  public boolean repeatsParentChecks() {
    return repeatsParentChecks;
  }

  public void setRepeatsParentChecks(boolean repeats) {
    repeatsParentChecks = repeats;
  }

  /** Runs and empties {@link #getAfterEvents}. */
  public void runEndActions() {
    if (afterEvents != null) {
      afterEvents.runActions(this);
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
    if (source == VolatileSource.CLOCK) {
      transaction.recordVolatileRead();
    }
    return session.getVolatileValues().getNext(VolatileValues.getSource(source), generator);
  }

  @Override
  public void forbidReplay() {
    session.getVolatileValues().forbidReplay();
  }

  @Override
  public Counters<RelationCounter> getCounters(Table table, @Nullable Index index) {
    return environment
        .statistics()
        .getRelationCounters(catalog, table, index == null ? table.oid() : index.oid());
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
  public DateStyle getDateStyle() {
    return getTextSettings().getDateStyle();
  }

  @Override
  public Encoding getClientEncoding() {
    return getTextSettings().getClientEncoding();
  }

  @Override
  public int getExtraFloatDigits() {
    return getTextSettings().getExtraFloatDigits();
  }

  @Override
  public long resolveObjectName(DataType aliasType, String name) {
    return environment.objectNames().resolveName(withCurrentCatalog(), aliasType, name);
  }

  @Override
  public @Nullable String findObjectName(DataType aliasType, long oid) {
    return environment.objectNames().findName(withCurrentCatalog(), aliasType, oid);
  }

  @Override
  public void checkDomain(int domainOid, @Nullable Object value) {
    // The literals of a definition passed their checks when it was created.
    if (!isBindingOnly) {
      environment.domainChecker().checkValue(this, domainOid, value);
    }
  }

  private TypeContext getTextSettings() {
    return isForStoredExpressions() ? TypeContext.DEFAULT : session;
  }
}
