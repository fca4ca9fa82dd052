package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.EnumLiterals;
import dev.quorate.sql.builtin.Notifications;
import dev.quorate.sql.catalog.CatalogLookups;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.copy.CopyFromPlan;
import dev.quorate.sql.copy.CopyToPlan;
import dev.quorate.sql.ddl.DdlPlan;
import dev.quorate.sql.ddl.Maintenance;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.DeferredChecks;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.plpgsql.DoPlan;
import dev.quorate.sql.routine.CallPlan;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedStatement.InlineExpression;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.HeapMonitor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Plans one statement. A plan keeps no reference to the context that it was made in. */
final class StatementCompiler {
  /** Planning this many characters costs about as much as reading one row. */
  private static final int CHARACTERS_PER_WORK_UNIT = 16;

  private static final long MIN_LIFETIME_MICROS = 2 * DateTimes.MICROSECONDS_PER_SECOND;
  private static final long MAX_LIFETIME_MICROS = 60 * DateTimes.MICROSECONDS_PER_SECOND;

  private final SqlEngine engine;
  private final CatalogStore store;
  private final ExecutionContext context;
  private final SqlStatement statement;
  private final boolean hadEffects;

  /** Whether the statement has {@link EnumLiterals} that are not known to be outdated. */
  private boolean usesAnnotations;

  StatementCompiler(
      SqlEngine engine, CatalogStore store, ExecutionContext context, SqlStatement statement) {
    this.engine = engine;
    this.store = store;
    this.context = context;
    this.statement = statement;
    hadEffects = context.getTransaction().hasEffects();
    usesAnnotations = EnumLiterals.hasAnnotations(statement.getText());
  }

  CompiledStatement compile() {
    try (CatalogLookups.Recorder recorder = CatalogLookups.startRecording()) {
      CompiledStatement compiled = compile(recorder);
      // This precedes caching, or the client's next attempt would skip the checks of the literals.
      engine.refuseInputWrite(statement, context, hadEffects);
      if (!hadEffects && context.getTransaction().hasEffects()) {
        // A replay may find the cached plan, and so omit the write.
        context.forbidReplay();
      }
      return compiled;
    }
  }

  private CompiledStatement compile(CatalogLookups.Recorder recorder) {
    context.chargeWork(statement.getText().length() / CHARACTERS_PER_WORK_UNIT);
    long startNanos = System.nanoTime();
    long startBytes = HeapMonitor.getAllocatedBytes();
    Trees.findAll(statement.getSyntaxTree(), QualifiedName.class)
        .forEach(context.getCatalog()::requireOwnName);
    NameResolver resolver = createResolver();
    List<DataType> declaredTypes =
        Objects.requireNonNullElseGet(
            statement.getDeclaredTypes(),
            () ->
                Arrays.stream(statement.getDeclaredTypeOids())
                    .mapToObj(this::resolveDeclaredType)
                    .toList());
    Binder binder = createBinder(resolver, declaredTypes);
    StatementPlan plan;
    try {
      plan = plan(statement.getSyntaxTree(), resolver, binder, store);
      if (tryDiscardAnnotations(resolver)) {
        binder = createBinder(resolver, declaredTypes);
        plan = plan(statement.getSyntaxTree(), resolver, binder, store);
      }
      BitSet sharedParameters = binder.findSharedDomainParameters(statement.getSyntaxTree());
      if (!sharedParameters.isEmpty()) {
        binder = createBinder(resolver, declaredTypes);
        binder.inferBaseTypes(sharedParameters);
        plan = plan(statement.getSyntaxTree(), resolver, binder, store);
      }
    } finally {
      // An error, such as that of a missing table, and a description are results too.
      CatalogReads.record(context.getTransaction(), resolver.getReadIds());
    }
    PlanEffects directEffects =
        statement.getSyntacticEffects().union(binder.getEffectCollector().getDirectEffects());
    PlanEffects indirectEffects = binder.getEffectCollector().computeIndirectEffects();
    boolean takesParameters =
        plan instanceof DataPlan || plan instanceof ExplainPlan || plan instanceof CallPlan;
    // A thousand times as long as planning took, so that planning again costs at most 0.1%.
    long lifetimeMicros =
        Math.clamp(System.nanoTime() - startNanos, MIN_LIFETIME_MICROS, MAX_LIFETIME_MICROS);
    return new CompiledStatement(
        context.getCatalog(),
        context.getPlanEnvironment(),
        resolver.getRoleOid(),
        new StatementDescription(
            binder.getParameterTypes(takesParameters ? statement.getParameterCount() : 0),
            plan.getColumns()),
        binder.dependsOnTableSizes()
            ? context.getStatementTimestamp() + lifetimeMicros
            : Long.MAX_VALUE,
        resolver.getReadIds(),
        Set.copyOf(resolver.getUsedTableOids()),
        directEffects.union(indirectEffects),
        engine
            .getClassifier()
            .findRowEffects(statement.getSyntaxTree(), directEffects, indirectEffects),
        binder.hasScans() && !(plan instanceof ExplainPlan || plan instanceof DdlPlan),
        !binder.bindsParametersAsLiterals() || usesIndexExpressions(resolver),
        binder.findContextualLiterals(statement.getSyntaxTree()).stream()
            .filter(literal -> literal.dependsOnSession(context))
            .toList(),
        plan instanceof DataPlan
            ? binder.getEnumLiterals().findLabelOids(statement.getSyntaxTree())
            : Map.of(),
        binder.getLiteralChecks(),
        new LengthPredictor(),
        plan,
        binder.getLiteralChecks().isEmpty()
            ? findInlineExpression(plan, directEffects.union(indirectEffects))
            : null,
        // The plan also retains the session's temporary definitions.
        HeapMonitor.getAllocatedBytes()
            - startBytes
            + context.getSession().getSessionSettings().temporaryObjects().getSizeBytes(),
        new AtomicLong(),
        recorder.getLookups());
  }

  /**
   * Returns a plan for the running execution alone, given the types that {@link #compile} found.
   */
  StatementPlan compileCustom(List<DataType> parameterTypes) {
    NameResolver resolver = createResolver();
    Binder binder = createBinder(resolver, parameterTypes);
    binder.enableCustomPlans();
    StatementPlan plan = plan(statement.getSyntaxTree(), resolver, binder, store);
    engine.refuseInputWrite(statement, context, hadEffects);
    return tryDiscardAnnotations(resolver) ? compileCustom(parameterTypes) : plan;
  }

  /** Returns true if the tables that {@code resolver} has found differ from the annotated ones. */
  private boolean tryDiscardAnnotations(NameResolver resolver) {
    if (!usesAnnotations) {
      return false;
    }
    usesAnnotations =
        EnumLiterals.hasAnnotations(
            statement.getText(),
            TableDigests.computeDigest(context.getCatalog(), resolver.getUsedTableOids()));
    return !usesAnnotations;
  }

  private Binder createBinder(NameResolver resolver, List<DataType> parameterTypes) {
    context.setVariables(statement.getVariables());
    Binder binder = DmlPlanner.createBinder(context, resolver, parameterTypes);
    binder.enableVariables();
    binder.deferLiteralChecks();
    if (usesAnnotations) {
      binder
          .getEnumLiterals()
          .readAnnotations(statement.getText(), statement.getOffset(), statement.getSyntaxTree());
    }
    return binder;
  }

  /** A slot in the output is the result of an aggregate, a window or a set-returning function. */
  private @Nullable InlineExpression findInlineExpression(StatementPlan plan, PlanEffects effects) {
    if (!statement.isSingleExpression() || !effects.onlyComputesValues()) {
      return null;
    }
    QueryPlan query = ((DataPlan) plan).getQueryPlan();
    return query.outputs().size() == 1 && Scalars.getSlots(query.outputs()).isEmpty()
        ? new InlineExpression(
            query.outputs().getFirst(), query.columns().getFirst().type(), query.frameSize())
        : null;
  }

  private NameResolver createResolver() {
    if (context.getSecurity().isReplicatedStatement()) {
      return context.getSecurity().createCallerResolver();
    }
    Settings.Environment environment = context.getPlanEnvironment();
    Role boundRole =
        environment.boundRoleOid() == 0
            ? null
            : context.getCatalog().find(Role.class, environment.boundRoleOid());
    NameResolver resolver =
        boundRole == null
            ? context.createResolver()
            : new NameResolver(context.getCatalog(), boundRole, environment.searchPath());
    VariableResolver variables = statement.getVariables();
    return variables == null ? resolver : variables.adaptResolver(resolver);
  }

  private boolean usesIndexExpressions(NameResolver resolver) {
    return resolver.getUsedTableOids().stream()
        .flatMap(oid -> context.getCatalog().get(Table.class, oid).indexes().stream())
        .anyMatch(index -> !index.getExpressions().isEmpty());
  }

  private StatementPlan plan(
      Statement tree, NameResolver resolver, Binder binder, CatalogStore catalogs) {
    return switch (tree) {
      case DataStatement data -> new DataPlan(binder, data);
      case DdlStatement.CreateTableAs create when statement.getParameterCount() > 0 -> {
        binder.planStatement(create.query());
        yield new DdlPlan(
            catalogs, create, binder.getParameterTypes(statement.getParameterCount()));
      }
      case DdlStatement ddl -> new DdlPlan(catalogs, ddl, List.of());
      case UtilityStatement.Do block -> DoPlan.create(block.body(), context);
      case UtilityStatement.Call call -> new CallPlan(binder, call, context);
      case UtilityStatement.Explain explain -> planExplain(explain, binder);
      case UtilityStatement.Analyze analyze ->
          (execution, _) -> Maintenance.analyze(execution, catalogs, analyze.tables());
      case UtilityStatement.Listen(String channel) ->
          (execution, _) -> Notifications.listen(execution, channel);
      case UtilityStatement.Notify(String channel, String payload) ->
          (execution, _) -> Notifications.sendNotification(execution, channel, payload);
      case UtilityStatement.Vacuum vacuum ->
          (execution, _) -> Maintenance.vacuum(execution, catalogs, vacuum);
      case UtilityStatement.LockTables lock ->
          (execution, _) -> Maintenance.lockTables(execution, lock);
      case UtilityStatement.SetConstraints set ->
          (execution, _) -> {
            DeferredChecks.setConstraints(execution, set);
            return CommandResult.of("SET CONSTRAINTS");
          };
      case UtilityStatement.CopyFrom copy -> new CopyFromPlan(context, resolver, catalogs, copy);
      case UtilityStatement.CopyTableTo copy ->
          new CopyToPlan(
              binder,
              CopyToPlan.toQuery(resolver, copy),
              resolver.resolvePlainTable(copy.table()).oid(),
              copy.options());
      case UtilityStatement.CopyQueryTo copy ->
          new CopyToPlan(binder, copy.query(), 0, copy.options());
      case SessionStatement.Show _ -> new SuperuserPlan();
      case SessionStatement.SetVariable set -> SettingCommands.planRestrictedChange(set);
      case SessionStatement.Reset reset -> SettingCommands.planRestrictedChange(reset);
      default ->
          throw new IllegalArgumentException(
              "the engine does not plan a statement of kind " + statement.getKind());
    };
  }

  private StatementPlan planExplain(UtilityStatement.Explain explain, Binder binder) {
    if (!(explain.statement() instanceof DataStatement data)) {
      throw SqlException.unsupported(
          "EXPLAIN of a statement other than SELECT, INSERT, UPDATE, DELETE or MERGE");
    }
    binder.planStatement(data);
    return new ExplainPlan(
        data, binder.getParameterTypes(statement.getParameterCount()), explain.options());
  }

  private DataType resolveDeclaredType(int oid) {
    DataType type = oid == 0 ? Types.UNKNOWN : context.getCatalog().findType(oid);
    if (type == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "type with OID " + Integer.toUnsignedString(oid) + " does not exist");
    }
    return type;
  }
}
