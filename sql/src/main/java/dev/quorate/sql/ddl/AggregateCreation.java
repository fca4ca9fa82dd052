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
import dev.quorate.sql.parser.Parser;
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
          "msspace",
          "mfinalfunc_modify");

  private static final Set<String> USED_OPTIONS =
      Set.of(
          "sfunc",
          "finalfunc",
          "finalfunc_extra",
          "initcond",
          "parallel",
          "msfunc",
          "minvfunc",
          "mstype",
          "mfinalfunc",
          "mfinalfunc_extra",
          "minitcond");

  private record Form(RoutineDefinition.Aggregation aggregation, DataType resultType) {}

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
    Form plain = resolveForm(execution, parameters, statement.resultType(), options, "");
    RoutineDefinition.Aggregation aggregation = plain.aggregation();
    Option movingType = options.get("mstype");
    if (movingType != null) {
      aggregation =
          aggregation.withMovingForm(
              resolveMovingForm(execution, parameters, movingType, options, plain));
    } else if (Stream.of("msfunc", "minvfunc", "mfinalfunc", "minitcond")
        .anyMatch(options::containsKey)) {
      throw RoutineParameters.createError(
          "the options of a moving aggregate must not be specified without mstype");
    }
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
            plain.resultType().getDeclaredOid(),
            false,
            new RoutineDefinition.Body(
                "internal",
                "aggregate_dummy",
                false,
                listUsedOids(context.getCatalog(), aggregation),
                aggregation,
                false),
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

  /** {@code prefix} is that of the form's options: empty, or "m" for the moving form. */
  private static Form resolveForm(
      ExecutionContext execution,
      RoutineParameters parameters,
      RoutineStatement.TypeReference stateTypeName,
      Map<String, Option> options,
      String prefix) {
    Option transitionName = Objects.requireNonNull(options.get(prefix + "sfunc"));
    DataType stateType = parameters.resolveResultType(stateTypeName);
    List<DataType> types = new ArrayList<>(List.of(stateType));
    parameters
        .getParameters()
        .forEach(parameter ->
            types.add(RoutineTypes.getType(execution.getCatalog(), parameter.typeOid())));

    Binder binder = DmlPlanner.createBinder(execution, execution.createResolver(), List.of());
    SupportFunction transition = resolveSupportFunction(binder, execution, transitionName, types);
    if (!isStateType(transition.resultType(), PolymorphicTypes.instantiateSample(stateType))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "return type of transition function " + transitionName.value() + " is not " + stateType);
    }
    Option initialOption = options.get(prefix + "initcond");
    String initialState = initialOption == null ? null : initialOption.value();
    if (initialState == null
        && transition.isStrict()
        && (types.size() < 2 || !isStateType(types.get(1), stateType))) {
      throw RoutineParameters.createError(
          "must not omit initial value when transition function is strict and transition type is not compatible with input type");
    }
    if (initialState != null && !PolymorphicTypes.isPolymorphic(stateType)) {
      var _ = stateType.parseText(initialState, execution);
    }
    Option finalName = options.get(prefix + "finalfunc");
    Option extraOption = options.get(prefix + "finalfunc_extra");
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
    Option inverseName = options.get(prefix + "invfunc");
    RoutineDefinition.Aggregation aggregation =
        new RoutineDefinition.Aggregation(
            stateType.getDeclaredOid(),
            initialState,
            transition.oid(),
            last == null ? 0 : last.oid(),
            passesInputTypes,
            inverseName == null
                ? 0
                : resolveInverse(binder, execution, inverseName, types, transition),
            null);
    return new Form(aggregation, resultType);
  }

  private static RoutineDefinition.Aggregation resolveMovingForm(
      ExecutionContext execution,
      RoutineParameters parameters,
      Option stateType,
      Map<String, Option> options,
      Form plain) {
    if (!options.containsKey("msfunc") || !options.containsKey("minvfunc")) {
      throw RoutineParameters.createError(
          "aggregate msfunc and minvfunc must be specified when mstype is specified");
    }
    Form moving =
        resolveForm(
            execution,
            parameters,
            new RoutineStatement.TypeReference(
                Parser.parseTypeName(stateType.getText()), List.of()),
            options,
            "m");
    if (!moving.resultType().is(plain.resultType())) {
      throw RoutineParameters.createError(
          "moving-aggregate implementation returns type %s, but plain implementation returns type %s"
              .formatted(moving.resultType(), plain.resultType()));
    }
    return moving.aggregation();
  }

  /** A value of {@code type} becomes the state without a check of the state's domain. */
  private static boolean isStateType(DataType type, DataType stateType) {
    return stateType.isDomain() ? type.equals(stateType) : type.is(stateType);
  }

  private static int resolveInverse(
      Binder binder,
      ExecutionContext execution,
      Option name,
      List<DataType> types,
      SupportFunction transition) {
    SupportFunction inverse = resolveSupportFunction(binder, execution, name, types);
    if (!isStateType(inverse.resultType(), transition.resultType())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "return type of inverse transition function "
              + name.value()
              + " is not "
              + types.getFirst());
    }
    if (inverse.isStrict() != transition.isStrict()) {
      throw RoutineParameters.createError(
          "strictness of aggregate's forward and inverse transition functions must match");
    }
    return inverse.oid();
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
      Catalog catalog, RoutineDefinition.Aggregation aggregation) {
    return Stream.concat(Stream.of(aggregation), Stream.ofNullable(aggregation.movingForm()))
        .flatMap(form ->
            Stream.<@Nullable CatalogObject>of(
                catalog.find(RoutineDefinition.class, form.transitionOid()),
                catalog.find(RoutineDefinition.class, form.inverseOid()),
                catalog.find(RoutineDefinition.class, form.finalOid()),
                catalog.findTypeDefinition(RoutineTypes.getType(catalog, form.stateTypeOid()))))
        .filter(Objects::nonNull)
        .map(CatalogObject::oid)
        .distinct()
        .toList();
  }
}
