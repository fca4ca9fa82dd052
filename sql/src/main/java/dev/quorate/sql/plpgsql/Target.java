package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.RoutineMemory;
import dev.quorate.sql.function.JsonbAssignment;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The left side of an assignment: a variable, or a field, an element or a slice within it. */
final class Target {
  sealed interface Selector {}

  record Field(String name) implements Selector {}

  /** Adjacent subscripts. If one is a slice, all are. */
  record Subscripts(List<Subscript> subscripts) implements Selector {
    boolean isSlice() {
      return subscripts.stream().anyMatch(Subscript::isSlice);
    }
  }

  /** {@code [upper]}, or {@code [lower:upper]}, whose bounds are optional. */
  record Subscript(@Nullable Expression lower, @Nullable Expression upper, boolean isSlice) {}

  private static final String NULL_SUBSCRIPT_MESSAGE =
      "array subscript in assignment must not be null";

  final Variable variable;
  private final List<Selector> path;
  private final Conversion conversion = new Conversion();

  Target(Variable variable, List<Selector> path) {
    this.variable = variable;
    this.path = List.copyOf(path);
  }

  /** Resolves a variable or a field that a statement assigns, followed by {@code selectors}. */
  static Target resolve(Compiler compiler, List<String> names, List<Selector> selectors) {
    Namespace.Reference reference = compiler.resolveReference(names);
    requireAssignable(reference.variable());
    return of(reference, selectors);
  }

  static Target of(Namespace.Reference reference, List<Selector> selectors) {
    return new Target(
        reference.variable(),
        Stream.concat(reference.fieldNames().stream().map(Field::new), selectors.stream())
            .toList());
  }

  static void requireAssignable(Variable variable) {
    if (variable.isConstant()) {
      throw new SqlException(
          SqlState.ERROR_IN_ASSIGNMENT,
          "variable \"" + variable.name() + "\" is declared CONSTANT");
    }
  }

  boolean isWholeVariable() {
    return path.isEmpty();
  }

  void assign(Activation activation, TypedValue value) {
    DataType type = activation.getType(variable);
    Object updated = replacePart(activation, activation.values[variable.slot()], type, 0, value);
    if (updated == null && variable.isNotNull()) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "null value cannot be assigned to variable \""
              + variable.name()
              + "\" declared NOT NULL");
    }
    activation.values[variable.slot()] = updated;
    RoutineMemory.recordAssignment(updated);
  }

  /** Returns a copy of {@code container} with {@code value} at the path from {@code depth} on. */
  private @Nullable Object replacePart(
      Activation activation,
      @Nullable Object container,
      DataType type,
      int depth,
      TypedValue value) {
    if (depth == path.size()) {
      return conversion.convert(value.value(), value.type(), type, activation.getContext());
    }
    Object updated =
        switch (path.get(depth)) {
          case Field(String name) -> replaceField(activation, container, type, name, depth, value);
          case Subscripts subscripts when type.is(Types.JSONB) ->
              replaceJsonMember(activation, container, subscripts, depth, value);
          case Subscripts subscripts ->
              replaceElements(activation, container, type, subscripts, depth, value);
        };
    if (type.isDomain()) {
      type.checkDomain(updated, activation.getContext());
    }
    return updated;
  }

  private RecordValue replaceField(
      Activation activation,
      @Nullable Object container,
      DataType type,
      String name,
      int depth,
      TypedValue value) {
    if (!type.isRow()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot assign to field \"%s\" of column \"%s\" because its type %s is not a composite type"
              .formatted(name, variable.name(), type.getDisplayName()));
    }
    DataType rowType = container instanceof RecordValue row ? row.type() : type.getBaseType();
    int index = variable.resolveField(rowType, name);
    Object[] fields =
        container instanceof RecordValue row
            ? row.values().clone()
            : new Object[rowType.getFields().size()];
    fields[index] =
        replacePart(
            activation, fields[index], rowType.getFields().get(index).type(), depth + 1, value);
    return new RecordValue(rowType, fields);
  }

  private @Nullable Object replaceJsonMember(
      Activation activation,
      @Nullable Object container,
      Subscripts selector,
      int depth,
      TypedValue value) {
    if (selector.isSlice()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "jsonb subscript does not support slices");
    }
    Object[] operands = new Object[2 + selector.subscripts().size()];
    operands[0] = container;
    operands[1] = replacePart(activation, null, Types.JSONB, depth + 1, value);
    for (int index = 2; index < operands.length; index++) {
      TypedValue key =
          Objects.requireNonNull(selector.subscripts().get(index - 2).upper()).evaluate(activation);
      if (!key.type().isInteger() && key.type().getCategory() != TypeCategory.STRING) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "subscript type " + key.type().getDisplayName() + " is not supported");
      }
      operands[index] = key.value();
    }
    return JsonbAssignment.assign(operands);
  }

  private @Nullable Object replaceElements(
      Activation activation,
      @Nullable Object container,
      DataType type,
      Subscripts selector,
      int depth,
      TypedValue value) {
    if (!type.isArray()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type "
              + type.getDisplayName()
              + " because it does not support subscripting");
    }
    ArrayValue array = container instanceof ArrayValue existing ? existing : ArrayValue.EMPTY;
    List<Subscript> subscripts = selector.subscripts();
    if (!selector.isSlice()) {
      long[] indexes = new long[subscripts.size()];
      Arrays.setAll(indexes, index -> evaluateBound(activation, subscripts.get(index).upper(), 0));
      return array.withElement(
          indexes,
          replacePart(
              activation, array.getElement(indexes), type.getElementType(), depth + 1, value));
    }
    long[] bounds = new long[2 * subscripts.size()];
    for (int index = 0; index < subscripts.size(); index++) {
      Subscript subscript = subscripts.get(index);
      bounds[2 * index] =
          evaluateBound(
              activation, subscript.lower(), subscript.isSlice() ? ArrayValue.NO_LOWER_BOUND : 1);
      bounds[2 * index + 1] =
          evaluateBound(activation, subscript.upper(), ArrayValue.NO_UPPER_BOUND);
    }
    return array.withSlice(
        bounds, (ArrayValue) replacePart(activation, null, type.getBaseType(), depth + 1, value));
  }

  private static long evaluateBound(
      Activation activation, @Nullable Expression bound, long defaultValue) {
    return bound == null ? defaultValue : bound.evaluateInteger(activation, NULL_SUBSCRIPT_MESSAGE);
  }
}
