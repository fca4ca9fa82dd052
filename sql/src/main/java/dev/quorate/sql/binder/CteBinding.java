package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.Project;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.CommonTable;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One common table expression. It is bound when it is first referenced, so those of WITH RECURSIVE
 * can refer to later ones.
 */
final class CteBinding {
  private final With.Cte definition;
  private final Scope definitionScope;
  private final boolean isRecursive;
  private boolean isBinding;
  private @Nullable CommonTable table;
  private List<BoundColumn> columns = List.of();

  /** Set while the recursive term is bound. */
  private @Nullable Slot workTable;

  /** The level of the SELECT whose FROM has the recursive reference, once that is bound. */
  private @Nullable QueryLevel referenceLevel;

  private CteBinding(With.Cte definition, Scope definitionScope, boolean isRecursive) {
    this.definition = definition;
    this.definitionScope = definitionScope;
    this.isRecursive = isRecursive;
  }

  /** Returns a child of {@code outer} in which the names of {@code with} are defined. */
  static Scope bindWith(@Nullable With with, Scope outer) {
    if (with == null) {
      return outer;
    }
    Scope scope = outer.createChild();
    Map<String, CteBinding> bindings = new LinkedHashMap<>();
    for (With.Cte cte : with.ctes()) {
      if (bindings.put(cte.name(), new CteBinding(cte, scope, with.recursive())) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + cte.name() + "\" specified more than once");
      }
    }
    if (with.recursive()) {
      scope.level.ctes.putAll(bindings);
    }
    bindings.forEach((name, binding) -> {
      binding.bindDefinition();
      scope.level.ctes.put(name, binding);
    });
    return scope;
  }

  /** Binds a query with {@code bodyBinder}, in the scope of its {@code with} clause. */
  static BoundQuery bindUnderWith(
      @Nullable With with, Scope outer, Function<Scope, BoundQuery> bodyBinder) {
    Scope scope = bindWith(with, outer);
    BoundQuery body = bodyBinder.apply(scope);
    return new BoundQuery(
        with == null ? body.node() : scope.level.addRunCounter(body.node()),
        body.columns(),
        body.lockable());
  }

  BoundQuery bindReference(FromItem.Relation reference, Scope scope) {
    // A view of an earlier release may break these rules, and must stay readable.
    if (isBinding && !scope.resolver.isForStoredText()) {
      if (definitionScope.level.activeCte != this) {
        throw SqlException.unsupported("mutual recursion between WITH items");
      }
      checkEnclosingConstructs(reference);
    }
    if (isBinding && workTable == null) {
      throw createRecursionError("must be in the recursive term of a UNION");
    }
    CommonTable bound = isBinding ? null : bindDefinition();
    if (columns.isEmpty() && !(definition.statement() instanceof Query)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "WITH query \"" + definition.name() + "\" does not have a RETURNING clause");
    }
    List<Slot> slots = new ArrayList<>();
    for (BoundColumn column : columns) {
      slots.add(
          scope.statement.slots.allocate(
              Collations.deriveType(column.value()),
              reference.getReferenceName() + "." + column.name()));
    }
    LogicalNode node;
    if (bound != null) {
      node = bound.createScan(slots);
    } else if (referenceLevel != null) {
      throw createRecursionError("must not appear more than once");
    } else if (isInExpression(scope)) {
      throw createRecursionError("must not appear within a subquery");
    } else {
      referenceLevel = scope.level;
      node = new LogicalNode.WorkTableScan(Objects.requireNonNull(workTable), slots);
    }
    return new BoundQuery(node, BoundColumn.withValues(columns, slots), Lockable.NONE);
  }

  /** Applies PostgreSQL's rules for the joins, set operations and locks around a self-reference. */
  private void checkEnclosingConstructs(FromItem.Relation reference) {
    for (FromItem.Join join : Trees.findAll(definition, FromItem.Join.class)) {
      List<FromItem> nullableSides =
          switch (join.type()) {
            case INNER -> List.of();
            case LEFT -> List.of(join.right());
            case RIGHT -> List.of(join.left());
            case FULL -> List.of(join.left(), join.right());
          };
      if (containsReference(nullableSides, reference)) {
        throw createRecursionError("must not appear within an outer join");
      }
    }
    for (Query.SetOperation operation : Trees.findAll(definition, Query.SetOperation.class)) {
      boolean isForbidden =
          switch (operation.operator()) {
            case UNION -> false;
            case INTERSECT -> operation.all() && containsReference(operation, reference);
            case EXCEPT ->
                containsReference(operation.all() ? operation : operation.right(), reference);
          };
      if (isForbidden) {
        throw createRecursionError("must not appear within " + operation.operator());
      }
    }
    if (definition.statement() instanceof Query query
        && query.body() instanceof Query.SetOperation union
        && !(query.locking().isEmpty() && union.right().locking().isEmpty())) {
      throw SqlException.unsupported("FOR UPDATE or FOR SHARE in a recursive query");
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal item can name another table in a nested WITH.
  private static boolean containsReference(Object tree, FromItem.Relation reference) {
    return Trees.findAll(tree, FromItem.Relation.class).stream()
        .anyMatch(item -> item == reference);
  }

  private boolean isInExpression(Scope scope) {
    for (Scope outer = scope; outer != null && outer != definitionScope; outer = outer.parent) {
      if (outer.clause != Clause.FROM) {
        return true;
      }
    }
    return false;
  }

  private CommonTable bindDefinition() {
    if (table != null) {
      return table;
    }
    isBinding = true;
    CteBinding referrer = definitionScope.level.activeCte;
    definitionScope.level.activeCte = this;
    BoundQuery query =
        definition.statement() instanceof Query select ? bindQuery(select) : bindModification();
    query = QueryBinder.materializeColumns(query, definitionScope);
    definitionScope.level.activeCte = referrer;
    isBinding = false;
    columns = renameColumns(query);
    table =
        new CommonTable(
            definition.name(),
            query.node(),
            query.getValues().stream().map(Slot.class::cast).toList(),
            mayInline());
    if (table.isVolatileAndCorrelated()) {
      table.addDependency(definitionScope.level.requireRunCounter(definitionScope.statement.slots));
    }
    if (!(definition.statement() instanceof Query)) {
      definitionScope.statement.modifications.add(table.createScan(List.of()));
    }
    return table;
  }

  /**
   * The planner inlines an only scan, but in a modification it may not have seen the later ones.
   */
  private boolean mayInline() {
    if (definition.materialization() == With.Materialization.MATERIALIZED) {
      return false;
    }
    DataStatement root = definitionScope.statement.modifyingStatement;
    return root == null
        || Trees.findAll(root, FromItem.Relation.class).stream()
                .filter(item -> item.name().name().equals(definition.name()))
                .count()
            <= 1;
  }

  private List<BoundColumn> renameColumns(BoundQuery query) {
    return BoundColumn.rename(
        query.columns(), definition.columnNames(), "WITH query \"" + definition.name() + "\"");
  }

  private BoundQuery bindModification() {
    Scope outer = Objects.requireNonNull(definitionScope.parent);
    StatementState statement = outer.statement;
    if (outer != statement.topLevelScope) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "WITH clause containing a data-modifying statement must be at the top level");
    }
    DataStatement modification = definition.statement();
    Scope scope = bindWith(modification.with(), definitionScope).createChild();
    QueryPlan plan =
        statement.modificationPlanner.planModification(statement.binder, scope, modification);
    List<Slot> slots = new ArrayList<>();
    List<BoundColumn> outputs = new ArrayList<>();
    for (ResultColumn column : plan.columns()) {
      slots.add(statement.slots.allocate(column.type(), column.name()));
      outputs.add(BoundColumn.of(column.name(), slots.getLast()));
    }
    Operator operator = new Project(plan.root(), slots, plan.outputs());
    return new BoundQuery(new LogicalNode.Planned(operator, slots, true), outputs, Lockable.NONE);
  }

  private BoundQuery bindQuery(Query query) {
    if (!isRecursive
        || !(query.body() instanceof Query.SetOperation union)
        || union.operator() != Query.SetOperator.UNION) {
      return QueryBinder.bindQuery(query, definitionScope);
    }
    return bindUnderWith(query.with(), definitionScope, scope -> bindUnion(query, union, scope));
  }

  private BoundQuery bindUnion(Query query, Query.SetOperation union, Scope scope) {
    BoundQuery anchor = QueryBinder.bindQuery(union.left(), scope);
    columns = renameColumns(QueryBinder.resolveUnknownColumns(anchor, scope));
    Slot workTableSlot = scope.statement.slots.allocate(Types.VOID, "work table");
    workTable = workTableSlot;
    BoundQuery step = QueryBinder.bindQuery(union.right(), scope);
    workTable = null;
    SetOperationBinder operations = new SetOperationBinder(scope);
    if (referenceLevel == null) {
      return SelectBinder.applyClauses(query, operations.combine(union, anchor, step), scope);
    }
    if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
      throw SqlException.unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    if (referenceLevel.hasAggregates()) {
      throw createRecursionError("must not be aggregated");
    }
    return operations.combineRecursively(
        definition.name(), union, anchor.withColumns(columns), step, workTableSlot);
  }

  private SqlException createRecursionError(String requirement) {
    return new SqlException(
        SqlState.INVALID_RECURSION,
        "recursive reference to query \"" + definition.name() + "\" " + requirement);
  }
}
