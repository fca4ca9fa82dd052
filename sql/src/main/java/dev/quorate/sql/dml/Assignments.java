package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement.Assignment;
import dev.quorate.sql.ast.DataStatement.TargetColumn;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.AssignedValue;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.JsonbAssignment;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Binds the SET list of UPDATE or of ON CONFLICT DO UPDATE. */
final class Assignments {
  private final Binder binder;
  private final Scope scope;
  private final TableExpressions expressions;
  private final int firstSlot;
  private final SortedMap<Integer, Scalar> valuesByPosition = new TreeMap<>();

  private Assignments(Binder binder, Scope scope, TableExpressions expressions, int firstSlot) {
    this.binder = binder;
    this.scope = scope;
    this.expressions = expressions;
    this.firstSlot = firstSlot;
  }

  /** Returns the new values by column position. The old row starts at {@code firstSlot}. */
  static SortedMap<Integer, Scalar> bind(
      Binder binder,
      Scope scope,
      TableExpressions expressions,
      int firstSlot,
      List<Assignment> assignments) {
    Assignments result = new Assignments(binder, scope, expressions, firstSlot);
    assignments.forEach(result::add);
    return result.valuesByPosition;
  }

  static int resolveColumn(Table table, TargetColumn target) {
    try {
      return table.resolveColumn(target.name());
    } catch (SqlException e) {
      throw target.position().attachTo(e);
    }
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
    List<Integer> positions = targets.stream().map(target -> resolveColumn(table, target)).toList();
    List<Column> columns = positions.stream().map(table.columns()::get).toList();
    columns.forEach(Assignments::requireAssignable);

    // Assignments are evaluated in the order of the table's columns.
    List<Scalar> values =
        binder.bindRowAssignment(
            subquery.query(), scope, columns, positions.indexOf(Collections.min(positions)));
    for (int index = 0; index < values.size(); index++) {
      if (!targets.get(index).subscripts().isEmpty()) {
        throw SqlException.unsupported("assigning a subquery's column to an array element");
      }
      put(positions.get(index), values.get(index));
    }
  }

  private void addValue(TargetColumn target, AssignedValue value) {
    int position = resolveColumn(expressions.getTable(), target);
    Column column = expressions.getTable().columns().get(position);
    if (!value.isDefault()) {
      requireAssignable(column);
    }

    if (!target.subscripts().isEmpty()) {
      valuesByPosition.put(position, bindElement(position, target, value));
    } else if (value.isDefault()) {
      put(position, expressions.compileDefault(position));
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

  private Scalar bindElement(int position, TargetColumn target, AssignedValue value) {
    Column column = expressions.getTable().columns().get(position);
    List<Scalar> operands = new ArrayList<>();
    operands.add(
        valuesByPosition.getOrDefault(
            position, new Slot(firstSlot + position, column.type(), column.name())));
    if (column.type().is(Types.JSONB)) {
      operands.add(binder.bindAssignment(value, scope, Clause.UPDATE, column));
      target
          .subscripts()
          .forEach(subscript -> operands.add(binder.bindJsonSubscript(subscript, scope)));
      return Constructs.createCall(
          "jsonb_assign", Types.JSONB, operands, (_, values) -> JsonbAssignment.assign(values));
    }
    if (!column.type().isArray()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type "
              + column.type().getDisplayName()
              + " because it does not support subscripting");
    }

    operands.add(
        binder.bindAssignment(
            value, scope, Clause.UPDATE, column.withType(column.type().getElementType())));
    for (Expr subscript : target.subscripts()) {
      operands.add(
          binder.bindAssignment(subscript, scope, Clause.UPDATE, column.withType(Types.INT4)));
    }
    return new ElementAssignment(column.type(), operands);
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

  /**
   * An array with one element replaced; {@code operands} are it, the element and the subscripts.
   */
  private record ElementAssignment(DataType type, List<Scalar> operands) implements Scalar {
    @Override
    public Object evaluate(Object[] frame, EvaluationContext context) {
      long[] subscripts = new long[operands.size() - 2];
      for (int index = 0; index < subscripts.length; index++) {
        if (!(operands.get(index + 2).evaluate(frame, context) instanceof Long subscript)) {
          throw new SqlException(
              SqlState.NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        }
        subscripts[index] = subscript;
      }
      ArrayValue array =
          operands.get(0).evaluate(frame, context) instanceof ArrayValue value
              ? value
              : ArrayValue.EMPTY;
      return array.withElement(subscripts, operands.get(1).evaluate(frame, context));
    }

    @Override
    public List<Scalar> getChildren() {
      return operands;
    }

    @Override
    public Scalar withChildren(List<Scalar> children) {
      return new ElementAssignment(type, children);
    }
  }
}
