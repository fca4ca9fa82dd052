package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.LogicalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds a query of any form. */
final class QueryBinder {
  private QueryBinder() {}

  /** Binds {@code query} as a new query level inside {@code outer}. */
  static BoundQuery bindQuery(Query query, Scope outer) {
    outer.statement.context.chargeWork(1);
    return query.with() == null
        ? bindBody(query, outer)
        : CteBinding.bindUnderWith(query.with(), outer, scope -> bindBody(query, scope));
  }

  private static BoundQuery bindBody(Query query, Scope scope) {
    return switch (query.body()) {
      case Query.Select select -> SelectBinder.bindSelect(query, select, scope);
      case Query.Values values ->
          SelectBinder.applyClauses(query, bindValues(values, scope), scope);
      case Query.SetOperation operation -> {
        BoundQuery left = bindQuery(operation.left(), scope);
        BoundQuery right = bindQuery(operation.right(), scope);
        BoundQuery combined = new SetOperationBinder(scope).combine(operation, left, right);
        yield SelectBinder.applyClauses(query, combined, scope);
      }
    };
  }

  static BoundQuery resolveUnknownColumns(BoundQuery query, Scope scope) {
    List<Scalar> values =
        Scalars.mapAll(query.getValues(), scope.statement.coercions::resolveUnknown);
    return query.withColumns(BoundColumn.withValues(query.columns(), values));
  }

  /**
   * Makes each output a slot that the query produces. So it is evaluated once for each row, and an
   * outer join can set it to null.
   */
  static BoundQuery materializeColumns(BoundQuery query, Scope scope) {
    return materializeColumns(query, scope, false);
  }

  /** With {@code separatesDuplicates}, no two outputs have the same slot. */
  static BoundQuery materializeColumns(BoundQuery query, Scope scope, boolean separatesDuplicates) {
    BitSet producedSlots = query.node().getProducedSlots();
    List<Slot> slots = new ArrayList<>();
    List<Scalar> values = new ArrayList<>();
    List<BoundColumn> columns = new ArrayList<>();
    for (BoundColumn column : resolveUnknownColumns(query, scope).columns()) {
      if (column.value() instanceof Slot slot && producedSlots.get(slot.index())) {
        columns.add(column);
        producedSlots.set(slot.index(), !separatesDuplicates);
      } else {
        slots.add(
            scope.statement.slots.allocate(Collations.deriveType(column.value()), column.name()));
        values.add(column.value());
        columns.add(column.withValue(slots.getLast()));
      }
    }
    return new BoundQuery(
        LogicalNode.createProject(query.node(), slots, values), columns, query.lockable());
  }

  /** In a view of cluster version 3, {@code t.*} is the whole row. The upgrade rewrites it. */
  private static boolean expandsInValues(Expr element, StatementState statement) {
    if (!element.expandsInList()) {
      return false;
    }
    Catalog catalog = statement.context.getCatalog();
    if (statement.definesView) {
      catalog.requireClusterVersion(ClusterVersion.V4, "\"*\" in the VALUES list of a view");
    }
    return !statement.literals.isInStoredText()
        || catalog.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  private static BoundQuery bindValues(Query.Values values, Scope outer) {
    ExpressionBinder expressions = new ExpressionBinder(outer.createChild(), Clause.VALUES);
    List<List<Scalar>> rows = new ArrayList<>();
    for (List<Expr> row : values.rows()) {
      List<Scalar> bound = new ArrayList<>(row.size());
      for (Expr element : row) {
        if (expandsInValues(element, outer.statement)) {
          bound.addAll(BoundColumn.getValues(expressions.bindColumns(element)));
        } else {
          bound.add(expressions.bind(element));
        }
      }
      rows.add(bound);
      if (bound.size() != rows.getFirst().size()) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
      }
    }
    List<Slot> slots = new ArrayList<>();
    List<BoundColumn> columns = new ArrayList<>();
    for (int position = 0; position < rows.getFirst().size(); position++) {
      List<Scalar> column = new ArrayList<>();
      for (List<Scalar> row : rows) {
        column.add(row.get(position));
      }
      column = outer.statement.coercions.unify(column, "VALUES");
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        rows.get(rowIndex).set(position, column.get(rowIndex));
      }
      String name = "column" + (position + 1);
      slots.add(
          outer.statement.slots.allocate(
              Collations.applyTo(column.getFirst().type(), column), name));
      columns.add(BoundColumn.of(name, slots.getLast()));
    }
    return new BoundQuery(new LogicalNode.Values(slots, rows), columns, Lockable.NONE);
  }
}
