package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.ComputedScan;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.SequenceState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  /** A logical plan, and the names that it brings into scope. */
  record Result(LogicalNode node, List<Source> sources) {
    Result(LogicalNode node, Source source) {
      this(node, List.of(source));
    }

    /** Returns the columns of {@code *}: those of the last source, which covers any others. */
    List<BoundColumn> getColumns() {
      return sources.getLast().columns();
    }
  }

  private final Scope scope;
  private final StatementState statement;

  private final @Nullable Query query;
  private @Nullable Set<String> wholeRowNames;

  /** The aliases of the joins around the item that is being bound. */
  private final List<String> joinAliases = new ArrayList<>(0);

  /** {@code scope} is that of {@code query}, with no source yet; a modification has no query. */
  FromBinder(Scope scope, @Nullable Query query) {
    this.query = query;
    this.scope = scope;
    this.statement = scope.statement;
  }

  Result bindItems(List<FromItem> items) {
    LogicalNode node = null;
    Scope lateralScope = scope;
    for (FromItem item : items) {
      Result result = bindItem(item, lateralScope);
      lateralScope = lateralScope.withSources(result.sources());
      node = node == null ? result.node() : LogicalNode.createCrossJoin(node, result.node());
    }
    return new Result(node == null ? LogicalNode.createSingleRow() : node, lateralScope.sources);
  }

  /** {@code lateralScope} also has the items before {@code item}. */
  private Result bindItem(FromItem item, Scope lateralScope) {
    return switch (item) {
      case FromItem.Relation relation -> bindRelation(relation);
      case FromItem.Subquery subquery -> bindSubquery(subquery, lateralScope);
      case FromItem.Functions functions -> bindFunctions(functions, lateralScope);
      case FromItem.Join join -> {
        if (join.alias() == null) {
          yield bindJoin(join, lateralScope);
        }
        joinAliases.add(join.alias().name());
        Result result = bindJoin(join, lateralScope);
        joinAliases.removeLast();
        yield result;
      }
    };
  }

  /** Returns the locking clauses, without OF, that will apply to the item called {@code name}. */
  private List<Query.Locking> listLocking(String name) {
    if (query == null) {
      return List.of();
    }
    List<Query.Locking> clauses =
        new ArrayList<>(statement.inheritedLocking.getOrDefault(query, List.of()));
    for (Query.Locking clause : query.locking()) {
      if (clause.tables().isEmpty()
          || clause.tables().stream()
              .anyMatch(table -> table.name().equals(name) || joinAliases.contains(table.name()))) {
        clauses.add(new Query.Locking(clause.strength(), List.of(), clause.waitPolicy()));
      }
    }
    return clauses;
  }

  private Result bindRelation(FromItem.Relation item) {
    QualifiedName name = item.name();
    CteBinding cte = name.schema() == null ? scope.findCte(name.name()) : null;
    if (cte != null) {
      BoundQuery scan = cte.bindReference(item, scope);
      return new Result(
          scan.node(),
          Source.of(name.name(), scan.columns(), Lockable.NONE).withAlias(item.alias()));
    }
    TriggerData trigger = statement.context.getTrigger();
    if (trigger != null
        && name.schema() == null
        && !scope.resolver.isForStoredText()
        && trigger.transitionTables().containsKey(name.name())) {
      return bindTransitionTable(item, trigger.relation());
    }
    Relation relation = scope.resolver.resolveReadableRelation(name);
    String referenceName = item.getReferenceName();
    boolean checksColumns =
        statement.checksAccess() && !scope.resolver.hasPrivilege(relation, Privilege.SELECT);
    if (checksColumns) {
      scope.resolver.requireColumnPrivilege(relation, Privilege.SELECT, List.of());
    }
    Result result =
        switch (relation) {
          case Table table when isUnpopulated(table) ->
              bindComputed(
                  table,
                  referenceName,
                  _ -> {
                    throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "materialized view \"" + table.name() + "\" has not been populated")
                        .with(
                            SqlException.Field.HINT, "Use the REFRESH MATERIALIZED VIEW command.");
                  });
          case Table table -> {
            BoundTable bound =
                statement.binder.bindTableWithPartitions(table, referenceName, name.isOnly());
            List<PolicyStatement.Command> commands =
                !listLocking(referenceName).isEmpty()
                    ? List.of(PolicyStatement.Command.UPDATE, PolicyStatement.Command.SELECT)
                    : List.of(PolicyStatement.Command.SELECT);
            yield new Result(
                new RowSecurity(statement, scope.resolver, bound).bindScan(commands),
                Source.ofTable(bound, scope.resolver));
          }
          case ViewDefinition view when statement.resolvedNames != null ->
              bindComputed(view, referenceName, _ -> List.of());
          case ViewDefinition view -> bindView(view, referenceName, listLocking(referenceName));
          case VirtualTable table -> bindComputed(table, referenceName, table.rowSource());
          case Sequence sequence -> {
            statement.effects.add(Effect.READS_SEQUENCE);
            yield bindComputed(sequence, referenceName, context -> readSequence(sequence, context));
          }
          default -> throw new IllegalStateException("relation " + name + " has no rows");
        };
    Source source =
        result
            .sources()
            .getFirst()
            .asSeenByView(scope.resolver.findViewReference(name))
            .withAlias(item.alias());
    if (checksColumns) {
      new ColumnReads(relation, scope.resolver).trackSource(source, statement);
    }
    if (statement.resolvedNames != null) {
      statement.resolvedNames.recordRelation(item, source);
    }
    return new Result(result.node(), source);
  }

  private Result bindTransitionTable(FromItem.Relation item, Relation relation) {
    String name = item.name().name();
    statement.effects.add(Effect.READS_RELATIONS);
    Result scan =
        bindRowSource(
            relation,
            name,
            context ->
                Objects.requireNonNull(
                    Objects.requireNonNull(context.getTrigger()).transitionTables().get(name)),
            true);
    List<BoundColumn> columns =
        scan.getColumns().stream()
            .map(column -> BoundColumn.of(column.name(), column.value()))
            .toList();
    return new Result(scan.node(), Source.of(name, columns, Lockable.NONE).withAlias(item.alias()));
  }

  private static List<Object[]> readSequence(Sequence sequence, ExecutionContext context) {
    SequenceState state =
        Objects.requireNonNullElse(
            context.readSequenceState(sequence.storageId()),
            new SequenceState(sequence.firstValue(), false));
    return Collections.singletonList(new Object[] {state.value(), 0L, state.called()});
  }

  private static boolean isUnpopulated(Relation relation) {
    return relation instanceof Table table
        && table.materialization() != null
        && !table.materialization().isPopulated();
  }

  private Result bindComputed(Relation relation, String name, VirtualTable.RowSource rowSource) {
    statement.effects.add(Effect.PREVENTS_REPLAY);
    return bindRowSource(relation, name, rowSource, false);
  }

  /** With {@code isReplayable}, the rows derive only from what the statement reads and writes. */
  private Result bindRowSource(
      Relation relation, String name, VirtualTable.RowSource rowSource, boolean isReplayable) {
    List<Slot> slots = new ArrayList<>();
    for (Column column : relation.columns()) {
      slots.add(statement.slots.allocate(column.type(), name + "." + column.name()));
    }
    ComputedScan scan =
        new ComputedScan(
            relation.name(),
            (context, key, schemaKey, usedColumns) -> {
              if (!isReplayable) {
                context.forbidReplay();
              }
              ExecutionContext scanContext = ExecutionContext.from(context).forSystemTableScan();
              return key != null && rowSource instanceof VirtualTable.NamedRowSource named
                  ? named.getRowsNamed(scanContext, (String) key, (String) schemaKey, usedColumns)
                  : rowSource.getRows(scanContext);
            },
            isUnpopulated(relation),
            new RowLayout(slots),
            rowSource instanceof VirtualTable.NamedRowSource named
                ? new ComputedScan.KeySlots(
                    slots.get(named.getNameColumnIndex()),
                    slots.get(named.getSchemaOidColumnIndex()),
                    named.listsSchemas())
                : null,
            null,
            null,
            new BitSet());
    return new Result(
        new LogicalNode.Planned(scan, slots, false),
        Source.ofRelation(name, relation, slots, Lockable.NONE));
  }

  Result bindView(ViewDefinition view, String name, List<Query.Locking> locking) {
    statement.planSize.addText(view.query());
    Query definition = Parser.parseQuery(view.query());
    Scope viewScope =
        Scope.createRoot(statement, statement.createViewResolver(scope.resolver, view));
    viewScope.level.tree = definition;
    inheritLocking(definition, locking);
    if (view.isSecurityBarrier()) {
      statement.barrierQueries.add(definition);
    }
    BoundQuery query =
        statement.bindStoredQuery(() -> QueryBinder.bindQuery(definition, viewScope));
    List<BoundColumn> columns = new ArrayList<>();
    for (Scalar value : coerceToView(view, query.columns(), statement)) {
      columns.add(BoundColumn.of(name + "." + view.columns().get(columns.size()).name(), value));
    }
    BoundQuery rows =
        QueryBinder.materializeColumns(query.withColumns(columns), scope, hasGroupingSets());

    return new Result(
        protectRows(rows.node(), view, scope.resolver),
        Source.ofRelation(
            name, view, rows.getValues(), rows.lockable().withRelation(view, scope.resolver)));
  }

  /** Returns the {@code outputs} of the query of {@code view} with the types of its columns. */
  static List<Scalar> coerceToView(
      ViewDefinition view, List<BoundColumn> outputs, StatementState statement) {
    List<Scalar> values = new ArrayList<>();
    for (Column column : view.columns()) {
      Scalar value = outputs.get(values.size()).value();
      values.add(
          value.type().is(column.type())
              ? value
              : statement.coercions.coerce(value, column.type(), CastContext.EXPLICIT));
    }
    return values;
  }

  /**
   * Puts the {@code rows} of {@code view} behind a barrier if it hides rows from {@code reader}.
   */
  static LogicalNode protectRows(LogicalNode rows, ViewDefinition view, NameResolver reader) {
    reader.requireCurrentView(view);
    return view.isSecurityBarrier() || !reader.canReadSources(view)
        ? LogicalNode.createBarrier(rows)
        : rows;
  }

  private Result bindSubquery(FromItem.Subquery item, Scope lateralScope) {
    inheritLocking(item.query(), listLocking(item.alias().name()));
    BoundQuery query =
        QueryBinder.materializeColumns(
            QueryBinder.bindQuery(item.query(), item.lateral() ? lateralScope : scope),
            scope,
            hasGroupingSets());
    return new Result(
        query.node(), Source.of(null, query.columns(), query.lockable()).withAlias(item.alias()));
  }

  private void inheritLocking(Query definition, List<Query.Locking> locking) {
    if (!locking.isEmpty()) {
      statement.inheritedLocking.put(definition, locking);
    }
  }

  /** A grouping set can make one of two names for the same column null, and not the other. */
  private boolean hasGroupingSets() {
    return query != null
        && query.body() instanceof Query.Select select
        && select.groupBy().stream().anyMatch(Expr.GroupingSet.class::isInstance);
  }

  private Result bindFunctions(FromItem.Functions item, Scope lateralScope) {
    Scope callScope = lateralScope.withClause(Clause.FROM_FUNCTION);
    BoundQuery records =
        item.calls().getFirst() instanceof Expr.FunctionCall call
                && !scope.resolver.findRoutines(call.name()).isEmpty()
            ? null
            : JsonRecords.tryBindFunction(item, callScope);
    BoundQuery calls = records == null ? bindCalls(item, callScope) : records;
    BoundQuery rows = QueryBinder.materializeColumns(calls, scope);
    DataType rowType =
        calls.node() instanceof LogicalNode.ProjectSet results
                && item.calls().size() == 1
                && results.calls().getFirst().getResultType().isComposite()
            ? results.calls().getFirst().getResultType().getBaseType()
            : null;
    if (rowType != null && !item.withOrdinality()) {
      statement.rowTypesByColumns.put(rows.getValues(), rowType);
    }

    String name = ColumnNames.deriveName(item.calls().getFirst());
    boolean isScalar =
        rows.columns().size() == 1
            && records == null
            && calls.columns().getFirst().value() instanceof Slot;
    Source source =
        new Source(
                name, null, rows.columns(), List.of(), Lockable.NONE, false, isScalar, null, null)
            .withAlias(item.alias());
    if (statement.resolvedNames != null) {
      statement.resolvedNames.recordFunction(
          item, new ResolvedNames.FunctionSource(source, rowType), rows.columns());
    }
    return new Result(rows.node(), source);
  }

  private BoundQuery bindCalls(FromItem.Functions item, Scope callScope) {
    FunctionBinder functions = new FunctionBinder(callScope, new ExpressionBinder(callScope));
    List<SetCall> calls = new ArrayList<>();
    List<Slot> slots = new ArrayList<>();
    List<BoundColumn> columns = new ArrayList<>();
    for (Expr expr : item.calls()) {
      FunctionBinder.FromCall bound = functions.bindFromCall(expr, resolveDefinedColumns(item));
      SetCall call = bound.call();
      FromItem.Alias alias = item.calls().size() == 1 ? item.alias() : null;
      String defaultName = alias == null ? ColumnNames.deriveName(expr) : alias.name();
      String name = bound.resultName().isEmpty() ? defaultName : bound.resultName();
      Slot slot = statement.slots.allocate(call.getResultType(), name);
      calls.add(call);
      slots.add(slot);
      if (slot.type().getFields().isEmpty()) {
        columns.add(BoundColumn.of(name, slot));
      } else {
        columns.addAll(ExpressionBinder.expandFields(slot));
      }
    }
    Slot ordinality = null;
    if (item.withOrdinality()) {
      ordinality = statement.slots.allocate(Types.INT8, "ordinality");
      columns.add(BoundColumn.of("ordinality", ordinality));
    }
    LogicalNode node =
        new LogicalNode.ProjectSet(LogicalNode.createSingleRow(), calls, slots, ordinality, true);
    return new BoundQuery(node, columns, Lockable.NONE);
  }

  private List<DataType.Field> resolveDefinedColumns(FromItem.Functions item) {
    if (!item.columnTypes().isEmpty() && (item.calls().size() > 1 || item.withOrdinality())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list cannot be used with several functions or WITH ORDINALITY");
    }
    List<DataType.Field> fields = new ArrayList<>();
    for (TypeName type : item.columnTypes()) {
      String name = Objects.requireNonNull(item.alias()).columnNames().get(fields.size());
      if (fields.stream().anyMatch(field -> field.name().equals(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column name \"" + name + "\" specified more than once");
      }
      fields.add(new DataType.Field(name, scope.resolver.resolveType(type)));
    }
    return fields;
  }

  private Result bindJoin(FromItem.Join join, Scope lateralScope) {
    Result left = bindItem(join.left(), lateralScope);
    Result right = bindItem(join.right(), lateralScope.withSources(left.sources()));
    boolean isLeftNullable =
        join.type() == FromItem.JoinType.RIGHT || join.type() == FromItem.JoinType.FULL;
    boolean isRightNullable =
        join.type() == FromItem.JoinType.LEFT || join.type() == FromItem.JoinType.FULL;
    if (isLeftNullable && right.node().getFreeSlots().intersects(left.node().getProducedSlots())) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    left = isLeftNullable ? markPresence(left) : left;
    right = isRightNullable ? markPresence(right) : right;
    Scope joinScope =
        scope.withSources(left.sources()).withSources(right.sources()).withClause(Clause.JOIN);
    List<BoundColumn> columns = new ArrayList<>();
    List<Scalar> conditions = mergeColumns(join, left, right, joinScope, columns);
    if (join.on() != null) {
      conditions.add(new ExpressionBinder(joinScope).bindCondition(join.on(), "JOIN/ON"));
    }
    LogicalNode node =
        join.type() == FromItem.JoinType.RIGHT
            ? new LogicalNode.Join(
                FromItem.JoinType.LEFT, right.node(), left.node(), Junction.and(conditions))
            : new LogicalNode.Join(
                join.type(), left.node(), right.node(), Junction.and(conditions));
    List<Source> sources = new ArrayList<>();
    left.sources().forEach(source -> sources.add(source.asJoinMember(isLeftNullable)));
    right.sources().forEach(source -> sources.add(source.asJoinMember(isRightNullable)));
    if (join.alias() != null) {
      // Dropping one of these columns would shift the aliases of the later ones.
      columns.stream().limit(join.alias().columnNames().size()).forEach(scope::recordUse);
      return new Result(
          node, Source.of(null, columns, Lockable.combine(sources)).withAlias(join.alias()));
    }
    sources.removeIf(source -> source.name() == null && source.lockable().equals(Lockable.NONE));
    sources.add(Source.of(null, columns, Lockable.NONE));
    return new Result(node, sources);
  }

  /**
   * A whole-row reference to the nullable side of a join must tell a missing row from a row of
   * nulls. The slot for that is added only if the query may have one, since it constrains the join
   * order. So must the recheck of a locked row, before it computes a lateral side's values again.
   */
  private Result markPresence(Result side) {
    boolean mayBeRecomputed = hasProjection(side.node()) && !side.node().getFreeSlots().isEmpty();
    if (!mayBeRecomputed
        && side.sources().stream().noneMatch(source -> mayBeWholeRow(source.name()))) {
      return side;
    }
    Slot presence = statement.slots.allocate(Types.BOOL, "is_present");
    return new Result(
        LogicalNode.createProject(side.node(), List.of(presence), List.of(Constant.TRUE)),
        side.sources().stream().map(source -> source.withPresence(presence)).toList());
  }

  private static boolean hasProjection(LogicalNode node) {
    return node instanceof LogicalNode.Project
        || node.getInputs().stream().anyMatch(FromBinder::hasProjection);
  }

  private boolean mayBeWholeRow(@Nullable String name) {
    if (query == null) {
      return true;
    }
    if (wholeRowNames == null) {
      wholeRowNames = new HashSet<>();
      for (Expr expr : Trees.findAll(query, Expr.class)) {
        if (expr instanceof Expr.ColumnRef reference && reference.names().size() == 1) {
          wholeRowNames.add(reference.getColumnName());
        } else if (expr instanceof Expr.Star star) {
          wholeRowNames.addAll(star.qualifier());
        }
      }
    }
    return wholeRowNames.contains(name);
  }

  /** Fills {@code columns} with those of the join, and returns the conditions of USING. */
  private List<Scalar> mergeColumns(
      FromItem.Join join, Result left, Result right, Scope joinScope, List<BoundColumn> columns) {
    List<BoundColumn> leftColumns = new ArrayList<>(left.getColumns());
    List<BoundColumn> rightColumns = new ArrayList<>(right.getColumns());
    List<String> names = new ArrayList<>(join.using());
    if (join.natural()) {
      leftColumns.forEach(column -> names.add(column.name()));
      names.retainAll(rightColumns.stream().map(BoundColumn::name).toList());
    }
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordJoinColumns(names);
    }
    if (statement.resolvedNames != null) {
      statement.resolvedNames.recordJoinColumns(join, names);
    }
    OperatorBinder operators = new OperatorBinder(joinScope, new ExpressionBinder(joinScope));
    List<Scalar> conditions = new ArrayList<>();
    for (String name : names) {
      if (columns.stream().anyMatch(column -> column.name().equals(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + name + "\" appears more than once in USING clause");
      }
      BoundColumn leftColumn = removeColumn(leftColumns, name, "left");
      BoundColumn rightColumn = removeColumn(rightColumns, name, "right");
      List<Scalar> values =
          statement.coercions.unify(List.of(leftColumn.value(), rightColumn.value()), "JOIN/USING");
      conditions.add(operators.applyOperator("=", leftColumn.value(), rightColumn.value()));
      columns.add(
          switch (join.type()) {
            case INNER ->
                prefersRightColumn(
                        leftColumn.value().type(), rightColumn.value().type(), values.get(0).type())
                    ? rightColumn
                    : leftColumn.withValue(values.get(0));
            case LEFT -> leftColumn.withValue(values.get(0));
            case RIGHT -> rightColumn.withValue(values.get(1));
            case FULL -> BoundColumn.of(name, new Coalesce(values.get(0).type(), values));
          });
    }
    columns.addAll(leftColumns);
    columns.addAll(rightColumns);
    return conditions;
  }

  /** PostgreSQL's inner join merges to the side that needs no cast. */
  private boolean prefersRightColumn(DataType left, DataType right, DataType common) {
    // Version 3 does so only outside views, and for the types whose equal values can differ.
    if (statement.context.usesVersion3Results()
        && (statement.definesView
            || statement.literals.isInStoredText()
            || !(common.is(Types.NUMERIC)
                || common.is(Types.BPCHAR)
                || common.is(Types.INTERVAL)))) {
      return false;
    }
    return right.is(common) && right.getTypmod() < 0 && !(left.is(common) && left.getTypmod() < 0);
  }

  private BoundColumn removeColumn(List<BoundColumn> columns, String name, String side) {
    List<BoundColumn> matches = columns.stream().filter(item -> item.name().equals(name)).toList();
    if (matches.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          "common column name \"%s\" appears more than once in %s table".formatted(name, side));
    }
    columns.remove(matches.getFirst());
    scope.recordUse(matches.getFirst());
    return matches.getFirst();
  }
}
