package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.AssignedValue;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.JsonbAssignment;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The field, array element or jsonb member of a column that INSERT or UPDATE assigns. */
final class ColumnPart {
  /**
   * One level of the path.
   *
   * @param fieldIndex the selected field, if {@code subscriptCount} is 0
   * @param isSlice whether the subscripts are pairs of bounds
   */
  private record Step(
      DataType containerType, int fieldIndex, int subscriptCount, boolean isSlice) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<Scalar> subscripts = new ArrayList<>();
  private final Binder binder;
  private final Column column;
  private DataType type;

  ColumnPart(Binder binder, Scope scope, Column column, List<DataStatement.TargetStep> path) {
    this.binder = binder;
    this.column = column;
    type = column.type();
    for (int index = 0; index < path.size(); ) {
      if (path.get(index) instanceof DataStatement.TargetStep.Field(String name)) {
        addField(name);
        index++;
        continue;
      }
      if (!type.is(Types.JSONB) && !type.isArray()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "cannot subscript type "
                + type.getDisplayName()
                + " because it does not support subscripting");
      }
      List<DataStatement.TargetStep> dimensions =
          path.stream()
              .skip(index)
              .takeWhile(step -> !(step instanceof DataStatement.TargetStep.Field))
              .toList();
      addSubscripts(scope, dimensions);
      index += dimensions.size();
    }
  }

  /** If one of {@code dimensions} is a slice, all are. */
  private void addSubscripts(Scope scope, List<DataStatement.TargetStep> dimensions) {
    boolean isSlice =
        dimensions.stream().anyMatch(DataStatement.TargetStep.Slice.class::isInstance);
    if (isSlice && !type.isArray()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "jsonb subscript does not support slices");
    }
    int start = subscripts.size();
    for (DataStatement.TargetStep dimension : dimensions) {
      if (dimension instanceof DataStatement.TargetStep.Slice slice) {
        addBound(scope, slice.lower(), ArrayValue.NO_LOWER_BOUND);
        addBound(scope, slice.upper(), ArrayValue.NO_UPPER_BOUND);
        continue;
      }
      Expr index = ((DataStatement.TargetStep.Subscript) dimension).index();
      if (isSlice) {
        addBound(scope, null, 1);
      }
      if (type.isArray()) {
        addBound(scope, index, 0);
      } else {
        subscripts.add(binder.bindJsonSubscript(index, scope));
      }
    }
    steps.add(new Step(type, -1, subscripts.size() - start, isSlice));
    type = !type.isArray() ? Types.JSONB : isSlice ? type.getBaseType() : type.getElementType();
  }

  private void addBound(Scope scope, @Nullable Expr bound, long defaultValue) {
    subscripts.add(
        bound == null
            ? new Constant(Types.INT8, defaultValue)
            : binder.bindAssignment(bound, scope, Clause.UPDATE, column.withType(Types.INT4)));
  }

  private void addField(String name) {
    int fieldIndex = type.findField(name);
    if (fieldIndex < 0) {
      throw new SqlException(
          type.isRow() ? SqlState.UNDEFINED_COLUMN : SqlState.DATATYPE_MISMATCH,
          "cannot assign to field \"%s\" of column \"%s\" because %s"
              .formatted(
                  name,
                  column.name(),
                  type.isRow()
                      ? "there is no such column in data type " + type.getDisplayName()
                      : "its type " + type.getDisplayName() + " is not a composite type"));
    }
    steps.add(new Step(type, fieldIndex, 0, false));
    type = type.getFields().get(fieldIndex).type();
  }

  static void requireExplicitValue(AssignedValue value) {
    if (value.isDefault()) {
      throw SqlException.unsupported("setting a field or an array element to DEFAULT");
    }
  }

  /** Returns the column with the type of the part. */
  Column getTarget() {
    return column.withType(type);
  }

  /** Returns whether {@code value} is a result of {@link #assign}. */
  static boolean isPartAssignment(Scalar value) {
    return value instanceof Assignment;
  }

  /**
   * Returns {@code container} with {@code value} as this part. The column's domain is checked only
   * after the last assignment of a chain.
   */
  Scalar assign(Scalar container, Scalar value) {
    List<Scalar> operands = new ArrayList<>();
    operands.add(
        container instanceof Assignment earlier
            ? new Assignment(column.type().getBaseType(), earlier.steps(), earlier.operands())
            : container);
    operands.add(binder.markDomainChecks(value, column.type()));
    operands.addAll(subscripts);
    return new Assignment(column.type(), List.copyOf(steps), operands);
  }

  /** {@code operands} are the container, the new part and the subscripts. */
  private record Assignment(DataType type, List<Step> steps, List<Scalar> operands)
      implements Scalar {
    @Override
    public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
      Object[] values = Scalars.evaluateAll(operands, frame, context);
      return type.checkDomain(replacePart(values[0], 0, values, 2, context), context);
    }

    private @Nullable Object replacePart(
        @Nullable Object container,
        int stepIndex,
        Object[] values,
        int firstSubscript,
        EvaluationContext context) {
      if (stepIndex == steps.size()) {
        return values[1];
      }
      Step step = steps.get(stepIndex);
      DataType containerType = step.containerType();
      int end = firstSubscript + step.subscriptCount();
      Object result;
      if (containerType.isRow()) {
        Object[] fields =
            container instanceof RecordValue row
                ? row.values().clone()
                : new Object[containerType.getFields().size()];
        fields[step.fieldIndex()] =
            replacePart(fields[step.fieldIndex()], stepIndex + 1, values, end, context);
        result = new RecordValue(containerType.getBaseType(), fields);
      } else if (containerType.isArray()) {
        long[] indexes =
            Arrays.stream(values, firstSubscript, end).mapToLong(Assignment::toIndex).toArray();
        ArrayValue array = container instanceof ArrayValue value ? value : ArrayValue.EMPTY;
        result =
            step.isSlice()
                ? array.withSlice(indexes, (ArrayValue) values[1])
                : array.withElement(
                    indexes,
                    replacePart(array.getElement(indexes), stepIndex + 1, values, end, context));
      } else {
        Object[] arguments = Arrays.copyOfRange(values, firstSubscript - 2, end);
        arguments[0] = container;
        arguments[1] = values[1];
        result = JsonbAssignment.assign(arguments);
      }
      return stepIndex == 0 ? result : containerType.checkDomain(result, context);
    }

    private static long toIndex(@Nullable Object subscript) {
      if (subscript == null) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
      }
      return (Long) subscript;
    }

    @Override
    public List<Scalar> getChildren() {
      return operands;
    }

    @Override
    public Scalar withChildren(List<Scalar> children) {
      return new Assignment(type, steps, children);
    }
  }
}
