package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.SupportFunction;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** CREATE AGGREGATE. */
final class AggregateCreation {
  /** These allow other ways to compute the same result. */
  private static final Set<String> IGNORED_OPTIONS =
      Set.of(
          "sspace",
          "combinefunc",
          "serialfunc",
          "deserialfunc",
          "finalfunc_modify",
          "sortop",
          "msfunc",
          "minvfunc",
          "mstype",
          "msspace",
          "mfinalfunc",
          "mfinalfunc_extra",
          "mfinalfunc_modify",
          "minitcond");

  private static final Set<String> USED_OPTIONS =
      Set.of("sfunc", "finalfunc", "finalfunc_extra", "initcond", "parallel");

  private AggregateCreation() {}

  static void create(DdlContext context, RoutineStatement.Create statement) {
    Map<String, Option> options = new HashMap<>();
    for (Option option : statement.clauses().options()) {
      if (!USED_OPTIONS.contains(option.name()) && !IGNORED_OPTIONS.contains(option.name())) {
        throw SqlException.unsupported("the aggregate attribute " + option.name());
      }
      options.put(option.name(), option);
    }
    Option transitionName = options.get("sfunc");
    if (statement.resultType() == null || transitionName == null) {
      throw RoutineParameters.createError(
          "aggregate "
              + (statement.resultType() == null ? "stype" : "sfunc")
              + " must be specified");
    }
    ExecutionContext execution = context.createExecutionContext();
    NameResolver resolver = execution.createResolver();
    Schema schema = resolver.resolveCreationSchema(statement.name());
    RoutineParameters parameters = new RoutineParameters(context, statement.parameters(), false);
    if (parameters.getParameters().stream().anyMatch(parameter -> parameter.mode().isOutput())) {
      throw RoutineParameters.createError("aggregates cannot have output arguments");
    }
    DataType stateType = parameters.resolveResultType(statement.resultType());
    List<DataType> types = new ArrayList<>(List.of(stateType));
    parameters
        .getParameters()
        .forEach(parameter ->
            types.add(RoutineTypes.getType(context.getCatalog(), parameter.typeOid())));

    Binder binder = DmlPlanner.createBinder(execution, resolver, List.of());
    SupportFunction transition = resolveSupportFunction(binder, execution, transitionName, types);
    if (!transition.resultType().is(PolymorphicTypes.instantiateSample(stateType))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "return type of transition function " + transitionName.value() + " is not " + stateType);
    }
    String initialState = statement.clauses().findValue("initcond");
    if (initialState == null
        && transition.isStrict()
        && (types.size() < 2 || !types.get(1).is(stateType))) {
      throw RoutineParameters.createError(
          "must not omit initial value when transition function is strict and transition type is not compatible with input type");
    }
    if (initialState != null && !PolymorphicTypes.isPolymorphic(stateType)) {
      var _ = stateType.parseText(initialState, execution);
    }
    Option finalName = options.get("finalfunc");
    Option extraOption = options.get("finalfunc_extra");
    boolean passesInputTypes = extraOption != null && extraOption.getBoolean();
    SupportFunction last =
        finalName == null
            ? null
            : resolveSupportFunction(
                binder, execution, finalName, passesInputTypes ? types : List.of(stateType));
    DataType resultType =
        last == null
            ? stateType
            : types.stream().anyMatch(PolymorphicTypes::isPolymorphic)
                ? last.declaredResultType()
                : last.resultType();
    RoutineDefinition.Aggregation aggregation =
        new RoutineDefinition.Aggregation(
            stateType.getDeclaredOid(),
            initialState,
            transition.oid(),
            last == null ? 0 : last.oid(),
            passesInputTypes);
    String parallelSafety =
        Objects.requireNonNullElse(statement.clauses().findValue("parallel"), "unsafe");
    if (!List.of("safe", "restricted", "unsafe").contains(parallelSafety)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
    }
    RoutineCreation.store(
        context,
        new RoutineDefinition(
            0,
            schema.oid(),
            statement.name().name(),
            context.createAcl(schema, DefaultPrivileges.Target.FUNCTIONS),
            RoutineDefinition.Kind.AGGREGATE,
            parameters.getParameters(),
            resultType.getDeclaredOid(),
            false,
            new RoutineDefinition.Body(
                "internal",
                "aggregate_dummy",
                false,
                listUsedOids(context.getCatalog(), aggregation, stateType),
                aggregation),
            new RoutineDefinition.Attributes(
                Volatility.IMMUTABLE,
                false,
                false,
                false,
                parallelSafety.charAt(0),
                1,
                0,
                Map.of())),
        statement.orReplace());
  }

  /** The function must accept every type that a polymorphic one of {@code types} stands for. */
  private static SupportFunction resolveSupportFunction(
      Binder binder, ExecutionContext context, Option name, List<DataType> types) {
    SupportFunction function = binder.resolveSupportFunction(toName(name), types);
    RoutineDefinition routine = context.getCatalog().find(RoutineDefinition.class, function.oid());
    List<Integer> declaredOids = routine == null ? List.of() : routine.listInputTypeOids();
    // Whether the arguments of the anyelement family are polymorphic. They must agree on one type.
    Set<Boolean> elementKinds = new HashSet<>();
    for (int index = 0; index < Math.min(types.size(), declaredOids.size()); index++) {
      DataType declared = RoutineTypes.getType(context.getCatalog(), declaredOids.get(index));
      boolean isPolymorphic = PolymorphicTypes.isPolymorphic(types.get(index));
      if (PolymorphicTypes.isPolymorphic(declared)
          && !PolymorphicTypes.isCompatibleFamily(declared)) {
        elementKinds.add(isPolymorphic);
      }
      if (elementKinds.size() > 1 || (isPolymorphic && !PolymorphicTypes.isPolymorphic(declared))) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION,
            "function " + toName(name) + "(" + Scalars.join(types, ", ") + ") does not exist");
      }
    }
    return function;
  }

  private static QualifiedName toName(Option option) {
    return Identifiers.toQualifiedName(option.names(), option.position());
  }

  private static List<Integer> listUsedOids(
      Catalog catalog, RoutineDefinition.Aggregation aggregation, DataType stateType) {
    return Stream.<@Nullable CatalogObject>of(
            catalog.find(RoutineDefinition.class, aggregation.transitionOid()),
            catalog.find(RoutineDefinition.class, aggregation.finalOid()),
            catalog.findTypeDefinition(stateType))
        .filter(Objects::nonNull)
        .map(CatalogObject::oid)
        .distinct()
        .toList();
  }
}
