package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.Subquery;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds the clauses of one SELECT and stacks their logical nodes in evaluation order: FROM, WHERE,
 * grouping, HAVING, windows, DISTINCT, ORDER BY, locking and LIMIT. Set-returning functions run
 * where PostgreSQL runs them, which decides the rows that GROUP BY and DISTINCT ON see.
 */
final class SelectBinder {
  private static final int MAX_OUTPUT_COLUMNS = 1664;

  private final Query query;
  private final Scope scope;
  private final Coercions coercions;
  private final PlanBuilder plan;
  private List<BoundColumn> outputs = List.of();

  /** The values of the outputs that {@link #bindGroupKey} has replaced by copies. */
  private final Map<Slot, Scalar> keyCopies = new LinkedHashMap<>();

  /** The first copy of each constant key. */
  private final Map<Scalar, Scalar> constantKeys = new HashMap<>();

  /** For each volatile value that is a key, the index of the output that it was bound from. */
  private final Map<Scalar, Integer> volatileKeyOutputs = new HashMap<>();

  private List<OrderKey> order = new ArrayList<>();
  private List<Scalar> distinctKeys = new ArrayList<>();

  /** The rows of FROM and WHERE, or null with aggregates, windows or set-returning calls. */
  private @Nullable LogicalNode existenceRows;

  private @Nullable Scalar limit;

  private SelectBinder(Query query, Scope scope, LogicalNode input) {
    this.query = query;
    this.scope = scope;
    this.coercions = scope.statement.coercions;
    this.plan = new PlanBuilder(scope, input);
  }

  static BoundQuery bindSelect(Query query, Query.Select select, Scope outer) {
    return bindFrom(query, select, outer).bindClauses(select);
  }

  /** As in PostgreSQL, EXISTS omits the clauses that cannot change its result, such as LIMIT 1. */
  static Subquery bindExists(Query query, Query.Select select, Scope outer) {
    outer.statement.context.chargeWork(1);
    SelectBinder binder = bindFrom(query, select, outer);
    BoundQuery bound = QueryBinder.resolveUnknownColumns(binder.bindClauses(select), outer);
    if (binder.existenceRows == null || !binder.keepsFirstRow()) {
      return Subquery.createExists(projectOutputs(bound, outer), false);
    }
    return Subquery.createExists(
        binder.scope.level.addRunCounter(binder.existenceRows), select.where() != null);
  }

  /** Is {@link #bindExists} for the body of a query with WITH, which is never a join. */
  static BoundQuery bindExistsUnderWith(Query query, Query.Select select, Scope outer) {
    SelectBinder binder = bindFrom(query, select, outer);
    BoundQuery bound = QueryBinder.resolveUnknownColumns(binder.bindClauses(select), outer);
    return binder.existenceRows != null && binder.keepsFirstRow()
        ? bound
        : new BoundQuery(projectOutputs(bound, outer), bound.columns(), bound.lockable());
  }

  /** The outputs that EXISTS keeps make their volatile calls, and can correlate it. */
  private static LogicalNode projectOutputs(BoundQuery query, Scope scope) {
    if (!query.hasSideEffects() || !usesPostgresqlCallCounts(scope)) {
      return query.node();
    }
    List<Scalar> values = query.getValues();
    return LogicalNode.createProject(
        query.node(), values.stream().map(scope.statement.slots::allocateFor).toList(), values);
  }

  private static SelectBinder bindFrom(Query query, Query.Select select, Scope outer) {
    Scope emptyScope = outer.createChild();
    FromBinder.Result from = new FromBinder(emptyScope, query).bindItems(select.from());
    return new SelectBinder(query, emptyScope.withSources(from.sources()), from.node());
  }

  /** Applies ORDER BY and LIMIT to the result of VALUES or of a set operation. */
  static BoundQuery applyClauses(Query query, BoundQuery input, Scope outer) {
    // PostgreSQL prints sort keys with this name.
    boolean isValues = query.body() instanceof Query.Values;
    Source source = Source.of(isValues ? "*VALUES*" : null, input.columns(), input.lockable());
    SelectBinder binder =
        new SelectBinder(query, outer.createChild().withSources(List.of(source)), input.node());
    binder.outputs = input.columns();
    binder.bindOrderBy();
    if (!input.getValues().containsAll(OrderKey.getValues(binder.order))
        && (query.body() instanceof Query.SetOperation || !binder.scope.level.isPlain())) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
          .with(SqlException.Field.DETAIL, "Only result column names can be used.");
    }
    binder.materializeOrder();
    binder.plan.addSort(binder.order);
    // Version 3 ignores the clause without OF, so its views can have it.
    boolean locksValues =
        isValues
            && query.locking().stream()
                .anyMatch(clause ->
                    !clause.tables().isEmpty() || !outer.statement.context.usesVersion3Results());
    return binder.finishQuery(locksValues ? Lockable.VALUES : input.lockable());
  }

  static List<BoundColumn> bindItems(List<SelectItem> items, Scope scope) {
    ExpressionBinder expressions = new ExpressionBinder(scope);
    List<BoundColumn> columns = new ArrayList<>();
    for (int index = 0; index < items.size(); index++) {
      SelectItem item = items.get(index);
      List<BoundColumn> bound =
          expressions.bindColumns(item.expression(), index == items.size() - 1);
      if (item.alias() != null && !(item.expression() instanceof Expr.Star) && bound.size() == 1) {
        columns.add(bound.getFirst().withName(item.alias()));
      } else {
        columns.addAll(bound);
      }
      if (columns.size() > MAX_OUTPUT_COLUMNS) {
        throw new SqlException(
            SqlState.TOO_MANY_COLUMNS,
            "target lists can have at most " + MAX_OUTPUT_COLUMNS + " entries");
      }
    }
    return columns;
  }

  private BoundQuery bindClauses(Query.Select select) {
    WindowBinder.defineWindows(select.windows(), scope.level);
    outputs = bindItems(select.items(), scope.withClause(Clause.SELECT));
    if (select.distinct() && select.distinctOn().isEmpty()) {
      for (int index = 0; index < outputs.size(); index++) {
        useOutputAsKey(index);
      }
    }
    plan.addFilter(bindCondition(select.where(), Clause.WHERE));
    Scalar having = bindCondition(select.having(), Clause.HAVING);
    GroupingSets groupKeys = bindGroupBy(select.groupBy());
    bindOrderBy();
    for (Expr key : select.distinctOn()) {
      distinctKeys.add(bindKey(key, Clause.ORDER_BY, "DISTINCT ON"));
    }
    if (scope.level.isPlain()
        && select.having() == null
        && select.groupBy().stream().noneMatch(Expr.GroupingSet.class::isInstance)) {
      existenceRows = plan.getNode();
    }
    boolean expandsAfterSort = expandsSetsAfterSort(select, groupKeys);
    boolean hasSetCalls = !scope.level.setCalls.isEmpty();
    Lockable lockable = Lockable.combine(scope.sources);
    UnaryOperator<Scalar> toGrouped = UnaryOperator.identity();
    if (!select.groupBy().isEmpty() || select.having() != null || scope.level.hasAggregates()) {
      toGrouped = addGrouping(groupKeys, having);
      lockable = Lockable.forbid("GROUP BY clause or aggregate functions");
    }
    if (!scope.level.windows.isEmpty()) {
      Map<Scalar, Slot> volatileKeys = plan.addWindows(toGrouped);
      mapExpressions(value -> Scalars.substitute(value, volatileKeys));
      lockable = Lockable.forbid("window functions");
    }
    if (!expandsAfterSort) {
      addSetCalls(toGrouped, listValuesBeforeSort(select));
    }
    if (hasSetCalls) {
      lockable = Lockable.forbid("set-returning functions in the target list");
    }
    if (select.distinct()) {
      lockable = Lockable.forbid("DISTINCT clause");
    }
    if (!distinctKeys.isEmpty()) {
      addDistinctOn();
    } else {
      if (select.distinct()) {
        addDistinct();
      }
      materializeOrder();
      plan.addSort(order);
    }
    if (expandsAfterSort) {
      addSetCalls(toGrouped, BoundColumn.getValues(outputs));
    }
    return finishQuery(lockable);
  }

  /** Adds the pending set-returning calls, which PostgreSQL evaluates with {@code values}. */
  private void addSetCalls(UnaryOperator<Scalar> toGrouped, List<Scalar> values) {
    if (!scope.level.setCalls.isEmpty()) {
      plan.addSetCalls(toGrouped);
      if (usesPostgresqlCallCounts(scope)) {
        plan.repeatVolatileValuesAtSetEnd(values);
      }
    }
  }

  /** A replay on a node of an earlier release must draw the same sequence values. */
  static boolean usesPostgresqlCallCounts(Scope scope) {
    return scope.statement.context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5);
  }

  /** A volatile output follows the sort unless it is a key. */
  private List<Scalar> listValuesBeforeSort(Query.Select select) {
    List<Scalar> values = BoundColumn.getValues(outputs);
    Set<Scalar> keys = new LinkedHashSet<>(OrderKey.getValues(order));
    keys.addAll(distinctKeys);
    if (!order.isEmpty() && !(select.distinct() && distinctKeys.isEmpty())) {
      values.removeIf(value -> Scalars.isVolatile(value) && !keys.contains(value));
    }
    values.forEach(keys::remove);
    values.addAll(keys);
    return values;
  }

  /** Set-returning calls follow ORDER BY and DISTINCT ON, unless a key of any clause has one. */
  private boolean expandsSetsAfterSort(Query.Select select, GroupingSets groupKeys) {
    if (order.isEmpty() || (select.distinct() && distinctKeys.isEmpty())) {
      return false;
    }
    List<Scalar> keys = new ArrayList<>(OrderKey.getValues(order));
    keys.addAll(distinctKeys);
    keys.addAll(Scalars.mapAll(groupKeys.getKeys(), this::getOriginal));

    return !QueryLevel.readsAny(keys, scope.level.setCalls.values());
  }

  private Scalar bindCondition(@Nullable Expr expr, Clause clause) {
    return expr == null
        ? Constant.TRUE
        : new ExpressionBinder(scope, clause).bindCondition(expr, clause.toString());
  }

  private void bindOrderBy() {
    for (SortKey key : query.orderBy()) {
      Scalar value = bindKey(key.expression(), Clause.ORDER_BY, "ORDER BY");
      order.add(new OrderKey(value, key.descending(), key.nullsFirst()));
    }
  }

  private GroupingSets bindGroupBy(List<Expr> groupBy) {
    Map<Scalar, Integer> outputIndexes = new HashMap<>();
    boolean hasSets = groupBy.stream().anyMatch(Expr.GroupingSet.class::isInstance);
    GroupingSets sets =
        new GroupingSets(
            groupBy,
            key ->
                hasSets
                    ? bindGroupKey(key, outputIndexes)
                    : bindKey(key, Clause.GROUP_BY, "GROUP BY"));
    List<Scalar> keys = Scalars.mapAll(sets.getKeys(), this::getOriginal);
    if (scope.level.readsAggregate(keys)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (QueryLevel.readsAny(keys, scope.level.windows.values())) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
    }
    return sets;
  }

  /**
   * Binds a key of grouping sets. Two outputs with equal values are two keys, each of which is null
   * in the sets that lack it, so the second one becomes a copy. So does a constant expression,
   * which must not make the equal constants of other expressions null.
   *
   * @param outputIndexes for each key so far, the index of its output, or -1
   */
  private Scalar bindGroupKey(Expr expr, Map<Scalar, Integer> outputIndexes) {
    Scalar key = bindKey(expr, Clause.GROUP_BY, "GROUP BY");
    int index = findOutput(expr, Clause.GROUP_BY, "GROUP BY");
    index = index >= 0 ? index : BoundColumn.getValues(outputs).indexOf(key);
    outputIndexes.putIfAbsent(key, index);
    boolean isConstant = Scalars.isImmutable(key) && Scalars.getSlots(key).isEmpty();
    if (Objects.equals(outputIndexes.get(key), index) && !isConstant) {
      return key;
    }
    if (index < 0 && constantKeys.containsKey(key)) {
      return constantKeys.get(key);
    }
    Slot copy = scope.statement.slots.allocate(key.type(), key.toString());
    keyCopies.put(copy, key);
    if (isConstant) {
      constantKeys.putIfAbsent(key, copy);
    }
    if (index >= 0) {
      setOutput(index, copy);
    }
    return copy;
  }

  private Scalar getOriginal(Scalar value) {
    return keyCopies.getOrDefault(value, value);
  }

  private void setOutput(int index, Scalar value) {
    outputs = new ArrayList<>(outputs);
    outputs.set(index, outputs.get(index).withValue(value));
  }

  /** Binds a key that may be the name or the ordinal of an output column. */
  private Scalar bindKey(Expr expr, Clause clause, String construct) {
    try {
      String operatorKind = construct.equals("ORDER BY") ? "ordering" : "equality";
      int outputIndex = findOutput(expr, clause, construct);
      if (outputIndex < 0) {
        Scalar key =
            coercions.resolveKey(new ExpressionBinder(scope, clause).bind(expr), operatorKind);
        // An expression denotes the first output that equals it.
        int index = Scalars.mapAll(BoundColumn.getValues(outputs), this::getOriginal).indexOf(key);
        return index < 0 ? key : useOutputAsKey(index);
      }
      Scalar key = coercions.resolveKey(outputs.get(outputIndex).value(), operatorKind);
      setOutput(outputIndex, key);
      return useOutputAsKey(outputIndex);
    } catch (SqlException e) {
      throw expr.position().attachTo(e);
    }
  }

  /**
   * Returns the value of an output that is a key. As in PostgreSQL, each volatile key is evaluated
   * by itself, and an output that is no key shares the value of an equal key.
   */
  private Scalar useOutputAsKey(int index) {
    Scalar value = outputs.get(index).value();
    if (Scalars.isVolatile(value)
        && volatileKeyOutputs.computeIfAbsent(value, _ -> index) != index) {
      setOutput(index, Constructs.createOccurrence(value, index));
    }
    return outputs.get(index).value();
  }

  /** Returns {@code keys}, preceded by the volatile outputs among them in their written order. */
  private List<Scalar> toEvaluationOrder(List<Scalar> keys) {
    List<Scalar> ordered = BoundColumn.getValues(outputs);
    ordered.removeIf(value -> !Scalars.isVolatile(value) || !keys.contains(value));
    ordered.addAll(keys);
    return ordered;
  }

  private int findOutput(Expr expr, Clause clause, String construct) {
    if (expr instanceof Expr.Literal literal) {
      if (!(new ExpressionBinder(scope).bind(literal)
              instanceof Constant(DataType type, Long ordinal))
          || !type.is(Types.INT4)) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + construct);
      }
      if (ordinal < 1 || ordinal > outputs.size()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            construct + " position " + ordinal + " is not in select list");
      }
      return (int) (ordinal - 1);
    }
    if (!(expr instanceof Expr.ColumnRef reference) || reference.names().size() > 1) {
      return -1;
    }
    String name = reference.getColumnName();
    if (clause == Clause.GROUP_BY && scope.findLocalColumn(name) != null) {
      return -1;
    }
    int found = -1;
    for (int i = outputs.size() - 1; i >= 0; i--) {
      if (outputs.get(i).name().equals(name)) {
        if (found >= 0
            && !Constructs.unwrapOccurrence(getOriginal(outputs.get(found).value()))
                .equals(Constructs.unwrapOccurrence(getOriginal(outputs.get(i).value())))) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN, construct + " \"" + name + "\" is ambiguous");
        }
        found = i;
      }
    }
    return found;
  }

  /** Returns the mapping of an expression over the input rows to one over the groups. */
  private UnaryOperator<Scalar> addGrouping(GroupingSets groupKeys, Scalar having) {
    List<Scalar> consumers = BoundColumn.getValues(outputs);
    consumers.add(having);
    consumers.addAll(OrderKey.getValues(order));
    consumers.addAll(distinctKeys);
    List<Scalar> directArguments = scope.level.directArguments;
    consumers.addAll(directArguments);
    // The aggregate reads them from its input rows, where the keys outside a set are not null.
    if (groupKeys.hasSeveralSets()
        && Scalars.getSlots(directArguments).intersects(Scalars.getSlots(groupKeys.getKeys()))) {
      throw SqlException.unsupported(
          "a key of grouping sets in a direct argument of an ordered-set aggregate");
    }
    UnaryOperator<Scalar> toGrouped =
        plan.addAggregate(
            groupKeys, toEvaluationOrder(groupKeys.getKeys()), keyCopies, constantKeys, consumers);
    var _ = Scalars.mapAll(directArguments, toGrouped); // Rejects ungrouped columns.
    plan.addFilter(toGrouped.apply(having));
    mapExpressions(toGrouped);
    return toGrouped;
  }

  private void addDistinct() {
    List<Scalar> values =
        Scalars.mapAll(
            BoundColumn.getValues(outputs), value -> coercions.resolveKey(value, "equality"));
    if (!values.containsAll(OrderKey.getValues(order))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    outputs = BoundColumn.withValues(outputs, values);
    plan.addDistinct(materialize(values));
  }

  private void addDistinctOn() {
    Set<Scalar> allKeys = new HashSet<>(distinctKeys);
    Set<Scalar> unsortedKeys = new LinkedHashSet<>(distinctKeys);
    for (OrderKey key : order) {
      unsortedKeys.remove(key.value());
      if (!unsortedKeys.isEmpty() && !allKeys.contains(key.value())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
    int explicitKeyCount = order.size();
    order.addAll(OrderKey.createAscending(List.copyOf(unsortedKeys)));
    materializeOrder();
    if (explicitKeyCount == 0 && usesPostgresqlCallCounts(scope)) {
      evaluateVolatileOutputs();
    }
    plan.addSort(order);
    plan.addUnique(distinctKeys);
    order = order.subList(0, explicitKeyCount);
  }

  private void materializeOrder() {
    materialize(OrderKey.getValues(order));
  }

  /** Computes {@code values} into slots, which replace them in the later clauses. */
  private List<Slot> materialize(List<Scalar> values) {
    Map<Scalar, Slot> slots = plan.addProject(toEvaluationOrder(values));
    mapExpressions(value -> slots.containsKey(value) ? slots.get(value) : value);
    return List.copyOf(slots.values());
  }

  private void mapExpressions(UnaryOperator<Scalar> mapper) {
    outputs =
        BoundColumn.withValues(outputs, Scalars.mapAll(BoundColumn.getValues(outputs), mapper));
    order = OrderKey.mapValues(order, mapper);
    distinctKeys = Scalars.mapAll(distinctKeys, mapper);
  }

  private BoundQuery finishQuery(Lockable lockable) {
    List<Query.Locking> locking = new ArrayList<>(query.locking());
    List<Query.Locking> inherited =
        lockable.restriction() == null && !isFlattened()
            ? scope.statement.inheritedLocking.getOrDefault(query, List.of())
            : List.of();
    locking.addAll(inherited);
    if (!locking.isEmpty()) {
      if (query.body() instanceof Query.Select select && Binder.maySetLockTimeout(select.items())) {
        evaluateMutableOutputs();
      }
      plan.addLocks(LockingBinder.bindLocks(locking, lockable, scope));
      if (!inherited.isEmpty()) {
        scope.statement.tablesLockedByInheritance.addAll(lockable.tables());
      }
    }
    if (query.withTies() && order.isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
    }
    if (query.offset() != null) {
      evaluateVolatileOutputs();
    }
    limit = bindRowCount(query.limit(), Clause.LIMIT);
    plan.addLimit(
        limit, bindRowCount(query.offset(), Clause.OFFSET), query.withTies() ? order : List.of());
    return new BoundQuery(scope.level.addRunCounter(plan.getNode()), outputs, lockable);
  }

  /**
   * Returns whether PostgreSQL merges this derived table into its enclosing query. Otherwise, that
   * query's locking clause applies here, so LIMIT and outer conditions see the newest versions.
   */
  private boolean isFlattened() {
    return query.with() == null
        && !scope.statement.barrierQueries.contains(query)
        && query.orderBy().isEmpty()
        && query.limit() == null
        && query.offset() == null
        && query.locking().isEmpty()
        && outputs.stream().noneMatch(output -> Scalars.isVolatile(output.value()));
  }

  /** Evaluates the outputs that can read or change a setting, each once and in their order. */
  private void evaluateMutableOutputs() {
    List<Scalar> values = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      Scalar value = outputs.get(index).value();
      if (!Scalars.isImmutable(value) && !(value instanceof Parameter)) {
        values.add(Constructs.wrapOccurrence(value, index));
        setOutput(index, values.getLast());
      }
    }
    Map<Scalar, Slot> slots = plan.addProject(values);
    mapExpressions(value -> slots.containsKey(value) ? slots.get(value) : value);
  }

  private boolean keepsFirstRow() {
    if (query.offset() != null || !query.locking().isEmpty()) {
      return false;
    }
    return limit == null
        || (query.limit() instanceof Expr.Literal
            && Simplifier.simplify(limit) instanceof Constant constant
            && !(constant.value() instanceof Long count && count <= 0));
  }

  /** The rows that OFFSET or DISTINCT ON skips have their side effects too. */
  private void evaluateVolatileOutputs() {
    List<Scalar> values = BoundColumn.getValues(outputs);
    for (int index = 0; index < values.size(); index++) {
      values.set(index, Constructs.createOccurrence(values.get(index), index));
    }
    outputs = BoundColumn.withValues(outputs, values);
    materialize(values.stream().filter(Scalars::isVolatile).toList());
  }

  private @Nullable Scalar bindRowCount(@Nullable Expr expr, Clause clause) {
    if (expr == null) {
      return null;
    }
    Scalar count = new ExpressionBinder(scope, clause).bindOperand(expr, Types.INT8, clause.name());
    BitSet slots = Scalars.getSlots(count);
    if (!slots.isEmpty() && slots.intersects(plan.getNode().getProducedSlots())) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clause + " must not contain variables");
    }
    return count;
  }
}
