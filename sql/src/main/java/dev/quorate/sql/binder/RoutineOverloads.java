package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineDefinition.Mode;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses among the user-defined and the built-in overloads for one call, as PostgreSQL does. */
final class RoutineOverloads {
  /**
   * A routine whose parameters fit the number and the names of the arguments.
   *
   * @param positions the index of the declared parameter of each argument
   * @param types the declared type of each argument; that of an element for a variadic one
   * @param isExpanded whether the last arguments are the elements of the variadic parameter
   */
  record Candidate(
      RoutineDefinition routine,
      List<Integer> positions,
      List<DataType> types,
      boolean isExpanded) {}

  private final NameResolver resolver;
  private final Expr.FunctionCall call;
  private final List<DataType> argumentTypes;
  private final List<String> argumentNames;
  private final boolean isProcedureCall;

  RoutineOverloads(
      NameResolver resolver,
      Expr.FunctionCall call,
      List<DataType> argumentTypes,
      List<String> argumentNames,
      boolean isProcedureCall) {
    this.resolver = resolver;
    this.call = call;
    this.argumentTypes = argumentTypes;
    this.argumentNames = argumentNames;
    this.isProcedureCall = isProcedureCall;
  }

  /** CALL takes an argument for each output parameter too. */
  static boolean takesArgument(RoutineDefinition.Parameter parameter, boolean isProcedureCall) {
    return isProcedureCall || parameter.mode().isInput();
  }

  /** Returns the best of {@code routines}, or null if one of {@code builtIns} is better. */
  @Nullable Candidate select(List<RoutineDefinition> routines, List<FunctionDefinition> builtIns) {
    Map<List<Integer>, List<Candidate>> candidatesByTypes = new LinkedHashMap<>();
    for (RoutineDefinition routine : routines) {
      Candidate candidate = createCandidate(routine);
      if (candidate != null) {
        addUnlessHidden(
            candidatesByTypes.computeIfAbsent(listOids(candidate.types()), _ -> new ArrayList<>()),
            candidate);
      }
    }
    List<FunctionDefinition> overloads = new ArrayList<>(builtIns);
    IdentityHashMap<FunctionDefinition, List<Candidate>> candidatesByOverload =
        new IdentityHashMap<>();
    int builtInIndex = resolver.findPathIndex(Catalog.PG_CATALOG_OID);
    // Any other step sees the base type in place of a domain.
    List<Candidate> exact = candidatesByTypes.get(listOids(argumentTypes));
    boolean isExactForDomain = exact != null && argumentTypes.stream().anyMatch(DataType::isDomain);
    candidatesByTypes.forEach((typeOids, equivalents) -> {
      List<DataType> types = equivalents.getFirst().types();
      if (types.stream().anyMatch(DataType::isDomain)
          && candidatesByTypes.containsKey(types.stream().map(DataType::getOid).toList())) {
        return;
      }
      Predicate<FunctionDefinition> hasSameTypes =
          overload -> listOids(overload.signature().getParameterTypes()).equals(typeOids);
      if (builtIns.stream().noneMatch(hasSameTypes)
          || resolver.findPathIndex(equivalents.getFirst().routine().schemaOid()) < builtInIndex) {
        overloads.removeIf(hasSameTypes);
        overloads.add(createOverload(types));
        candidatesByOverload.put(overloads.getLast(), equivalents);
      }
    });
    List<Candidate> best;
    try {
      best =
          isExactForDomain
              ? exact
              : candidatesByOverload.get(
                  FunctionRegistry.selectOverload(
                      call.name().toString(), argumentTypes, argumentNames, overloads));
    } catch (SqlException e) {
      if (e.getState() == SqlState.UNDEFINED_FUNCTION) {
        throw createError(
            e.getState(), "does not exist", "No %s matches the given name and argument types.");
      }
      throw e.getState() == SqlState.AMBIGUOUS_FUNCTION ? createAmbiguityError() : e;
    }
    if (best != null && best.size() > 1) {
      throw createAmbiguityError();
    }
    return best == null ? null : best.getFirst();
  }

  private static List<Integer> listOids(List<DataType> types) {
    return types.stream().map(DataType::getDeclaredOid).toList();
  }

  /** Returns the call as messages show it. */
  String describeCall() {
    List<String> arguments = new ArrayList<>();
    int positionalCount = argumentTypes.size() - argumentNames.size();
    for (DataType type : argumentTypes) {
      int nameIndex = arguments.size() - positionalCount;
      arguments.add(
          (nameIndex < 0 ? "" : argumentNames.get(nameIndex) + " => ") + type.withoutTypmod());
    }
    return call.name() + "(" + String.join(", ", arguments) + ")";
  }

  private SqlException createAmbiguityError() {
    return createError(
        SqlState.AMBIGUOUS_FUNCTION, "is not unique", "Could not choose a best candidate %s.");
  }

  private SqlException createError(SqlState state, String problem, String hintFormat) {
    String kind = isProcedureCall ? "procedure" : "function";
    return new SqlException(state, kind + " " + describeCall() + " " + problem)
        .with(
            SqlException.Field.HINT,
            hintFormat.replace("%s", kind) + " You might need to add explicit type casts.");
  }

  /** An earlier schema hides a later one, and a fixed parameter list hides a variadic one. */
  private static void addUnlessHidden(List<Candidate> equivalents, Candidate candidate) {
    if (!equivalents.isEmpty()) {
      Candidate first = equivalents.getFirst();
      if (first.routine().schemaOid() != candidate.routine().schemaOid()
          || (candidate.isExpanded() && !first.isExpanded())) {
        return;
      }
      if (first.isExpanded() && !candidate.isExpanded()) {
        equivalents.clear();
      }
    }
    equivalents.add(candidate);
  }

  /** Returns a stand-in whose parameters are the arguments of this call, with {@code types}. */
  private FunctionDefinition createOverload(List<DataType> types) {
    List<Signature.Parameter> parameters = new ArrayList<>();
    int positionalCount = types.size() - argumentNames.size();
    for (DataType type : types) {
      int nameIndex = parameters.size() - positionalCount;
      parameters.add(
          new Signature.Parameter(nameIndex < 0 ? "" : argumentNames.get(nameIndex), type, null));
    }
    return new FunctionDefinition(
        new Signature(call.name().name(), parameters, false, Types.VOID, ""),
        FunctionDefinition.Kind.SCALAR,
        Volatility.VOLATILE,
        PlanEffects.NONE,
        false,
        false,
        null,
        _ -> {
          throw new IllegalStateException("a stand-in for " + call.name() + " has no code");
        });
  }

  private @Nullable Candidate createCandidate(RoutineDefinition routine) {
    List<RoutineDefinition.Parameter> declared = routine.parameters();
    List<Integer> unused = new ArrayList<>();
    for (int position = 0; position < declared.size(); position++) {
      if (takesArgument(declared.get(position), isProcedureCall)) {
        unused.add(position);
      }
    }
    boolean isVariadic =
        !unused.isEmpty() && declared.get(unused.getLast()).mode() == Mode.VARIADIC;
    if (isVariadic && !call.variadic() && !argumentNames.isEmpty()) {
      return null;
    }
    boolean isExpanded = isVariadic && !call.variadic() && argumentTypes.size() >= unused.size();
    int positionalCount = argumentTypes.size() - argumentNames.size();
    List<Integer> positions = new ArrayList<>();
    List<DataType> types = new ArrayList<>();
    for (int index = 0; index < argumentTypes.size(); index++) {
      int unusedIndex =
          index < positionalCount
              ? 0
              : unused.stream()
                  .map(position -> declared.get(position).name())
                  .toList()
                  .indexOf(argumentNames.get(index - positionalCount));
      if (unusedIndex < 0 || unused.isEmpty()) {
        return null;
      }
      boolean isElement = isExpanded && unused.size() == 1;
      positions.add(isElement ? unused.getFirst() : unused.remove(/* index */ unusedIndex));
      DataType type =
          RoutineTypes.getType(resolver.getCatalog(), declared.get(positions.getLast()).typeOid());
      types.add(isElement ? RoutineTypes.getVariadicElementType(type) : type);
    }
    boolean isComplete =
        isExpanded
            || unused.stream()
                .allMatch(position -> declared.get(position).defaultExpression() != null);
    return isComplete ? new Candidate(routine, positions, types, isExpanded) : null;
  }
}
