package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.BundledExtension;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.function.RangeFunctions;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a call of a user-defined routine: its arguments, its defaults and its polymorphic types.
 */
final class RoutineBinder {
  /**
   * A call of any function.
   *
   * @param arguments one for each parameter of {@code routine}, with its type
   * @param resultName the column name that a scalar result has in FROM, or empty
   */
  record BoundCall(Routine routine, List<Scalar> arguments, String resultName) {}

  /** Passes the arguments of a call at the positions of their parameters. */
  private static class Code implements Implementation.UserDefined {
    final RoutineInvoker invoker;
    private final int parameterCount;
    private final int[] inputPositions;
    private final boolean isDeclaredImmutable;

    Code(RoutineDefinition routine, RoutineInvoker invoker) {
      this.invoker = invoker;
      parameterCount = routine.parameters().size();
      inputPositions =
          IntStream.range(0, parameterCount)
              .filter(position -> routine.parameters().get(position).mode().isInput())
              .toArray();
      isDeclaredImmutable = routine.attributes().volatility() == Volatility.IMMUTABLE;
    }

    @Override
    public boolean isDeclaredImmutable() {
      return isDeclaredImmutable;
    }

    Object[] arrangeArguments(Object[] inputs) {
      Object[] arguments = new Object[parameterCount];
      for (int index = 0; index < inputs.length; index++) {
        arguments[inputPositions[index]] = inputs[index];
      }
      return arguments;
    }
  }

  private static final class ScalarCode extends Code implements Implementation.Nary {
    ScalarCode(RoutineDefinition routine, RoutineInvoker invoker) {
      super(routine, invoker);
    }

    @Override
    public @Nullable Object call(FunctionContext context, Object[] arguments) {
      return invoker.call(ExecutionContext.from(context), arrangeArguments(arguments));
    }
  }

  private static final class SetCode extends Code implements Implementation.SetReturning {
    SetCode(RoutineDefinition routine, RoutineInvoker invoker) {
      super(routine, invoker);
    }

    @Override
    public Iterator<?> open(FunctionContext context, Object[] arguments) {
      return invoker.callForRows(ExecutionContext.from(context), arrangeArguments(arguments));
    }
  }

  private final Scope scope;
  private final StatementState statement;
  private final Catalog catalog;
  private final RoutineOverloads.Candidate candidate;
  private final RoutineDefinition routine;

  RoutineBinder(Scope scope, RoutineOverloads.Candidate candidate) {
    this.scope = scope;
    statement = scope.statement;
    catalog = scope.resolver.getCatalog();
    this.candidate = candidate;
    routine = candidate.routine();
  }

  /** {@code definedColumns} are those of a column definition list, if the call has one. */
  BoundCall bindCall(List<Scalar> writtenArguments, List<DataType.Field> definedColumns) {
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordRoutine(routine);
    }
    List<DataType> declaredTypes = RoutineTypes.listParameterTypes(catalog, routine);
    List<Scalar> arguments = new ArrayList<>(writtenArguments);
    List<Integer> positions = new ArrayList<>(candidate.positions());
    List<DataType> types = new ArrayList<>(candidate.types());
    for (int position = 0; position < declaredTypes.size(); position++) {
      String defaultText = routine.parameters().get(position).defaultExpression();
      if (defaultText != null && !positions.contains(position)) {
        arguments.add(bindDefault(defaultText, declaredTypes.get(position)));
        positions.add(position);
        types.add(declaredTypes.get(position));
      }
    }
    PolymorphicTypes bindings = PolymorphicTypes.match(types, Scalars.getTypes(arguments));
    if (bindings == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the polymorphic arguments and defaults of function "
              + routine.name()
              + " are not all alike");
    }
    List<DataType> parameterTypes = new ArrayList<>();
    List<Scalar> inputs = new ArrayList<>();
    for (RoutineDefinition.Parameter parameter : routine.parameters()) {
      int position = parameterTypes.size();
      DataType type = bindings.resolveResult(declaredTypes.get(position));
      int index = positions.indexOf(position);
      if (parameter.mode() == RoutineDefinition.Mode.VARIADIC && candidate.isExpanded()) {
        DataType elementType = type.getElementType();
        inputs.add(
            Constructs.createArray(
                type,
                Scalars.mapAll(
                    arguments.subList(index, writtenArguments.size()),
                    element -> statement.coercions.coerceArgument(element, elementType))));
      } else if (index >= 0) {
        type = bindings.resolveParameter(declaredTypes.get(position), arguments.get(index).type());
        // That of an output parameter in CALL is not evaluated, but a placeholder needs a type.
        Scalar value = statement.coercions.coerceArgument(arguments.get(index), type);
        if (parameter.mode().isInput()) {
          inputs.add(value);
        }
      }
      parameterTypes.add(type);
    }
    DataType resultType = bindings.resolveResult(RoutineTypes.getResultType(catalog, routine));
    if (resultType.equals(Types.RECORD) && !definedColumns.isEmpty()) {
      resultType = DataType.createRecord(definedColumns);
    }
    if (routine.isRangeConstructor()) {
      return new BoundCall(
          new Routine(
              routine.name(),
              parameterTypes,
              resultType,
              Volatility.IMMUTABLE,
              false,
              false,
              RangeFunctions.createConstructor(resultType)),
          inputs,
          "");
    }
    if (routine.body().language().equals(InstalledExtension.LANGUAGE)) {
      return bindExtensionCall(inputs, parameterTypes);
    }
    if (statement.implicitCasts != null
        && routine.attributes().usesVersion4Rules()
        && !routine.body().isStandard()
        && Collations.derive(inputs) == Collation.C
        && declaredTypes.stream().noneMatch(PolymorphicTypes::isPolymorphic)) {
      writtenArguments.forEach(statement.implicitCasts::recordIgnoredCollation);
    }
    Collation collation = deriveCollation(inputs);
    parameterTypes.replaceAll(collation::applyToDeclaration);
    RoutineDefinition.Aggregation aggregation = routine.body().aggregation();
    if (aggregation != null) {
      IntFunction<DataType> stateTypes =
          oid ->
              collation.applyToDeclaration(
                  bindings.resolveResult(RoutineTypes.getType(catalog, oid)));
      return new BoundCall(
          createAggregate(aggregation, stateTypes, parameterTypes, resultType, collation),
          inputs,
          "");
    }
    statement.effects.addAll(RoutineInvoker.getEffects(routine));
    List<RoutineDefinition.Parameter> outputs = routine.listOutputs();
    return new BoundCall(
        createRoutine(parameterTypes, inputs, resultType, collation),
        inputs,
        outputs.size() == 1 ? outputs.getFirst().name() : "");
  }

  /** Returns the collation of the routine's parameters and variables, which is C or the default. */
  private Collation deriveCollation(List<Scalar> inputs) {
    // As in PostgreSQL, a standard body keeps the collations that it had at its creation.
    if (routine.body().isStandard() || Collations.derive(inputs) != Collation.C) {
      return Collation.DEFAULT;
    }
    return catalog.getClusterVersion().isAtLeast(ClusterVersion.V5)
            && !routine.attributes().usesVersion4Rules()
        ? Collation.C
        : Collation.DEFAULT;
  }

  /** The planner compares routines by name, and must not take this for a built-in function. */
  private String formatName(Collation collation) {
    return catalog.get(Schema.class, routine.schemaOid()).name()
        + "."
        + routine.name()
        + (collation == Collation.C ? " COLLATE \"C\"" : "");
  }

  /** The function runs as a built-in one does. A plan is specific to a role. */
  private BoundCall bindExtensionCall(List<Scalar> inputs, List<DataType> parameterTypes) {
    if (!catalog.hasPrivilege(
        statement.context.getCurrentRole(), routine.acl(), Privilege.EXECUTE)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for function " + routine.name());
    }
    return new BoundCall(
        Routine.of(BundledExtension.resolveFunction(routine.body().source(), parameterTypes)),
        inputs,
        "");
  }

  private Routine createAggregate(
      RoutineDefinition.Aggregation aggregation,
      IntFunction<DataType> stateTypes,
      List<DataType> parameterTypes,
      DataType resultType,
      Collation collation) {
    RoutineInvoker.requireExecute(routine, catalog, statement.context.getCurrentRole());
    return new Routine(
        formatName(collation),
        parameterTypes,
        resultType,
        Volatility.STABLE,
        false,
        false,
        UserAggregate.bind(scope, aggregation, stateTypes, parameterTypes));
  }

  private Routine createRoutine(
      List<DataType> parameterTypes,
      List<Scalar> inputs,
      DataType resultType,
      Collation collation) {
    if (resultType.is(Types.TRIGGER)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
    }
    RoutineDefinition.Attributes attributes = routine.attributes();
    RoutineInvoker invoker =
        new RoutineInvoker(routine.oid(), parameterTypes, resultType, null, collation);
    return new Routine(
        formatName(collation),
        Scalars.getTypes(inputs),
        Collations.applyTo(resultType, inputs),
        // Planning and commit validation evaluate immutable calls without a transaction.
        attributes.volatility() == Volatility.VOLATILE ? Volatility.VOLATILE : Volatility.STABLE,
        attributes.isStrict(),
        attributes.isLeakproof(),
        routine.returnsSet() ? new SetCode(routine, invoker) : new ScalarCode(routine, invoker));
  }

  private Scalar bindDefault(String text, DataType type) {
    Scope stored = Scope.createRoot(statement, NameResolver.forStoredExpressions(catalog));
    return statement.literals.bindStoredText(
        () -> bindDefault(statement.binder.parseStoredExpression(text), type, stored));
  }

  /** The default of a polymorphic parameter keeps its own type. */
  static Scalar bindDefault(Expr expression, DataType type, Scope scope) {
    ExpressionBinder binder = new ExpressionBinder(scope, Clause.DEFAULT);
    if (!PolymorphicTypes.isPolymorphic(type)) {
      return binder.bindOperand(expression, type, "DEFAULT");
    }
    Scalar value = binder.bind(expression);
    if (PolymorphicTypes.match(List.of(type), List.of(value.type())) == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of DEFAULT must be type " + type + ", not type " + value.type());
    }
    return value;
  }
}
