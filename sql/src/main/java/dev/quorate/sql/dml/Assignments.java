package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement.Assignment;
import dev.quorate.sql.ast.DataStatement.TargetColumn;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.AssignedValue;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Binds the SET list of UPDATE or of ON CONFLICT DO UPDATE. */
final class Assignments {
  private final Binder binder;
  private final Scope scope;
  private final TableExpressions expressions;
  private final WriteTarget relation;
  private final SortedMap<Integer, Scalar> valuesByPosition = new TreeMap<>();

  private Assignments(
      Binder binder, Scope scope, TableExpressions expressions, WriteTarget relation) {
    this.binder = binder;
    this.scope = scope;
    this.expressions = expressions;
    this.relation = relation;
  }

  /** Returns the new values by column position. */
  static SortedMap<Integer, Scalar> bind(
      Binder binder,
      Scope scope,
      TableExpressions expressions,
      WriteTarget relation,
      List<Assignment> assignments) {
    Assignments result = new Assignments(binder, scope, expressions, relation);
    assignments.forEach(result::add);
    return result.valuesByPosition;
  }

  private void add(Assignment assignment) {
    List<TargetColumn> targets = assignment.columns();
    if (assignment.assignsFields()) {
      addFields(targets, (Expr.Row) assignment.value());
    } else if (targets.size() > 1) {
      addSubquery(targets, (Expr.ScalarSubquery) assignment.value());
    } else {
      addValue(targets.getFirst(), AssignedValue.of(assignment.value()));
    }
  }

  private void addFields(List<TargetColumn> targets, Expr.Row row) {
    List<AssignedValue> values = binder.expandStars(row.fields(), scope, Clause.UPDATE);
    if (values.size() != targets.size()) {
      throw row.position()
          .attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR, "number of columns does not match number of values"));
    }
    for (int index = 0; index < values.size(); index++) {
      addValue(targets.get(index), values.get(index));
    }
  }

  private void addSubquery(List<TargetColumn> targets, Expr.ScalarSubquery subquery) {
    Table table = expressions.getTable();
    List<Integer> positions =
        targets.stream().map(target -> relation.resolveColumn(target, Privilege.UPDATE)).toList();
    List<Column> columns = positions.stream().map(table.columns()::get).toList();
    columns.forEach(Assignments::requireAssignable);
    if (targets.stream().anyMatch(target -> !target.path().isEmpty())) {
      throw SqlException.unsupported(
          "assigning a subquery's column to a field or an array element");
    }

    // Assignments are evaluated in the order of the table's columns.
    List<Scalar> values =
        binder.bindRowAssignment(
            subquery.query(), scope, columns, positions.indexOf(Collections.min(positions)));
    for (int index = 0; index < values.size(); index++) {
      put(positions.get(index), values.get(index));
    }
  }

  private void addValue(TargetColumn target, AssignedValue value) {
    int position = relation.resolveColumn(target, Privilege.UPDATE);
    Column column = expressions.getTable().columns().get(position);
    String viewDefault = value.isDefault() ? relation.findUpdateDefault(target) : null;
    if (!value.isDefault() || viewDefault != null) {
      requireAssignable(column);
    }

    if (!target.path().isEmpty()) {
      addPart(position, new ColumnPart(binder, scope, column, target.path()), value);
    } else if (value.isDefault()) {
      put(
          position,
          viewDefault == null
              ? expressions.compileDefault(position)
              : expressions.compileDefault(binder.parseStoredExpression(viewDefault), column));
    } else {
      put(position, binder.bindAssignment(value, scope, Clause.UPDATE, column));
    }
  }

  private void put(int position, Scalar value) {
    if (valuesByPosition.put(position, value) != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "multiple assignments to same column \""
              + expressions.getTable().columns().get(position).name()
              + "\"");
    }
  }

  private void addPart(int position, ColumnPart part, AssignedValue value) {
    ColumnPart.requireExplicitValue(value);
    Column column = expressions.getTable().columns().get(position);
    Scalar container = valuesByPosition.get(position);
    if (container != null && ColumnPart.isPartAssignment(container)) {
      valuesByPosition.remove(position);
    } else {
      container =
          new Slot(relation.getTable().getFirstSlot() + position, column.type(), column.name());
    }
    put(
        position,
        part.assign(
            container, binder.bindAssignment(value, scope, Clause.UPDATE, part.getTarget())));
  }

  private static void requireAssignable(Column column) {
    if (column.isAlwaysGenerated()) {
      throw createGeneratedError(
          column, "column \"" + column.name() + "\" can only be updated to DEFAULT");
    }
  }

  static SqlException createGeneratedError(Column column, String message) {
    String kind =
        column.isIdentity()
            ? "an identity column defined as GENERATED ALWAYS"
            : "a generated column";
    return new SqlException(SqlState.GENERATED_ALWAYS, message)
        .with(SqlException.Field.DETAIL, "Column \"" + column.name() + "\" is " + kind + ".");
  }
}
