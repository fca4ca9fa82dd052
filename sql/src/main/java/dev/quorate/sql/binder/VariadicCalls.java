package dev.quorate.sql.binder;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Calls of built-in functions whose last arguments are the elements of a computed array. */
final class VariadicCalls {
  private VariadicCalls() {}

  /** The last of {@code arguments} is the array. */
  static Scalar bindCall(String name, List<Scalar> arguments, StatementState statement) {
    FunctionRegistry functions = statement.functions;
    if (functions.findOverloads(name).stream()
        .noneMatch(overload -> overload.signature().isVariadic())) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + name + " has no VARIADIC parameter");
    }
    Scalar array = arguments.getLast();
    if (!array.type().isArray() && !array.type().is(Types.UNKNOWN)) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "VARIADIC argument must be an array");
    }
    int fixedCount = arguments.size() - 1;
    List<DataType> sampleTypes = Scalars.getTypes(arguments.subList(0, fixedCount));
    sampleTypes.add(array.type().isArray() ? array.type().getElementType() : Types.TEXT);
    ResolvedFunction sample = functions.resolveFunction(name, sampleTypes);
    statement.effects.addAll(sample.effects());
    List<DataType> types = sample.parameterTypes();
    List<Scalar> coerced =
        new ArrayList<>(
            statement.coercions.coerceArguments(arguments.subList(0, fixedCount), sample));
    coerced.add(statement.coercions.coerceArgument(array, types.getLast().getArrayType()));
    Implementation.Nary body =
        (context, values) -> {
          // Only format takes a null array for an empty one.
          if (values[fixedCount] == null && !name.equals("format")) {
            return null;
          }
          Object[] elements =
              values[fixedCount] instanceof ArrayValue value ? value.elements() : new Object[0];
          Object[] expanded = Arrays.copyOf(values, fixedCount + elements.length);
          System.arraycopy(elements, 0, expanded, fixedCount, elements.length);
          List<DataType> expandedTypes = new ArrayList<>(types);
          expandedTypes.addAll(
              Collections.nCopies(Math.max(0, elements.length - 1), types.getLast()));
          return functions.resolveFunction(name, expandedTypes).call(context, expanded);
        };
    return Call.create(
        new Routine(
            name + " VARIADIC",
            Scalars.getTypes(coerced),
            sample.resultType(),
            sample.volatility(),
            false,
            false,
            body),
        coerced);
  }
}
