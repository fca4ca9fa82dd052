package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.RoutineDefinition.Mode;
import dev.quorate.sql.catalog.RoutineDefinition.Parameter;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves and checks the parameters and the result type of a new routine. */
final class RoutineParameters {
  private static final int MAX_INPUT_COUNT = 100;

  private final DdlContext context;
  private final boolean isProcedure;
  private final List<Parameter> parameters = new ArrayList<>();
  private final List<DataType> inputTypes = new ArrayList<>();
  private final List<DataType> outputTypes = new ArrayList<>();

  RoutineParameters(
      DdlContext context, List<RoutineStatement.Parameter> written, boolean isProcedure) {
    this.context = context;
    this.isProcedure = isProcedure;
    written.forEach(this::addParameter);

    outputTypes.forEach(this::requireDeducible);
  }

  List<Parameter> getParameters() {
    return List.copyOf(parameters);
  }

  static SqlException createError(String message) {
    return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }

  /** Returns pg_proc.prorettype, given the type after RETURNS, if any. */
  DataType resolveResultType(RoutineStatement.@Nullable TypeReference written) {
    if (isProcedure) {
      return outputTypes.isEmpty() ? Types.VOID : Types.RECORD;
    }
    DataType required =
        outputTypes.isEmpty()
            ? null
            : outputTypes.size() == 1 ? outputTypes.getFirst() : Types.RECORD;
    DataType type = written == null ? required : resolveType(written);
    if (type == null) {
      throw createError("function result type must be specified");
    }
    if (required != null && required.getDeclaredOid() != type.getDeclaredOid()) {
      throw createError("function result type must be " + required + " because of OUT parameters");
    }
    if (written != null
        && parameters.stream().anyMatch(parameter -> parameter.mode() == Mode.TABLE)) {
      throw createError("a function cannot have both RETURNS TABLE and another result type");
    }
    requireDeducible(type);
    return type;
  }

  void requireDeducible(DataType type) {
    if (PolymorphicTypes.isPolymorphic(type)
        && inputTypes.stream()
            .noneMatch(input ->
                PolymorphicTypes.isPolymorphic(input)
                    && (PolymorphicTypes.isRangeFamily(input)
                        || !PolymorphicTypes.isRangeFamily(type))
                    && PolymorphicTypes.isCompatibleFamily(input)
                        == PolymorphicTypes.isCompatibleFamily(type))) {
      throw createError("cannot determine result data type")
          .with(
              SqlException.Field.DETAIL,
              "A result of type "
                  + type
                  + " requires at least one input of a polymorphic type of its family.");
    }
  }

  private DataType resolveType(RoutineStatement.TypeReference reference) {
    DataType type = RoutineLookup.resolveType(context.createResolver(), reference);
    if (reference.name() == null) {
      context.addNotice(
          SqlState.SUCCESSFUL_COMPLETION,
          "type reference " + String.join(".", reference.column()) + "%TYPE converted to " + type);
    }
    return type;
  }

  private void addParameter(RoutineStatement.Parameter written) {
    if (outputTypes.size() == ColumnDefinitions.MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "functions can have at most " + ColumnDefinitions.MAX_COLUMN_COUNT + " outputs");
    }
    Mode mode = written.mode() == null ? Mode.IN : Mode.valueOf(written.mode().name());
    DataType type = resolveType(written.type());
    boolean followsDefault =
        parameters.stream().anyMatch(earlier -> earlier.defaultExpression() != null);
    for (Parameter earlier : parameters) {
      if (earlier.mode() == Mode.VARIADIC && (mode.isInput() || isProcedure)) {
        throw createError(
            "VARIADIC parameter must be the last "
                + (mode.isInput() ? "input " : "")
                + "parameter");
      }
      if (mode == Mode.TABLE && earlier.mode().isOutput() && earlier.mode() != Mode.TABLE) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "OUT and INOUT arguments aren't allowed in TABLE functions");
      }
      // An input may share its name with an output.
      if (!written.name().isEmpty()
          && written.name().equals(earlier.name())
          && ((mode.isInput() && earlier.mode().isInput())
              || (mode.isOutput() && earlier.mode().isOutput()))) {
        throw createError("parameter name \"" + written.name() + "\" used more than once");
      }
    }
    if (mode == Mode.VARIADIC
        && !(type.isArray() || type.is(Types.ANYARRAY) || type.is(Types.ANYCOMPATIBLEARRAY))) {
      throw createError("VARIADIC parameter must be an array");
    }
    Expr defaultValue = written.defaultValue();
    if (defaultValue != null && !mode.isInput()) {
      throw createError("only input parameters can have default values");
    }
    if (defaultValue == null && followsDefault && (mode.isInput() || isProcedure)) {
      throw createError(
          mode.isInput()
              ? "input parameters after one with a default value must also have defaults"
              : "procedure OUT parameters cannot appear after one with a default value");
    }
    if (mode.isInput()) {
      if (inputTypes.size() == MAX_INPUT_COUNT) {
        throw new SqlException(
            SqlState.TOO_MANY_ARGUMENTS,
            "functions cannot have more than " + MAX_INPUT_COUNT + " arguments");
      }
      inputTypes.add(type);
    }
    if (mode.isOutput()) {
      outputTypes.add(type);
    }
    parameters.add(
        new Parameter(
            written.name(),
            mode,
            type.getDeclaredOid(),
            defaultValue == null ? null : normalizeDefault(defaultValue, type)));
  }

  private String normalizeDefault(Expr expression, DataType type) {
    StoredExpressions.requireNoParameters(expression);
    ExecutionContext execution = context.createExecutionContext();
    Binder binder = DmlPlanner.createBinder(execution, execution.createResolver(), List.of());
    binder.checkParameterDefault(expression, type);
    return SqlPrinter.print(
        StoredExpressions.resolve(
            binder.qualifyRoutineCalls(expression),
            binder.findContextualLiterals(expression),
            execution));
  }
}
