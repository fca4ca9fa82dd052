package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RunModifications;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Relabel;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.expression.VolatileValue;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.CustomPlanOptions;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.PlanPrinter;
import dev.quorate.sql.planner.Planner;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.planner.QueryTraits;
import dev.quorate.sql.planner.RowLock;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.LockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds and plans one statement, or the expressions of one table. The plans and expressions that it
 * returns are executable, immutable and independent of the session, except through the role and the
 * search path of {@code resolver}.
 */
public final class Binder {
  /** The columns of RETURNING, and their values. */
  public record Outputs(List<ResultColumn> columns, List<Scalar> values) {}

  /**
   * The rows that an UPDATE or DELETE applies to, and the scope of its SET and RETURNING.
   *
   * @param earlyValues what each row computes before its lock
   */
  public record Target(
      Scope scope,
      WriteTarget relation,
      @Nullable LogicalNode otherRows,
      Scalar condition,
      SequencedMap<Slot, Scalar> earlyValues) {
    public BoundTable table() {
      return relation.getTable();
    }

    /**
     * Returns whether a view, a policy or the condition may exclude a partition, whose key reads
     * {@code keyColumns}.
     */
    public boolean mayPrunePartitions(PolicyStatement.Command command, BitSet keyColumns) {
      return !(relation.bindRows(command) instanceof LogicalNode.TableScan)
          || Arrays.stream(table().getColumnPositions(List.of(condition))).anyMatch(keyColumns::get)
          || Junction.getConjuncts(condition).stream()
              .anyMatch(part -> !part.equals(Constant.TRUE) && Scalars.getSlots(part).isEmpty());
    }

    private LogicalNode bindRows(PolicyStatement.Command command) {
      LogicalNode rows = relation.bindRows(command);
      rows = otherRows == null ? rows : LogicalNode.createCrossJoin(rows, otherRows);
      rows = condition.equals(Constant.TRUE) ? rows : new LogicalNode.Filter(rows, condition);
      return LogicalNode.createProject(
          rows, List.copyOf(earlyValues.keySet()), List.copyOf(earlyValues.values()));
    }
  }

  /** The join of a MERGE, and the scopes of its MATCHED and NOT MATCHED clauses. */
  public record MergeInput(
      LogicalNode sourceRows, Scalar condition, Scope matchedScope, Scope sourceScope) {}

  private final StatementState statement;
  private final Planner planner;

  /** A parameter whose entry in {@code declaredParameterTypes} is absent or unknown is inferred. */
  public Binder(
      ExecutionContext context,
      NameResolver resolver,
      List<DataType> declaredParameterTypes,
      ModificationPlanner modificationPlanner) {
    statement =
        new StatementState(this, context, resolver, declaredParameterTypes, modificationPlanner);
    planner = new Planner(statement.slots, context, statement.functions, this::bindIndexExpression);
  }

  /** Returns a binder of stored queries that checks no privilege and applies no policy. */
  static Binder createForDefinitions(ExecutionContext context) {
    ExecutionContext stored = context.forStoredExpressions();
    Binder binder =
        new Binder(
            stored,
            stored.createResolver(),
            List.of(),
            (_, _, _) -> {
              throw new IllegalStateException("a stored query modifies rows");
            });
    binder.statement.definesView = true;
    return binder;
  }

  /** Plans a query, or a modification together with its WITH clause. */
  public QueryPlan planStatement(DataStatement dataStatement) {
    Scope scope = createScope();
    statement.topLevelScope = scope;
    scope.level.tree = dataStatement;
    // Keys of grouping sets that differ only in their parameters must not become equal.
    statement.inlinesParameters =
        statement.inlinesParameters
            && Trees.findAll(dataStatement, Expr.GroupingSet.class).isEmpty();
    With with = dataStatement.with();
    if (!(dataStatement instanceof Query)
        || (with != null
            && with.ctes().stream().anyMatch(cte -> !(cte.statement() instanceof Query)))) {
      statement.modifyingStatement = dataStatement;
    }
    QueryPlan plan =
        dataStatement instanceof Query query
            ? planQuery(
                QueryBinder.resolveUnknownColumns(QueryBinder.bindQuery(query, scope), scope))
            : statement.modificationPlanner.planModification(
                this,
                CteBinding.bindWith(dataStatement.with(), scope).createChild(),
                dataStatement);
    Operator root = plan.root();
    if (!statement.modifications.isEmpty()) {
      List<Operator> modifications = new ArrayList<>();
      statement.modifications.forEach(scan -> modifications.add(planner.plan(scan, List.of())));
      root = new RunModifications(modifications, root);
    }
    return new QueryPlan(
        plan.columns(), plan.outputs(), planner.failIfUnreadable(root), getFrameSize());
  }

  /**
   * Plans the source of an INSERT, casting each leading output to its column of {@code targets}.
   */
  public QueryPlan planInsertSource(Query query, Scope scope, List<Column> targets) {
    BoundQuery bound = QueryBinder.bindQuery(query, scope);
    List<Scalar> values = bound.getValues();
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordValueCount(values.size());
    }
    for (int i = 0; i < Math.min(values.size(), targets.size()); i++) {
      values.set(
          i, statement.coercions.coerceAssignment(values.get(i), targets.get(i), "expression"));
    }
    return planQuery(bound.withColumns(BoundColumn.withValues(bound.columns(), values)));
  }

  /** Plans the query of a new view by the rules that will bind its stored text. */
  public QueryPlan planViewDefinition(Query query, boolean usesBaseTypes) {
    statement.definesView = true;
    statement.resolver.setUsesBaseTypes(usesBaseTypes);
    return planStatement(query);
  }

  /**
   * Returns the result of {@code planning}, which plans the stored text of a query. Its literals
   * depend on no setting, but its plan is for the settings of the session.
   */
  public <T> T planStoredText(Supplier<T> planning) {
    return statement.literals.bindStoredText(planning);
  }

  /** Lets the text of the statement, unlike views and stored expressions, name its variables. */
  public void enableVariables() {
    statement.variables = statement.context.getVariables();
  }

  /**
   * Binds writes without the unique indexes that ON CONFLICT infers and the triggers of views, and
   * views without their owners' privileges. A dump has those after the routines. Such a plan must
   * not run.
   */
  public void ignoreWriteMechanisms() {
    statement.ignoresWriteMechanisms = true;
  }

  public boolean ignoresWriteMechanisms() {
    return statement.ignoresWriteMechanisms;
  }

  /** Records that the statement is valid only while {@code key} exists. */
  public void recordRequiredKey(Constraint.Unique key) {
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordKey(key);
    }
  }

  /** Returns the indexes of the parameters that need {@link #inferBaseTypes} in a new binder. */
  public BitSet findSharedDomainParameters(Statement tree) {
    return statement.domainParameters.findSharedIndexes(tree);
  }

  /** Infers base types instead of domains for the parameters at {@code indexes}. */
  public void inferBaseTypes(BitSet indexes) {
    statement.domainParameters.excludedIndexes.or(indexes);
  }

  /** Records the meaning of all that is bound from now on in {@code trace}. */
  public void setTrace(BindingTrace trace) {
    statement.trace = trace;
  }

  /** Resolves a function of a new aggregate. Polymorphic {@code types} stand for integers. */
  public SupportFunction resolveSupportFunction(QualifiedName name, List<DataType> types) {
    Scope scope = createScope();
    return new FunctionBinder(scope, new ExpressionBinder(scope))
        .resolveSupportFunction(name, types);
  }

  /** Returns a scope with no names. */
  public Scope createScope() {
    return Scope.createRoot(statement, statement.resolver);
  }

  /** Allocates the slots of a table. The columns of the first table are at their positions. */
  public BoundTable bindTable(Table table, String referenceName) {
    return new BoundTable(table, referenceName, statement.slots);
  }

  /** Is {@link #bindTable} for a statement that reads or writes the rows. */
  BoundTable bindTableWithPartitions(Table table, String referenceName, boolean isOnly) {
    return new BoundTable(
        table,
        referenceName,
        statement.slots,
        table.isPartitioned() && !isOnly
            ? PartitionTree.of(statement.context.getCatalog(), table)
            : null);
  }

  public Slot allocateSlot(DataType type, String name) {
    return statement.slots.allocate(type, name);
  }

  /** Binds an expression with its own type; one of unknown type becomes text. */
  public Scalar bindValue(Expr expr, Scope scope, Clause clause) {
    Scalar value = new ExpressionBinder(scope, clause).bind(expr);
    return compile(statement.coercions.resolveUnknown(value), clause);
  }

  public Scalar bindCondition(Expr expr, Scope scope, Clause clause) {
    String construct = clause == Clause.CHECK ? "CHECK" : "WHERE";
    return compile(new ExpressionBinder(scope, clause).bindCondition(expr, construct), clause);
  }

  /** Binds a subscript of a jsonb column in a SET list, as an integer or a string. */
  public Scalar bindJsonSubscript(Expr subscript, Scope scope) {
    return compile(
        new SubscriptBinder(scope.statement, new ExpressionBinder(scope, Clause.UPDATE))
            .bindJsonSubscript(subscript),
        Clause.UPDATE);
  }

  /** Binds a value that is stored in {@code target}. */
  public Scalar bindAssignment(Expr expr, Scope scope, Clause clause, Column target) {
    return bindAssignment(AssignedValue.of(expr), scope, clause, target);
  }

  public Scalar bindAssignment(AssignedValue assigned, Scope scope, Clause clause, Column target) {
    Expr expr = assigned.source();
    Scalar value =
        assigned.expansion() != null
            ? assigned.expansion()
            : new ExpressionBinder(scope, clause)
                .bindForCast(expr, target.type(), CastContext.ASSIGNMENT);
    String description = clause == Clause.DEFAULT ? "default expression" : "expression";
    try {
      return compile(statement.coercions.coerceAssignment(value, target, description), clause);
    } catch (SqlException e) {
      throw expr.position().attachTo(e);
    }
  }

  /** Returns one value for each element of {@code row}, or for each of its columns if a star. */
  public List<AssignedValue> expandStars(List<Expr> row, Scope scope, Clause clause) {
    List<AssignedValue> values = new ArrayList<>(row.size());
    for (Expr element : row) {
      if (element.expandsInList()) {
        for (BoundColumn column : new ExpressionBinder(scope, clause).bindColumns(element)) {
          values.add(new AssignedValue(element, column.value()));
        }
      } else {
        values.add(AssignedValue.of(element));
      }
    }
    return values;
  }

  /**
   * Binds {@code SET (targets) = (query)}. For each row, the caller must evaluate the value at
   * {@code firstIndex}, which runs the query, before the others.
   */
  public List<Scalar> bindRowAssignment(
      Query query, Scope scope, List<Column> targets, int firstIndex) {
    SharedValues shared = new SharedValues(scope);
    List<Scalar> values = Subqueries.bindRow(query, scope.withClause(Clause.UPDATE), shared);
    if (values.size() != targets.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
    for (int i = 0; i < values.size(); i++) {
      Scalar value = coerceAssignment(values.get(i), targets.get(i));
      values.set(i, compile(i == firstIndex ? shared.prependTo(value) : value, Clause.UPDATE));
    }
    return values;
  }

  /** Returns {@code value} for an expression that checks the domains of {@code checkedType}. */
  public Scalar markDomainChecks(Scalar value, DataType checkedType) {
    return DomainRoutines.markChecks(value, checkedType, statement);
  }

  public Scalar coerceAssignment(Scalar value, Column target) {
    return statement.coercions.coerceAssignment(value, target, "expression");
  }

  public Outputs bindReturning(List<SelectItem> items, Scope scope) {
    List<BoundColumn> columns = SelectBinder.bindItems(items, scope.withClause(Clause.RETURNING));
    List<Scalar> values =
        Scalars.mapAll(BoundColumn.getValues(columns), statement.coercions::resolveUnknown);
    return new Outputs(
        describeColumns(BoundColumn.withValues(columns, values)),
        Scalars.mapAll(values, value -> compile(value, Clause.RETURNING)));
  }

  /** Binds the FROM or USING list and the condition of a modification of {@code table}. */
  public Target bindTarget(
      Scope outer, WriteTarget table, List<FromItem> from, @Nullable Expr where) {
    Scope scope = table.addToScope(outer);
    LogicalNode otherRows = null;
    if (!from.isEmpty()) {
      FromBinder.Result others = new FromBinder(outer, null).bindItems(from);
      scope = scope.withSources(others.sources());
      otherRows = others.node();
    }
    return new Target(
        scope,
        table,
        otherRows,
        where == null
            ? Constant.TRUE
            : new ExpressionBinder(scope, Clause.WHERE).bindCondition(where, "WHERE"),
        Collections.emptySortedMap());
  }

  /**
   * Plans the rows of {@code target}. For each, the operator locks the row, and sets its key slot,
   * its value slot and the slots that the given expressions read. It skips rows that the statement
   * has already written. The reply depends on the columns that {@code revealedValues} read.
   */
  public Operator planTarget(
      Target target,
      PolicyStatement.Command command,
      LockMode mode,
      List<Scalar> assignedValues,
      List<Scalar> revealedValues) {
    List<Scalar> consumers = new ArrayList<>(assignedValues);
    consumers.addAll(revealedValues);
    RowLock lock =
        new RowLock(target.table(), mode, Query.WaitPolicy.WAIT, Scalars.getSlots(revealedValues));
    return planner.plan(new LogicalNode.Lock(target.bindRows(command), lock), consumers);
  }

  /** Returns whether {@code tree} has a call that a lock of its statement may have to obey. */
  public static boolean maySetLockTimeout(Object tree) {
    return Trees.findAll(tree, Expr.FunctionCall.class).stream()
        .anyMatch(call ->
            call.name().name().equals("set_config")
                && !call.arguments().isEmpty()
                && (!(call.arguments().getFirst() instanceof Expr.Literal name)
                    || name.text().equalsIgnoreCase("lock_timeout")));
  }

  /**
   * Makes the rows of {@code target} compute {@code assignments} before their locks, and again
   * after a change, as PostgreSQL does. It replaces each assignment by the slot of its value.
   */
  public Target evaluateBeforeLock(Target target, SortedMap<Integer, Scalar> assignments) {
    SequencedMap<Slot, Scalar> valuesBySlot = new LinkedHashMap<>();
    assignments.replaceAll((_, value) -> {
      Slot slot = statement.slots.allocateFor(value);
      valuesBySlot.put(slot, new VolatileValue(value));
      return slot;
    });
    return new Target(
        target.scope(), target.relation(), target.otherRows(), target.condition(), valuesBySlot);
  }

  /** Plans the rows of a {@code target} that is a view: all its columns, and no lock. */
  public Operator planViewTarget(Target target, List<Scalar> consumers) {
    List<Scalar> required = new ArrayList<>(consumers);
    required.addAll(target.table().getColumns());
    return planner.plan(target.bindRows(PolicyStatement.Command.SELECT), required);
  }

  /** Binds the {@code source} of a MERGE into {@code target}, and its join condition. */
  public MergeInput bindMergeInput(Scope outer, WriteTarget target, FromItem source, Expr on) {
    FromBinder.Result bound = new FromBinder(outer, null).bindItems(List.of(source));
    Scope scope = target.addToScope(outer).withSources(bound.sources());
    return new MergeInput(
        bound.node(),
        new ExpressionBinder(scope, Clause.JOIN).bindCondition(on, "JOIN/ON"),
        scope,
        outer.withSources(bound.sources()));
  }

  /**
   * Plans a join, an outer one if {@code keepsUnmatched}, that sets the key and value slots of
   * {@code target}, and takes no lock.
   */
  public Operator planMergeInput(
      MergeInput input, WriteTarget target, boolean keepsUnmatched, List<Scalar> consumers) {
    List<Scalar> required = new ArrayList<>(consumers);
    required.addAll(target.getTable().getKeyAndValueSlots());
    required.add(input.condition());
    return planner.plan(
        new LogicalNode.Join(
            keepsUnmatched ? FromItem.JoinType.LEFT : FromItem.JoinType.INNER,
            input.sourceRows(),
            target.bindRows(PolicyStatement.Command.SELECT),
            input.condition()),
        required);
  }

  /** Plans how a MERGE joins the newest version of a target row that has changed. */
  public LockRows.Recheck planMergeRecheck(
      MergeInput input, WriteTarget target, boolean insertsRows, List<Scalar> consumers) {
    return planner.planRecheck(
        target.getTable(),
        target.guardCondition(input.condition()),
        consumers,
        insertsRows ? input.sourceRows().getProducedSlots() : new BitSet());
  }

  /** Returns the types of at least {@code minimumCount} parameters; call it after binding. */
  public List<DataType> getParameterTypes(int minimumCount) {
    return statement.getParameterTypes(minimumCount);
  }

  /** Returns whether quoted literals in place of the inferred parameters would mean the same. */
  public boolean bindsParametersAsLiterals() {
    return statement.bindsParametersAsLiterals();
  }

  public EnumLiterals getEnumLiterals() {
    return statement.literals.enumLiterals;
  }

  /** Makes binding collect the checks for {@link #getLiteralChecks}, instead of running them. */
  public void deferLiteralChecks() {
    statement.literals.deferredChecks = new ArrayList<>(0);
  }

  public List<LiteralCheck> getLiteralChecks() {
    return List.copyOf(Objects.requireNonNull(statement.literals.deferredChecks));
  }

  /** Returns the date, time and OID alias literals of {@code tree}; call it after binding that. */
  public List<TypedLiteral> findContextualLiterals(Object tree) {
    return statement.literals.findContextualLiterals(tree);
  }

  /**
   * Returns the quoted literals of {@code tree} with the type {@code typeOid}; call it after
   * binding that.
   */
  public List<TypedLiteral> findLiterals(Object tree, int typeOid) {
    return statement.literals.findLiterals(tree, type -> type.getOid() == typeOid);
  }

  /**
   * Returns {@code expression} with the implicit casts that {@code binding} by this binder adds.
   */
  public Expr addImplicitCasts(Expr expression, Consumer<Expr> binding) {
    return ImplicitCasts.addToTree(statement, expression, binding);
  }

  /** Returns {@code expression} with its {@link NullIfCasts}; call it after binding only that. */
  public Expr addNullIfCasts(Expr expression) {
    return statement.nullIfCasts.addToTree(expression);
  }

  /** Returns {@code tree} with the stored names of the routines that it calls; bind it first. */
  public <T> T qualifyRoutineCalls(T tree) {
    return statement.calls.qualifyCalls(tree, type -> ImplicitCasts.toTypeName(type, statement));
  }

  /** Returns the user-defined routine that {@code call} was bound to, if any. */
  public @Nullable RoutineDefinition findRoutine(Expr.FunctionCall call) {
    return statement.calls.findRoutine(call);
  }

  /** Returns whether {@code call} was bound as a cast to a user's type. */
  public boolean isCast(Expr.FunctionCall call) {
    return statement.calls.isCast(call);
  }

  /** Binds the default of a routine's parameter of {@code type}. */
  public void checkParameterDefault(Expr expression, DataType type) {
    var _ = RoutineBinder.bindDefault(expression, type, createScope());
  }

  /** Binds the call of a CALL statement. Its value is a record of the outputs, if there are any. */
  public Scalar bindProcedureCall(Expr.FunctionCall call) {
    Scope scope = createScope().withClause(Clause.CALL_ARGUMENT);
    statement.topLevelScope = scope;
    try {
      return Simplifier.simplify(
          new FunctionBinder(scope, new ExpressionBinder(scope)).bindProcedureCall(call));
    } catch (SqlException e) {
      throw call.position().attachTo(e);
    }
  }

  /**
   * Returns the index of the declared parameter of each argument of {@code call}; bind it first.
   */
  public List<Integer> getArgumentPositions(Expr.FunctionCall call) {
    return statement.calls.getArgumentPositions(call);
  }

  /** Returns the length of a frame for all that has been planned so far. */
  public int getFrameSize() {
    return statement.slots.getSlotCount();
  }

  /** Plans for the running execution alone: for its parameter values, and in parallel. */
  public void enableCustomPlans() {
    Settings settings = statement.context.getSession().getSettings();
    statement.inlinesParameters = true;
    planner.enableCustomPlans(
        new CustomPlanOptions(
            settings.getMaxHelperCount(), Integer.parseInt(settings.get("parallel_setup_cost"))));
  }

  public Set<Integer> getUsedTableOids() {
    return statement.resolver.getUsedTableOids();
  }

  /** Returns whether the plans so far can read many rows, so that a custom plan may be better. */
  public boolean hasScans() {
    return planner.hasScans();
  }

  /** Describes the query that {@link #planStatement} has planned. */
  public QueryTraits getQueryTraits() {
    return planner.getQueryTraits();
  }

  /** Returns whether the plans so far were chosen by the sizes of tables. */
  public boolean dependsOnTableSizes() {
    return planner.hasEstimatedSizes();
  }

  public EffectCollector getEffectCollector() {
    return statement.effects;
  }

  /** Returns whether the statement has FOR UPDATE or a weaker form, in a subquery or view too. */
  public boolean locksRows() {
    return statement.locksRows;
  }

  /** Parses the stored expression {@code text}, after reserving the memory of its plan. */
  public Expr parseStoredExpression(String text) {
    statement.planSize.addText(text);
    return Parser.parseExpression(text);
  }

  /** Reserves the memory of a part of the plan that has a value for each of {@code columnCount}. */
  public void reserveColumns(int columnCount) {
    statement.planSize.addColumns(columnCount);
  }

  /**
   * Records a write of the statement that, if {@code removesParents}, can remove referenced keys.
   */
  public void recordWrite(boolean removesParents) {
    statement.removesParents |= removesParents;
  }

  /** Returns the views that the statement's writes name or pass through. */
  public int[] listWrittenViewOids() {
    return statement.writtenViewOids.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Records that the statement updates or deletes the rows that it finds in {@code tableOid}. */
  public void recordChangedTable(int tableOid) {
    statement.changedTableOids.add(tableOid);
  }

  public List<Integer> listChangedTableOids() {
    return List.copyOf(statement.changedTableOids);
  }

  public boolean removesParents() {
    return statement.removesParents;
  }

  /**
   * Returns the positions of the columns that the statement names, by relation OID. A whole row or
   * a system column adds its relation, with no position.
   */
  public Map<Integer, BitSet> getUsedColumns() {
    return statement.usedColumns;
  }

  /** Makes later plans record estimates and measurements. Such a plan must not be shared. */
  public void enableExplain() {
    planner.enableMeasurement();
  }

  /** Returns a printer for the plans so far; with {@code isAnalyzed}, they have been executed. */
  public PlanPrinter createPrinter(boolean isAnalyzed, boolean showsCosts, boolean showsTiming) {
    return new PlanPrinter(planner.getSubplans(), isAnalyzed, showsCosts, showsTiming);
  }

  Scalar compile(Scalar value, Clause clause) {
    Scalar compiled =
        clause.isRowExpression() ? Simplifier.simplify(value) : planner.compile(value);
    return compiled.type().equals(value.type()) ? compiled : new Relabel(value.type(), compiled);
  }

  private QueryPlan planQuery(BoundQuery query) {
    Planner.Result result = planner.planOutputs(query.node(), query.getValues());
    return new QueryPlan(
        describeColumns(query.columns()), result.outputs(), result.root(), getFrameSize());
  }

  private static List<ResultColumn> describeColumns(List<BoundColumn> columns) {
    List<ResultColumn> descriptions = new ArrayList<>(columns.size());
    for (BoundColumn column : columns) {
      descriptions.add(
          new ResultColumn(
              column.name(),
              Collations.deriveType(column.value()),
              column.relationOid(),
              column.position() + 1));
    }
    return descriptions;
  }

  /** Binds an index key or predicate, which names the columns as the catalog does now. */
  private Scalar bindIndexExpression(BoundTable table, String text) {
    Table current = table.getTable();
    List<Slot> columns = table.getColumns();
    Source source = Source.ofRelation(current.name(), current, columns, Lockable.NONE);
    List<BoundColumn> untracked =
        source.columns().stream().map(item -> BoundColumn.of(item.name(), item.value())).toList();
    Scope scope =
        Scope.createRoot(statement, statement.context.forStoredExpressions().createResolver())
            .withSources(List.of(Source.of(current.name(), untracked, Lockable.NONE)));
    return Simplifier.simplify(
        statement.literals.bindStoredText(
            () -> new ExpressionBinder(scope, Clause.INDEX).bind(parseStoredExpression(text))));
  }
}
