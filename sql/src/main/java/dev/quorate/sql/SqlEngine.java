package dev.quorate.sql;

import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.EnumLiterals;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.builtin.AdvisoryLocks;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.ddl.BulkInsertPlan;
import dev.quorate.sql.ddl.CatalogUpgrade;
import dev.quorate.sql.ddl.TemporaryDdl;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.DeferredChecks;
import dev.quorate.sql.dml.DeferredTriggers;
import dev.quorate.sql.dml.DomainConstraints;
import dev.quorate.sql.dml.WriterExclusion;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.WindowFunction;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.AccessStatistics;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.EngineEnvironment;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.NoticeSink;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.RoutineCache;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.runtime.StatementStoppedException;
import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.sql.runtime.UnindexedRowScans;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.upgrade.Migration;
import dev.quorate.sql.upgrade.MigrationTransactions;
import dev.quorate.sql.upgrade.Version4Routines;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The SQL engine of one node. It is thread-safe. A method that takes a {@link Transaction} is one
 * attempt at a statement: call it inside {@link Transaction#runStatement}.
 */
public final class SqlEngine {
  public static final Object[] NO_PARAMETERS = {};

  private static final int[] NO_TYPES = {};

  private final EngineEnvironment environment;
  private final CatalogStore catalogStore;
  private final StatementClassifier classifier;

  private final StatementCache statementCache =
      new StatementCache(MemoryBudget.PROCESS.getCacheBytes());

  /**
   * The first two parameters are those of {@link EngineEnvironment}.
   *
   * @param readerFactory begins a read-only transaction on this node
   */
  public SqlEngine(
      Path temporaryDirectory,
      Supplier<Transaction> transactionFactory,
      Supplier<Transaction> readerFactory,
      List<Extension> extensions) {
    FunctionRegistry.Builder functions = FunctionRegistry.createBuilder();
    WindowFunction.register(functions);
    List<Relation> relations = new ArrayList<>();
    for (Extension extension : BuiltInExtensions.prependTo(extensions)) {
      extension.defineFunctions(functions);
      relations.addAll(extension.getRelations());
    }
    catalogStore = new CatalogStore(relations);
    environment =
        new EngineEnvironment(
            functions.build(),
            BuiltInExtensions.OBJECT_NAMES,
            new DomainConstraints(),
            temporaryDirectory,
            transactionFactory,
            context ->
                readNewestCatalog(context, readerFactory)
                    .inDatabase(context.getCatalog().getDatabaseOid()),
            new UnindexedRowScans(),
            new EngineStatements(this, catalogStore),
            new RoutineCache(BuiltInExtensions.LANGUAGES),
            extensions.stream()
                .map(Extension::findProgressRegistry)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(ProgressRegistry::new),
            extensions.stream()
                .map(Extension::findAccessStatistics)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(AccessStatistics::new),
            extensions.stream()
                .map(Extension::findSubscriptionHost)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null),
            List.copyOf(extensions));
    classifier = new StatementClassifier(environment.functions());
  }

  /** Parses the text of a simple query into zero or more statements without parameters. */
  public List<SqlStatement> parse(String sql) {
    return parseCached(sql, NO_TYPES);
  }

  /**
   * Parses one statement with parameters, or returns null if {@code sql} has no statement.
   *
   * @param parameterTypeOids the types of the leading parameters; 0 leaves one to be inferred. An
   *     inferred type can change with the schema, so prepare again with the types that {@link
   *     #describe} gave before executing.
   */
  public @Nullable SqlStatement prepare(String sql, int[] parameterTypeOids) {
    List<SqlStatement> statements = parseCached(sql, parameterTypeOids);
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    return statements.isEmpty() ? null : statements.getFirst();
  }

  /** Returns the default database's catalog, as {@code transaction} sees it. */
  public Catalog getCatalog(Transaction transaction) {
    return catalogStore.getCatalog(transaction);
  }

  /** Raises the cluster version to {@link ClusterVersion#NEWEST}. */
  public void raiseClusterVersion(Transaction transaction) {
    raiseClusterVersion(transaction, ClusterVersion.NEWEST);
  }

  /**
   * Stores {@code version}, if the catalog's is lower, in statements of its own. The caller
   * commits.
   */
  public void raiseClusterVersion(Transaction transaction, ClusterVersion version) {
    if (version.isAtLeast(ClusterVersion.V5)) {
      keepVersion4Results(transaction);
    }
    transaction.runStatement(() -> {
      ExecutionContext context =
          createContext(
              SessionState.createInternal(DatabaseDefinition.DEFAULT_OID, 0), transaction);
      CatalogUpgrade.run(
          context, catalogStore, version, editor -> Migration.raiseClusterVersion(editor, version));
      return null;
    });
  }

  private void keepVersion4Results(Transaction transaction) {
    List<Integer> databaseOids =
        transaction.runStatement(() -> {
          transaction.lockSchema();
          Catalog catalog = getCatalog(transaction);
          return catalog.getClusterVersion() == ClusterVersion.V4
              ? Version4Routines.listDatabaseOids(catalog)
              : List.of();
        });
    for (int databaseOid : databaseOids) {
      transaction.runStatement(() -> {
        ExecutionContext context =
            createContext(SessionState.createInternal(databaseOid, 0), transaction);
        CatalogUpgrade.editDatabase(
            context, catalogStore, editor -> Version4Routines.markRoutines(editor, transaction));
        return null;
      });
    }
  }

  /** The parameters are those of {@link MigrationTransactions} and {@link Migration}. */
  public Migration createMigration(
      Supplier<Transaction> readers, Supplier<Transaction> writers, Consumer<String> log) {
    return new Migration(
        new MigrationTransactions(environment, catalogStore, readers, writers), log);
  }

  public UnindexedRowScans getUnindexedRowScans() {
    return environment.unindexedRowScans();
  }

  /** Returns a context in which to resolve names, and to parse and format values. */
  public ExecutionContext createContext(SessionState session, Transaction transaction) {
    return createContext(session, transaction, NO_PARAMETERS);
  }

  /** Returns a context over an earlier {@code catalog}, in which to format and filter rows. */
  public ExecutionContext createDecodingContext(
      SessionState session, Transaction transaction, Catalog catalog) {
    return new ExecutionContext(environment, catalog, session, transaction, NO_PARAMETERS);
  }

  /** The caller may fill {@code parameters} until it executes a statement in the result. */
  public ExecutionContext createContext(
      SessionState session, Transaction transaction, Object[] parameters) {
    return new ExecutionContext(
        environment,
        catalogStore.getCatalog(transaction, session),
        session,
        transaction,
        parameters);
  }

  /**
   * Plans a {@code READ} or {@code WRITE} statement, which a read-only transaction can do. It
   * precedes each execution of a client's statement.
   */
  public StatementDescription describe(
      SqlStatement statement, SessionState session, Transaction transaction) {
    if (!statement.needsSnapshot()) {
      transaction.postponeSnapshot();
    }
    CompiledStatement plan =
        findCachedPlan(
            statement,
            catalogStore.getCatalog(transaction, session),
            session.getSettings().getEnvironment(),
            session.getStatementTimestamp());
    return (plan != null ? plan : getPlan(statement, createContext(session, transaction)))
        .description();
  }

  /**
   * Returns whether literals in place of the parameters of {@code statement} might give another
   * result, or a better plan because one of its tables has a partial or an expression index.
   */
  public boolean dependsOnConstants(
      SqlStatement statement, SessionState session, Transaction transaction) {
    return !statement.isValidTemplate()
        || getPlan(statement, createContext(session, transaction)).dependsOnConstants();
  }

  /**
   * Returns the text of {@code statement} with the present values of the literals that depend on
   * the time zone, the clock or the names of enum labels, or "" if it has none. A prepared
   * statement keeps those values.
   */
  public String resolveLiterals(
      SqlStatement statement, SessionState session, Transaction transaction) {
    ExecutionContext context = createContext(session, transaction);
    CompiledStatement compiled = getPlan(statement, context);
    Map<Integer, UnaryOperator<String>> replacersByOffset = new HashMap<>();
    if (!compiled.labelOidsByOffset().isEmpty()
        && context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)) {
      long digest = TableDigests.computeDigest(context.getCatalog(), compiled.tableOids());
      compiled
          .labelOidsByOffset()
          .forEach((offset, oids) ->
              replacersByOffset.put(
                  offset - statement.getOffset(),
                  EnumLiterals.formatAnnotation(digest, oids)::concat));
    }
    for (TypedLiteral typed : compiled.sessionLiterals()) {
      replacersByOffset.put(
          typed.literal().position().offset() - statement.getOffset(),
          _ -> Identifiers.quoteLiteral(typed.resolveText(context)));
    }
    return replacersByOffset.isEmpty()
        ? ""
        : Parser.replaceTokens(statement.getText(), replacersByOffset);
  }

  /**
   * Returns a value that changes with the definitions of the tables that {@code statement} uses.
   */
  public long digestTables(SqlStatement statement, SessionState session, Transaction transaction) {
    ExecutionContext context = createContext(session, transaction);
    return TableDigests.computeDigest(
        context.getCatalog(), getPlan(statement, context).tableOids());
  }

  /** Returns whether {@code statement} is a query whose execution has no effect but its rows. */
  public boolean isPureQuery(
      SqlStatement statement, SessionState session, Transaction transaction) {
    if (!statement.isQueryWithoutWrites()) {
      return false;
    }
    PlanEffects effects = findEffects(statement, session, transaction);
    return !effects.needsCoordinator() && !effects.contains(Effect.CALLS_VOLATILE_FUNCTION);
  }

  /** Returns the effects of the plan of {@code statement}. */
  public PlanEffects findEffects(
      SqlStatement statement, SessionState session, Transaction transaction) {
    return getPlan(statement, createContext(session, transaction)).effects();
  }

  /** See {@link WriterExclusion#lockTables}. */
  public void excludeWriters(
      SqlStatement statement, SessionState session, Transaction transaction) {
    ExecutionContext context = createContext(session, transaction);
    excludeWriters(statement, getPlan(statement, context), context);
  }

  /** A write by key waits for its row instead of failing, so it needs no table lock. */
  private static void excludeWriters(
      SqlStatement statement, CompiledStatement compiled, ExecutionContext context) {
    if (compiled.hasScans() && compiled.plan() instanceof DataPlan plan) {
      WriterExclusion.lockTables(context, statement.getSyntaxTree(), plan, compiled.tableOids());
    }
  }

  /** Finds the effects of the rows of {@code query}, those in its views included. */
  public RowEffects findRowEffects(
      SqlStatement query, SessionState session, Transaction transaction) {
    return getPlan(query, createContext(session, transaction)).rowEffects();
  }

  /**
   * Returns what a {@link StatementKind#SETTING} statement sets if that is a mode of the running
   * transaction, which the caller then applies, and otherwise null.
   */
  public TransactionStatement.@Nullable Modes findTransactionModes(
      SqlStatement statement, SessionState session) {
    return SettingCommands.findTransactionModes(
        statement.getSyntaxTree(), session.getSessionSettings());
  }

  /** Describes a {@link StatementKind#SETTING} statement. */
  public StatementDescription describeSetting(SqlStatement statement) {
    return new StatementDescription(
        List.of(), SettingCommands.getColumns(statement.getSyntaxTree()));
  }

  /** Executes a {@link StatementKind#SETTING} statement. */
  public CommandResult executeSetting(
      SqlStatement statement, SessionState session, ResultSink sink) {
    return SettingCommands.execute(statement.getSyntaxTree(), session, sink);
  }

  /**
   * Executes a {@code READ} or {@code WRITE} statement.
   *
   * @param parameters a value of its type, or null, for each parameter
   */
  public CommandResult execute(
      SqlStatement statement,
      SessionState session,
      Transaction transaction,
      Object[] parameters,
      ResultSink sink) {
    return execute(statement, createContext(session, transaction, parameters), sink);
  }

  /** Executes a client's statement in {@code context}, in which no other has run. */
  public CommandResult execute(SqlStatement statement, ExecutionContext context, ResultSink sink) {
    context.setClientSink(sink);
    try {
      return executeInContext(statement, context, sink);
    } finally {
      StatementMemory.forgetScannedRows();
    }
  }

  /**
   * Executes a {@code READ} or {@code WRITE} statement in the middle of the statement of {@code
   * caller}, as {@link Transaction#runNestedStatement} and {@link ExecutionContext#createNested}
   * describe.
   */
  public CommandResult executeNested(
      SqlStatement statement, ExecutionContext caller, Object[] parameters, ResultSink sink) {
    Transaction transaction = caller.getTransaction();
    Set<Object> outerScans = StatementMemory.listCountedScans();
    Supplier<CommandResult> attempt =
        () -> {
          SessionState session = caller.getSession();
          TemporaryObjects temporaryObjects =
              caller.isNonVolatileRoutine()
                  ? caller.getFrameTemporaryObjects()
                  : session.getTemporaryObjects();
          Catalog catalog =
              catalogStore.getCatalog(transaction, session.getDatabaseOid(), temporaryObjects);
          ExecutionContext context = caller.createNested(catalog, parameters);
          context.setVariables(statement.getVariables());
          return executeInContext(statement, context, sink);
        };
    try {
      return caller.isNonVolatileRoutine()
          ? attempt.get()
          : transaction.runNestedStatement(attempt);
    } finally {
      StatementMemory.forgetScannedRows(scan -> !outerScans.contains(scan));
    }
  }

  /**
   * Plans a query without a data-modifying WITH, checks its privileges and locks its tables. The
   * caller must close the result.
   *
   * @param startsLater whether the running statement needs none of its rows
   */
  public OpenQuery openQuery(
      SqlStatement query,
      SessionState session,
      Transaction transaction,
      Object[] parameters,
      boolean startsLater) {
    ExecutionContext context = createContext(session, transaction, parameters);
    CompiledStatement compiled = prepareExecution(query, context);
    compiled.checkLiterals(context);
    boolean mayReadAhead =
        ((DataPlan) compiled.plan()).getQueryTraits().isImmutable()
            && isPureQuery(query, session, transaction);
    // Once it is suspended, a query that turns out to be long cannot be planned again.
    boolean mayBeLong = transaction.isBlocking() || (startsLater && !mayReadAhead);
    return new OpenQuery(
        this,
        compiled,
        (DataPlan) choosePlan(query, compiled, context, mayBeLong),
        context,
        mayReadAhead);
  }

  private CompiledStatement prepareExecution(SqlStatement statement, ExecutionContext context) {
    Transaction transaction = context.getTransaction();
    Object[] parameters = context.getParameters();
    CompiledStatement compiled = getPlan(statement, context);
    int parameterCount = compiled.description().parameterTypes().size();
    if (parameters.length < parameterCount) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameterCount);
    }
    if (compiled.effects().contains(Effect.WRITES_ROWS) && forbidsHiddenWrite(statement, context)) {
      throw createHiddenWriteRefusal();
    }
    admitEffects(compiled.effects(), context);
    if (!transaction.isBlocking() && compiled.lengthPredictor().trySkipAttempt()) {
      context.requireBlocking();
    }
    // A query without tables, such as that of the transaction's ID, is the same at any snapshot.
    if (!(compiled.plan() instanceof DataPlan && compiled.tableOids().isEmpty())) {
      transaction.restoreWaivedReads();
      if (!(statement.getSyntaxTree() instanceof UtilityStatement.CopyFrom)) {
        transaction.declareReader(compiled.roleOid());
      }
    }
    for (long readId : compiled.readIds()) {
      transaction.lockTable(readId, TableLockMode.READ);
    }
    return compiled;
  }

  private CommandResult executeInContext(
      SqlStatement statement, ExecutionContext context, ResultSink sink) {
    SessionState session = context.getSession();
    Transaction transaction = context.getTransaction();
    CompiledStatement compiled = prepareExecution(statement, context);
    if (context.isNested()) {
      excludeWriters(statement, compiled, context);
      if (statement.getSyntaxTree() instanceof Query) {
        WriterExclusion.lockNestedSources(context, compiled.tableOids());
      }
    }
    SessionSettings settingsBefore = session.getSessionSettings();
    boolean hasSucceeded = false;
    long outerPlanBytes = session.getActiveStatements().exchangePlanBytes(0);
    session
        .getActiveStatements()
        .enter(compiled.tableOids(), statement.getSyntacticEffects().contains(Effect.WRITES_ROWS));
    try {
      compiled.checkLiterals(context);
      CommandResult result =
          context.isNested() && compiled.hasScans()
              ? executeNestedScan(statement, compiled, context, sink)
              : BulkInsertPlan.choosePlan(
                      context,
                      catalogStore,
                      compiled.plan(),
                      compiled.effects(),
                      compiled.tableOids(),
                      () -> choosePlan(statement, compiled, context, transaction.isBlocking()))
                  .execute(context, sink);
      refuseNestedWrite(statement, context);
      hasSucceeded = true;
      context.flushNotices(sink);
      if (!transaction.isBlocking()) {
        compiled.lengthPredictor().recordShortAttempt();
      }
      return result;
    } catch (StatementStoppedException stopped) {
      refuseNestedWrite(statement, context);
      hasSucceeded = true;
      context.flushNotices(sink);
      throw stopped;
    } catch (WouldBlockException wait) {
      if (wait.isLongStatement()) {
        compiled.lengthPredictor().recordLongAttempt();
      }
      throw wait;
    } catch (SqlException error) {
      throw rerunForNewLabel(error, context);
    } finally {
      session.getActiveStatements().leave();
      long addedPlanBytes = session.getActiveStatements().exchangePlanBytes(outerPlanBytes);
      if (addedPlanBytes > 0) {
        statementCache.growPlan(statement, compiled, addedPlanBytes);
      }
      if (!hasSucceeded) {
        session.setSessionSettings(
            Objects.requireNonNullElse(context.findCommittedSettings(), settingsBefore));
      }
      context.close();
    }
  }

  /**
   * Blocking mode shows only that the outermost statement is long, so a nested one is planned again
   * only if its last execution was long too. A custom plan may be parallel, and then the sink could
   * not use the transaction.
   */
  private CommandResult executeNestedScan(
      SqlStatement statement,
      CompiledStatement compiled,
      ExecutionContext context,
      ResultSink sink) {
    if (sink.runsStatements()) {
      return compiled.plan().execute(context, sink);
    }
    LengthPredictor predictor = compiled.lengthPredictor();
    StatementPlan plan =
        choosePlan(
            statement,
            compiled,
            context,
            context.getTransaction().isBlocking() && predictor.wasNestedRunLong());
    long startNanos = System.nanoTime();
    try {
      return plan.execute(context, sink);
    } finally {
      predictor.recordNestedRun(System.nanoTime() - startNanos);
    }
  }

  /**
   * Returns whether {@link #finishTransaction} must run before the session's transaction commits.
   */
  public boolean hasDeferredWork(SessionState session, Transaction transaction) {
    return transaction.holdsSchemaLock()
        || DeferredChecks.hasPendingChecks(session)
        || DeferredTriggers.hasPendingEvents(session)
        || hasCommitActions(session);
  }

  /**
   * Fires deferred triggers, checks deferred constraints, runs ON COMMIT actions and stamps schema
   * changes. If it throws, the transaction must be rolled back.
   */
  public void finishTransaction(SessionState session, Transaction transaction, NoticeSink notices) {
    transaction.setLockTimeout(session.getSettings().getLockTimeoutMillis());
    ExecutionContext context = createContext(session, transaction);
    context.setClientSink(notices);
    DeferredTriggers.fireForCommit(context);
    DeferredChecks.checkAll(context);
    if (hasCommitActions(session) && transaction.hasEffects()) {
      context.runInNewFrame(current -> TemporaryDdl.runCommitActions(current, catalogStore));
    }
    catalogStore.prepareCommit(transaction);
  }

  /** Refuses a plan that its transaction cannot run, while no output prevents rerouting it. */
  private static void admitEffects(PlanEffects effects, ExecutionContext context) {
    SessionState session = context.getSession();
    session.addPlanEffects(effects);
    if (effects.contains(Effect.PREVENTS_REPLAY)) {
      context.forbidReplay();
    }
    if (context.isNested() && effects.needsCoordinator()) {
      // As with a view, the text of the client's statement does not show the locks.
      session.getVolatileValues().recordViewLock();
      if (effects.contains(Effect.LOCKS_READ_ROWS)) {
        // An access log does not tell a locking clause from the lock of a write.
        context.getTransaction().invalidateAccessLog();
      }
    }
    if (!context.isNested()
        && context.getTransaction().isReadOnly()
        && session.forwardsStatement(effects)) {
      throw new NeedsCoordinatorException();
    }
    if (effects.needsCoordinator()
        && context.getTransaction().isReadOnly()
        && !session.isReadOnly()
        && !session.canForwardCalls()
        // It is too late to reroute, but most VOLATILE routines only read.
        && !(context.isNested() && session.hasSentOutput())) {
      throw new NeedsCoordinatorException();
    }
  }

  /**
   * A client that resolves each commit by its ID must run a writing query in a block, but cannot
   * see a write behind a view.
   */
  private boolean forbidsHiddenWrite(SqlStatement statement, ExecutionContext context) {
    PlanEffects textEffects = statement.getSyntacticEffects();
    // Every wrapper reports 08007 for setval, and does not repeat it. Not all know slot functions.
    boolean isNeverRetried =
        textEffects.contains(Effect.PREVENTS_RETRY)
            && !textEffects.contains(Effect.ADMINISTERS_CLUSTER);
    return !context.getSession().isInTransactionBlock()
        && !context.isNested()
        && statement.isQueryWithoutWrites()
        && !textEffects.contains(Effect.WRITES_ROWS)
        && !isNeverRetried
        && context.getSession().getSettings().isWrapperSession()
        && !classifier.callsEvidentUserFunction(statement.getSyntaxTree());
  }

  private static SqlException createHiddenWriteRefusal() {
    return new SqlException(
        SqlState.NO_ACTIVE_SQL_TRANSACTION,
        "a query that can write needs a transaction block under quorate.refuse_hidden_writes");
  }

  /**
   * No plan shows every write, as that of a function which a STABLE one calls. This follows the
   * query's execution, where no exception handler of a routine can catch the refusal. The wrapper
   * runs the query again, and knows this case by the error's detail.
   */
  private void refuseNestedWrite(SqlStatement statement, ExecutionContext context) {
    if (context.hasCalledRoutine()
        && context.getTransaction().hasEffects()
        && forbidsHiddenWrite(statement, context)) {
      AdvisoryLocks.undoSessionLockChanges(context.getSession());
      throw createHiddenWriteRefusal()
          .with(SqlException.Field.DETAIL, "The query has run, and is rolled back.");
    }
  }

  /**
   * Follows the input of literals or parameters, which can run a domain's check that writes. No
   * plan shows that write.
   *
   * @param hadEffects {@link Transaction#hasEffects} before the input
   */
  public void refuseInputWrite(
      SqlStatement statement, ExecutionContext context, boolean hadEffects) {
    if (!hadEffects
        && context.getTransaction().hasEffects()
        && forbidsHiddenWrite(statement, context)) {
      throw createHiddenWriteRefusal();
    }
  }

  /** Returns whether the text of {@code statement} calls a name that no built-in function has. */
  public boolean callsUserFunction(SqlStatement statement) {
    return classifier.streamUserFunctionNames(statement.getSyntaxTree()).findAny().isPresent();
  }

  StatementClassifier getClassifier() {
    return classifier;
  }

  /**
   * A writer can read a row that is newer than its plan, with an enum label that was added since.
   * Then this reruns it with that label, on the same snapshot if it can, and returns the error for
   * a statement that cannot run again.
   */
  SqlException rerunForNewLabel(SqlException error, ExecutionContext context) {
    Transaction transaction = context.getTransaction();
    if (transaction.isReadOnly()
        || !RowCodec.UNKNOWN_LABEL_ROUTINE.equals(
            error.getFields().get(SqlException.Field.ROUTINE))) {
      return error;
    }
    catalogStore.tryRerunWithLaterLabels(transaction, context.getCatalog().getDatabaseOid());
    transaction.refreshSnapshot();
    if (catalogStore
        .getCatalog(transaction)
        .getVersionKey()
        .equals(context.getCatalog().getVersionKey())) {
      return error;
    }
    transaction.requestRerun();
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a concurrent transaction added an enum label");
  }

  private Catalog readNewestCatalog(ExecutionContext context, Supplier<Transaction> readerFactory) {
    if (context.getTransaction().getSchemaVersion() < 0) {
      // Another transaction would lack the roles that this one has changed.
      context.getTransaction().advanceToNewestSchema();
      return catalogStore.getCatalog(context.getTransaction());
    }
    context.requireBlocking();
    Transaction reader = readerFactory.get();
    try {
      return SideTransactions.runStatement(context, reader, () -> catalogStore.getCatalog(reader));
    } finally {
      SideTransactions.abandon(reader);
    }
  }

  private static boolean hasCommitActions(SessionState session) {
    return !session.getSessionSettings().temporaryObjects().getCommitActions().isEmpty();
  }

  /**
   * A statement that has left the event loop is long enough to be worth planning again, for its
   * parameter values and the present data. See journal/custom-plans.md.
   */
  private StatementPlan choosePlan(
      SqlStatement statement,
      CompiledStatement generic,
      ExecutionContext context,
      boolean mayBeLong) {
    // A short statement that left it for a lock wait would be planned while it holds hot rows.
    boolean isLong =
        mayBeLong
            && !(context.getTransaction().hasRequestedBlockingForWait()
                && generic.lengthPredictor().wasLastAttemptShort());
    return generic.hasScans() && context.getSession().getSettings().usesCustomPlan(isLong)
        ? new StatementCompiler(this, catalogStore, context, statement)
            .compileCustom(generic.description().parameterTypes())
        : generic.plan();
  }

  CompiledStatement getPlan(SqlStatement statement, ExecutionContext context) {
    TriggerData trigger = context.getTrigger();
    if (trigger != null
        && statement.getVariables() == null
        && !trigger.transitionTables().isEmpty()) {
      // Other callers share the plans of dynamic SQL, and have no such tables.
      return new StatementCompiler(this, catalogStore, context, statement).compile();
    }
    if (statement.getSyntaxTree() instanceof UtilityStatement.CopyFrom
        && context.getSecurity().isReplicatedStatement()) {
      // It omits checks that the same text needs in a session of the table's owner.
      return new StatementCompiler(this, catalogStore, context, statement).compile();
    }
    CompiledStatement plan = findCachedPlan(statement, context);
    if (plan != null) {
      return plan;
    }
    plan = statement.tryReusePlan(context.getCatalog(), context.getPlanEnvironment());
    if (plan == null || plan.expiryTimestamp() < context.getStatementTimestamp()) {
      return statement.sharedPlanning.plan(context, () -> compileIfAbsent(statement, context));
    }
    statementCache.addPlan(statement, plan);
    return plan;
  }

  private CompiledStatement compileIfAbsent(SqlStatement statement, ExecutionContext context) {
    CompiledStatement plan = findCachedPlan(statement, context);
    if (plan == null) {
      plan = new StatementCompiler(this, catalogStore, context, statement).compile();
      statementCache.addPlan(statement, plan);
    }
    return plan;
  }

  private static @Nullable CompiledStatement findCachedPlan(
      SqlStatement statement, ExecutionContext context) {
    return findCachedPlan(
        statement,
        context.getCatalog(),
        context.getPlanEnvironment(),
        context.getStatementTimestamp());
  }

  private static @Nullable CompiledStatement findCachedPlan(
      SqlStatement statement, Catalog catalog, Settings.Environment settings, long timestamp) {
    CompiledStatement plan = statement.findPlan(catalog, settings);
    return plan == null || plan.expiryTimestamp() < timestamp ? null : plan;
  }

  List<SqlStatement> parseCached(String sql, int[] typeOids) {
    return statementCache.getStatements(
        sql,
        typeOids,
        () ->
            Parser.parseScript(sql).stream()
                .map(parsed ->
                    new SqlStatement(
                        parsed, classifier.findEffects(parsed.statement()), typeOids.clone()))
                .toList());
  }
}
