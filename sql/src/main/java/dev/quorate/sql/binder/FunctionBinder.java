package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.binder.RoutineBinder.BoundCall;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds calls of scalar, aggregate, window and set-returning functions. */
final class FunctionBinder {
  /** A call in FROM, and the name that its function gives to the result; it is often empty. */
  record FromCall(SetCall call, String resultName) {}

  private static final Set<String> ORDERED_SET_AGGREGATES =
      Set.of("percentile_cont", "percentile_disc", "mode");

  private final Scope scope;
  private final ExpressionBinder expressions;
  private final StatementState statement;
  private final Coercions coercions;

  FunctionBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.expressions = expressions;
    this.statement = scope.statement;
    this.coercions = statement.coercions;
  }

  Scalar bindKeyword(Expr.ValueFunction function) {
    return switch (function.kind()) {
      case CURRENT_DATE -> bindNow(Types.DATE, -1);
      case CURRENT_TIMESTAMP -> bindNow(Types.TIMESTAMPTZ, function.precision());
      case LOCALTIME -> bindNow(Types.TIME, function.precision());
      case LOCALTIMESTAMP -> bindNow(Types.TIMESTAMP, function.precision());
      case CURRENT_TIME -> bindNow(Types.TIMETZ, function.precision());
      case CURRENT_USER, CURRENT_ROLE, USER -> bindNiladic("current_user");
      case SESSION_USER -> bindNiladic("session_user");
      case CURRENT_CATALOG -> bindNiladic("current_database");
      case CURRENT_SCHEMA -> bindNiladic("current_schema");
    };
  }

  private Scalar bindNow(DataType type, int precision) {
    DataType target = precision < 0 ? type : type.withModifiers(List.of(precision));
    return coercions.coerce(bindNiladic("now"), target, CastContext.EXPLICIT);
  }

  private Scalar bindNiladic(String name) {
    return Call.create(Routine.of(statement.functions.resolveFunction(name, List.of())), List.of());
  }

  Scalar bindCall(Expr.FunctionCall call) {
    List<RoutineDefinition> routines = scope.resolver.findRoutines(call.name());
    if (routines.isEmpty() && takesComputedArray(call)) {
      rejectAggregateClauses(call);
      return VariadicCalls.bindCall(
          call.name().name(), expressions.bindAll(call.arguments()), statement);
    }
    List<Scalar> arguments = bindArguments(call, routines);
    Scalar special = routines.isEmpty() ? tryBindSpecialForm(call, arguments) : null;
    if (special != null) {
      return special;
    }
    BoundCall bound = resolveCall(call, routines, arguments, List.of());
    Routine routine = bound.routine();
    boolean isAggregate = routine.implementation() instanceof Implementation.Aggregate;
    if (isAggregate && arguments.isEmpty() && !call.star()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          call.name() + "(*) must be used to call a parameterless aggregate function");
    }
    Window window = call.over();
    if (window != null) {
      return new WindowBinder(scope, expressions)
          .bindCall(call, window, routine, bound.arguments());
    }
    if (isAggregate) {
      return bindAggregate(call, routine, bound.arguments());
    }
    if (routine.implementation() instanceof Implementation.Window) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "window function " + routine.name() + " requires an OVER clause");
    }
    rejectAggregateClauses(call);
    return routine.implementation() instanceof Implementation.SetReturning
        ? registerSetCall(new SetCall(routine, bound.arguments()))
        : createCall(routine, bound.arguments());
  }

  private boolean takesComputedArray(Expr.FunctionCall call) {
    return call.variadic()
        && call.over() == null
        && (call.name().schema() == null || call.name().schema().equals("pg_catalog"))
        && (!(call.arguments().getLast() instanceof Expr.ArrayConstructor array)
            || array.elements().stream().anyMatch(Expr.ArrayConstructor.class::isInstance))
        && statement.context.getBindingVersion().isAtLeast(ClusterVersion.V4);
  }

  private Scalar createCall(Routine routine, List<Scalar> arguments) {
    Scalar call = Call.create(routine, arguments);
    return routine.name().endsWith("_populate_record")
        ? DomainRoutines.markChecks(call, statement)
        : call;
  }

  /**
   * Binds an element of FROM, which may also be a scalar expression.
   *
   * @param definedColumns its column definition list, or nothing
   */
  FromCall bindFromCall(Expr expr, List<DataType.Field> definedColumns) {
    if (expr instanceof Expr.FunctionCall call && call.over() == null) {
      List<RoutineDefinition> routines = scope.resolver.findRoutines(call.name());
      if (!routines.isEmpty()
          || statement.functions.hasFunction(
              call.name().name(), FunctionDefinition.Kind.SET_RETURNING)) {
        try {
          return bindTableFunction(call, routines, definedColumns);
        } catch (SqlException e) {
          throw call.position().attachTo(e);
        }
      }
    }
    Scalar value = coercions.resolveUnknown(expressions.bind(expr));
    checkColumnDefinitions(value.type(), definedColumns, !(expr instanceof Expr.FunctionCall));
    return new FromCall(new SetCall(null, List.of(value)), "");
  }

  private FromCall bindTableFunction(
      Expr.FunctionCall call,
      List<RoutineDefinition> routines,
      List<DataType.Field> definedColumns) {
    rejectAggregateClauses(call);
    BoundCall bound = resolveCall(call, routines, bindArguments(call, routines), definedColumns);
    Routine routine = bound.routine();
    if (routine.resultType().equals(Types.RECORD)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list is required for functions returning \"record\"");
    }
    if (routine.name().endsWith("_populate_recordset")) {
      DomainRoutines.addEffects(routine.resultType(), statement);
    }
    return new FromCall(
        switch (routine.implementation()) {
          case Implementation.SetReturning _ -> new SetCall(routine, bound.arguments());
          case Implementation.Aggregate _, Implementation.Window _ ->
              throw new SqlException(
                  SqlState.GROUPING_ERROR,
                  "aggregate functions are not allowed in " + scope.clause);
          default -> new SetCall(null, List.of(createCall(routine, bound.arguments())));
        },
        bound.resultName());
  }

  /** If {@code passesRecords}, the fields of a record are those of an argument, and not outputs. */
  private static void checkColumnDefinitions(
      DataType resultType, List<DataType.Field> columns, boolean passesRecords) {
    if (columns.isEmpty() || resultType.equals(Types.RECORD)) {
      return;
    }
    if (passesRecords && resultType.is(Types.RECORD)) {
      Function<List<DataType.Field>, List<Integer>> listOids =
          fields -> fields.stream().map(field -> field.type().getOid()).toList();
      if (!listOids.apply(columns).equals(listOids.apply(resultType.getFields()))) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "function return row and query-specified return row do not match");
      }
    } else {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          resultType.getFields().isEmpty()
              ? "a column definition list is only allowed for functions returning \"record\""
              : "a column definition list is redundant for a function "
                  + (resultType.is(Types.RECORD)
                      ? "with OUT parameters"
                      : "returning a named composite type"));
    }
  }

  Scalar bindProcedureCall(Expr.FunctionCall call) {
    rejectAggregateClauses(call);
    List<RoutineDefinition> routines = scope.resolver.findRoutines(call.name());
    List<Scalar> arguments = bindArguments(call, routines);
    RoutineOverloads.Candidate chosen = selectRoutine(call, routines, arguments, true);
    BoundCall bound =
        new RoutineBinder(scope, Objects.requireNonNull(chosen)).bindCall(arguments, List.of());
    return Call.create(bound.routine(), bound.arguments());
  }

  /** Binds a call of a function of an aggregate, whose arguments are the slots of {@code types}. */
  Call bindSupportCall(QualifiedName name, List<DataType> types) {
    return bindSupportCall(createSupportCall(name, types), types);
  }

  /** A support function takes an array as the whole of its variadic parameter. */
  private Expr.FunctionCall createSupportCall(QualifiedName name, List<DataType> types) {
    boolean passesArray =
        types.getLast().isArray()
            && scope.resolver.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)
            && scope.resolver.findRoutines(name).stream()
                .anyMatch(routine ->
                    mayAcceptExactly(routine.listInputTypeOids(), types)
                        && routine.parameters().stream()
                            .anyMatch(
                                parameter -> parameter.mode() == RoutineDefinition.Mode.VARIADIC));
    return new Expr.FunctionCall(
        name, List.of(), false, false, passesArray, List.of(), false, null, null, name.position());
  }

  private static boolean mayAcceptExactly(List<Integer> declaredOids, List<DataType> types) {
    if (declaredOids.size() != types.size()) {
      return false;
    }
    for (int index = 0; index < types.size(); index++) {
      DataType builtIn = Types.findByOid(declaredOids.get(index));
      DataType type = types.get(index);
      if (declaredOids.get(index) != type.getOid()
          && declaredOids.get(index) != type.getDeclaredOid()
          && !(Types.TEXT.equals(builtIn) && type.getOid() == Types.VARCHAR.getOid())
          && (builtIn == null || !PolymorphicTypes.isPolymorphic(builtIn))) {
        return false;
      }
    }
    return true;
  }

  private Call bindSupportCall(Expr.FunctionCall call, List<DataType> types) {
    List<Scalar> arguments = new ArrayList<>();
    types.forEach(type -> arguments.add(new Slot(arguments.size(), type, "argument")));
    BoundCall bound =
        resolveCall(call, scope.resolver.findRoutines(call.name()), arguments, List.of());
    if (bound.arguments().size() != types.size()
        || bound.routine().implementation() instanceof Implementation.SetReturning
        || bound.routine().implementation() instanceof Implementation.Aggregate
        || bound.routine().implementation() instanceof Implementation.Window) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "function " + call.name() + " is not a scalar function of " + types);
    }
    return Call.create(bound.routine(), bound.arguments());
  }

  SupportFunction resolveSupportFunction(QualifiedName name, List<DataType> declaredTypes) {
    List<DataType> types = declaredTypes.stream().map(PolymorphicTypes::instantiateSample).toList();
    Expr.FunctionCall call = createSupportCall(name, types);
    Routine bound = bindSupportCall(call, types).getRoutine();
    RoutineDefinition routine = statement.calls.findRoutine(call);
    if (routine != null) {
      RoutineInvoker.requireExecute(
          routine, scope.resolver.getCatalog(), statement.context.getCurrentRole());
      return new SupportFunction(
          routine.oid(),
          RoutineTypes.getResultType(scope.resolver.getCatalog(), routine),
          bound.resultType(),
          bound.isStrict());
    }
    Signature signature =
        FunctionRegistry.selectOverload(
                name.name(), types, List.of(), statement.functions.findOverloads(name.name()))
            .signature();
    return new SupportFunction(
        FunctionOids.getOid(signature),
        signature.resultType(),
        bound.resultType(),
        bound.isStrict());
  }

  private BoundCall resolveCall(
      Expr.FunctionCall call,
      List<RoutineDefinition> routines,
      List<Scalar> arguments,
      List<DataType.Field> definedColumns) {
    RoutineOverloads.Candidate chosen =
        routines.isEmpty() ? null : selectRoutine(call, routines, arguments, false);
    if (chosen != null) {
      checkColumnDefinitions(
          RoutineTypes.getResultType(scope.resolver.getCatalog(), chosen.routine()),
          definedColumns,
          false);
      return new RoutineBinder(scope, chosen).bindCall(arguments, definedColumns);
    }
    ResolvedFunction function = resolveFunction(call, arguments);
    if (statement.implicitCasts != null) {
      statement.implicitCasts.ignoreArgumentsOfAnyType(function.name(), arguments);
    }
    checkColumnDefinitions(
        function.resultType(),
        definedColumns,
        arguments.stream().anyMatch(argument -> argument.type().stripArray().is(Types.RECORD)));
    return new BoundCall(
        Collations.createRoutine(function, arguments),
        coercions.coerceArguments(arguments, function),
        function.resultName());
  }

  /** Returns null if the best overload is a built-in function. */
  private RoutineOverloads.@Nullable Candidate selectRoutine(
      Expr.FunctionCall call,
      List<RoutineDefinition> routines,
      List<Scalar> arguments,
      boolean isProcedureCall) {
    RoutineOverloads overloads =
        new RoutineOverloads(
            scope.resolver,
            call,
            Scalars.getTypes(arguments),
            listArgumentNames(call),
            isProcedureCall);
    String schema = call.name().schema();
    if (schema != null && routines.isEmpty()) {
      scope.resolver.resolveSchema(schema);
    }
    scope.resolver.recordRoutineLookup(call.name(), null);
    // PostgreSQL has no such built-in function, so a user's takes precedence.
    boolean replacesBuiltIn =
        call.name().name().equals(FunctionRegistry.EXTENSION_FUNCTION)
            && routines.stream().anyMatch(routine -> routine.listInputTypeOids().isEmpty());
    RoutineOverloads.Candidate chosen =
        overloads.select(
            routines,
            schema == null && !call.variadic() && !replacesBuiltIn
                ? statement.functions.findOverloads(call.name().name())
                : List.of());
    if (isProcedureCall != (chosen != null && chosen.routine().isProcedure())) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              overloads.describeCall() + (isProcedureCall ? " is not" : " is") + " a procedure")
          .with(
              SqlException.Field.HINT,
              isProcedureCall
                  ? "To call a function, use SELECT."
                  : "To call a procedure, use CALL.");
    }
    scope.resolver.recordRoutineLookup(call.name(), chosen == null ? null : chosen.routine());
    if (!scope.resolver.isForStoredText()) {
      statement.calls.recordCall(call, chosen, Scalars.getTypes(arguments));
    }
    return chosen;
  }

  /** An ordered-set aggregate takes the sorted value as its last argument. */
  private static List<Expr> listArguments(Expr.FunctionCall call) {
    String name = call.name().name();
    if (call.withinGroup() != ORDERED_SET_AGGREGATES.contains(name)) {
      throw call.withinGroup()
          ? SqlException.unsupported("WITHIN GROUP for " + name)
          : new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    if (call.withinGroup()) {
      call.orderBy().forEach(key -> arguments.add(key.expression()));
    }
    return arguments;
  }

  /**
   * One of {@code routines} takes an array after VARIADIC, and a built-in function its elements.
   */
  private List<Scalar> bindArguments(Expr.FunctionCall call, List<RoutineDefinition> routines) {
    List<Expr> arguments = listArguments(call);
    List<Expr> elements = List.of();
    if (call.variadic() && routines.isEmpty()) {
      if (!(arguments.removeLast() instanceof Expr.ArrayConstructor array)) {
        throw SqlException.unsupported("VARIADIC with an argument other than ARRAY[...]");
      }
      if (array.elements().stream().anyMatch(Expr.ArrayConstructor.class::isInstance)) {
        throw SqlException.unsupported("VARIADIC with a multidimensional array");
      }
      elements = array.elements();
    }
    arguments.replaceAll(item -> item instanceof Expr.NamedArgument named ? named.value() : item);
    List<Scalar> values = expressions.bindAll(arguments);
    values.addAll(coercions.unify(expressions.bindAll(elements), "ARRAY"));
    // A driver sends a void parameter where a routine would have an OUT parameter.
    return values.stream()
        .filter(argument -> !(argument instanceof Parameter && argument.type().is(Types.VOID)))
        .toList();
  }

  /** Binds {@code pg_typeof(x)}, and {@code type(x)} if no function has the name of the type. */
  private @Nullable Scalar tryBindSpecialForm(Expr.FunctionCall call, List<Scalar> arguments) {
    String name = call.name().name();
    if (name.equals(ArgumentCasts.FUNCTION_NAME)) {
      return ArgumentCasts.tryBindCall(arguments, scope);
    }
    if (arguments.size() != 1) {
      return null;
    }
    if (name.equals("pg_typeof")) {
      long oid = arguments.getFirst().type().getDeclaredOid();
      return Constructs.createCall(name + oid, Types.REGTYPE, arguments, (_, _) -> oid);
    }
    for (FunctionDefinition.Kind kind : FunctionDefinition.Kind.values()) {
      if (statement.functions.hasFunction(name, kind)) {
        return null;
      }
    }
    // A standard body gives pg_catalog to each call that was written without a schema.
    int fieldIndex =
        (call.name().schema() == null
                    || (scope.resolver.isForStandardBody()
                        && call.name().schema().equals("pg_catalog")))
                && statement.context.getBindingVersion().isAtLeast(ClusterVersion.V4)
            ? arguments.getFirst().type().findField(name)
            : -1;
    if (fieldIndex >= 0) {
      recordSpecialForm(call, false);
      return Constructs.createFieldAccess(arguments.getFirst(), fieldIndex);
    }
    DataType type = scope.resolver.findType(call.name());
    if (type == null || type.isComposite()) {
      return null;
    }
    recordSpecialForm(call, scope.resolver.getCatalog().findTypeDefinition(type) != null);
    return coercions.tryCoerce(arguments.getFirst(), type, CastContext.EXPLICIT);
  }

  private void recordSpecialForm(Expr.FunctionCall call, boolean isCast) {
    if (!scope.resolver.isForStoredText()) {
      statement.calls.recordSpecialForm(call, isCast);
    }
  }

  private ResolvedFunction resolveFunction(Expr.FunctionCall call, List<Scalar> arguments) {
    String schema = call.name().schema();
    String name = call.name().name();
    if (schema != null
        && !schema.equals("pg_catalog")
        && !schema.equals("information_schema")
        && !name.equals(FunctionRegistry.EXTENSION_FUNCTION)) {
      // No other schema has built-in functions, so the qualified name fails with the usual error.
      name =
          RoutineDefinition.findStoredOid(call.name()) != 0 && scope.resolver.isForStoredText()
              ? call.name().toString()
              : scope.resolver.resolveSchema(schema).name() + "." + name;
    }
    if (statement.functions.findOverloads(name).isEmpty()) {
      scope.resolver.recordRoutineLookup(call.name(), null);
    }
    ResolvedFunction function =
        statement.functions.resolveFunction(
            name, Scalars.getTypes(arguments), listArgumentNames(call));
    statement.effects.addAll(function.effects());
    return function;
  }

  private static List<String> listArgumentNames(Expr.FunctionCall call) {
    List<String> argumentNames = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      if (argument instanceof Expr.NamedArgument named) {
        if (argumentNames.contains(named.name())) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "argument name \"" + named.name() + "\" used more than once");
        }
        argumentNames.add(named.name());
      } else if (!argumentNames.isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
      }
    }
    return argumentNames;
  }

  private static void rejectAggregateClauses(Expr.FunctionCall call) {
    if (call.star() || call.distinct() || !call.orderBy().isEmpty() || call.filter() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function"
              .formatted(call.name().name()));
    }
  }

  private Scalar registerSetCall(SetCall call) {
    if (!scope.clause.allowsSetFunctions()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set-returning functions are not allowed in " + scope.clause);
    }
    Map<SetCall, Slot> calls = scope.level.setCalls;
    boolean isRepeated = scope.clause == Clause.SELECT && calls.containsKey(call);
    return calls.computeIfAbsent(
        isRepeated
            ? call.mapArguments(value -> Constructs.createOccurrence(value, calls.size()))
            : call,
        _ -> statement.slots.allocate(call.getResultType(), call.toString()));
  }

  private Scalar bindAggregate(Expr.FunctionCall expr, Routine routine, List<Scalar> arguments) {
    List<OrderKey> order = new ArrayList<>();
    for (SortKey key : expr.orderBy()) {
      int argumentIndex =
          expr.withinGroup()
              ? arguments.size() - 1
              : expr.distinct() ? expr.arguments().indexOf(key.expression()) : -1;
      if (expr.distinct() && argumentIndex >= 0) {
        statement.literals.recordRepetition(key.expression(), expr.arguments());
        if (statement.resolvedNames != null) {
          var _ = expressions.bind(key.expression());
        }
      }
      Scalar value =
          argumentIndex >= 0 ? arguments.get(argumentIndex) : expressions.bind(key.expression());
      if (expr.distinct() && !arguments.contains(value)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      order.add(
          new OrderKey(
              coercions.resolveKey(value, "ordering"), key.descending(), key.nullsFirst()));
    }
    if (expr.distinct()) {
      arguments.forEach(argument -> coercions.resolveKey(argument, "equality"));
    }
    Scalar filter =
        expr.filter() == null ? Constant.TRUE : expressions.bindCondition(expr.filter(), "FILTER");
    AggregateCall call = new AggregateCall(routine, arguments, expr.distinct(), order, filter);
    List<Scalar> inputs = call.getInputs();
    int directCount = expr.withinGroup() ? arguments.size() - 1 : 0;
    Scope owner = findOwner(inputs.subList(directCount, inputs.size()));
    registerDirectArguments(inputs.subList(0, directCount), owner);
    checkAggregate(call, owner);
    Slot result = owner.level.reusableAggregates.get(call);
    // A sort key denotes the output that it equals.
    boolean sharesOutput = owner.clause == Clause.ORDER_BY;
    if (result == null
        || (!sharesOutput && call.getInputs().stream().anyMatch(Scalars::isVolatile))) {
      result = statement.slots.allocate(routine.resultType(), call.toString());
      owner.level.aggregates.put(result, call);
      owner.level.reusableAggregates.putIfAbsent(call, result);
    }
    return result;
  }

  Scalar bindGrouping(Expr.Grouping grouping) {
    List<Scalar> keys = expressions.bindAll(grouping.arguments());
    Scope owner = findOwner(keys);
    if (!owner.clause.allowsAggregates()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "grouping operations are not allowed in " + owner.clause);
    }
    if (grouping.arguments().size() >= Integer.SIZE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "GROUPING must have fewer than 32 arguments");
    }
    return owner.level.groupingCalls.computeIfAbsent(
        keys, _ -> statement.slots.allocate(Types.INT4, "GROUPING"));
  }

  /** An aggregate or GROUPING belongs to the innermost query whose columns it reads. */
  private Scope findOwner(List<Scalar> inputs) {
    BitSet slots = Scalars.getSlots(inputs);
    for (Scope owner = scope; owner != null; owner = owner.parent) {
      if (hasColumnIn(owner, slots)) {
        return owner;
      }
    }
    return scope;
  }

  private static boolean hasColumnIn(Scope query, BitSet slots) {
    return query.sources.stream()
        .anyMatch(
            source -> slots.intersects(Scalars.getSlots(BoundColumn.getValues(source.columns()))));
  }

  private void registerDirectArguments(List<Scalar> arguments, Scope owner) {
    BitSet slots = Scalars.getSlots(arguments);
    for (Scope inner = scope; inner != null && !inner.equals(owner); inner = inner.parent) {
      if (hasColumnIn(inner, slots)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "a direct argument of an outer query's aggregate cannot read a column of a subquery");
      }
    }
    owner.level.directArguments.addAll(arguments);
  }

  private static void checkAggregate(AggregateCall call, Scope owner) {
    if (!owner.clause.allowsAggregates()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + owner.clause);
    }
    List<Scalar> inputs = call.getInputs();
    if (owner.level.readsAggregate(inputs)) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }
    if (QueryLevel.readsAny(inputs, owner.level.windows.values())) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
    }
    if (QueryLevel.readsAny(inputs, owner.level.setCalls.values())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "aggregate function calls cannot contain set-returning function calls");
    }
  }
}
