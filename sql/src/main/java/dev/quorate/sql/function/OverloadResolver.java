package dev.quorate.sql.function;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses one overload for one call, by the steps in PostgreSQL's "Type Conversion" chapter. */
final class OverloadResolver {
  /**
   * An overload whose arity and parameter names fit the call. For each argument, {@code types}
   * holds the declared type and {@code positions} the index of the parameter.
   */
  private record Candidate(FunctionDefinition definition, List<DataType> types, int[] positions) {}

  private final String name;
  private final List<DataType> argumentTypes;
  private final List<String> argumentNames;
  private final boolean isOperator;

  OverloadResolver(
      String name, List<DataType> argumentTypes, List<String> argumentNames, boolean isOperator) {
    this.name = name;
    this.argumentTypes = argumentTypes;
    this.argumentNames = argumentNames;
    this.isOperator = isOperator;
  }

  ResolvedFunction resolve(List<FunctionDefinition> overloads) {
    return bind(selectCandidate(overloads));
  }

  FunctionDefinition select(List<FunctionDefinition> overloads) {
    return selectCandidate(overloads).definition();
  }

  private Candidate selectCandidate(List<FunctionDefinition> overloads) {
    List<DataType> exactTypes = isOperator ? assumeSingleKnownType() : argumentTypes;
    for (FunctionDefinition overload : overloads) {
      if (argumentNames.isEmpty() && isExactMatch(overload.signature(), exactTypes)) {
        Candidate candidate = requireNonNull(createCandidate(overload));
        if (!accepts(candidate, argumentTypes)) {
          // The type of an argument is itself polymorphic, as that of NULL::anyarray is.
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "cannot determine the actual type of a polymorphic argument of " + name);
        }
        return candidate;
      }
    }
    List<Candidate> candidates = new ArrayList<>();
    for (FunctionDefinition overload : overloads) {
      Candidate candidate = createCandidate(overload);
      if (candidate != null && accepts(candidate, argumentTypes)) {
        candidates.add(candidate);
      }
    }
    if (candidates.isEmpty() && UnsupportedFunctions.acceptsCall(name, argumentTypes)) {
      throw SqlException.unsupported((isOperator ? "operator " : "function ") + describeCall());
    }
    if (candidates.isEmpty()) {
      throw createError(
          SqlState.UNDEFINED_FUNCTION,
          "does not exist",
          "No %s matches the given name and argument types.");
    }
    candidates = keepBest(candidates, (argument, parameter) -> argument.is(parameter));
    candidates =
        keepBest(
            candidates,
            (argument, parameter) ->
                argument.is(parameter)
                    || (parameter.isPreferred()
                        && parameter.getCategory() == argument.getCategory()));
    if (candidates.size() > 1) {
      candidates = keepPreferredForUnknowns(candidates);
    }
    if (candidates.size() > 1) {
      List<DataType> assumedTypes = assumeSingleKnownType();
      candidates =
          candidates.stream().filter(candidate -> accepts(candidate, assumedTypes)).toList();
    }
    if (candidates.size() != 1) {
      throw createError(
          SqlState.AMBIGUOUS_FUNCTION, "is not unique", "Could not choose a best candidate %s.");
    }
    return candidates.getFirst();
  }

  private static boolean isExactMatch(Signature signature, List<DataType> types) {
    if (signature.parameters().size() != types.size()) {
      return false;
    }
    for (int index = 0; index < types.size(); index++) {
      if (!signature.parameters().get(index).type().is(types.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** If all known arguments have one type, returns that type for every argument. */
  private List<DataType> assumeSingleKnownType() {
    DataType known = Types.UNKNOWN;
    for (DataType type : argumentTypes) {
      if (known.is(Types.UNKNOWN)) {
        known = type;
      } else if (!type.is(Types.UNKNOWN) && !type.is(known)) {
        return argumentTypes;
      }
    }
    return Collections.nCopies(argumentTypes.size(), known);
  }

  private @Nullable Candidate createCandidate(FunctionDefinition overload) {
    List<Signature.Parameter> parameters = overload.signature().parameters();
    int count = argumentTypes.size();
    if (count > parameters.size() && !overload.signature().isVariadic()) {
      return null;
    }
    int positionalCount = count - argumentNames.size();
    int[] positions = new int[count];
    List<DataType> types = new ArrayList<>(count);
    BitSet supplied = new BitSet();
    for (int index = 0; index < count; index++) {
      int position =
          index < positionalCount
              ? index
              : parameters.stream()
                  .map(Signature.Parameter::name)
                  .toList()
                  .indexOf(argumentNames.get(index - positionalCount));
      if (position < 0 || supplied.get(position)) {
        return null;
      }
      supplied.set(position);
      positions[index] = position;
      types.add(parameters.get(Math.min(position, parameters.size() - 1)).type());
    }
    for (int position = 0; position < parameters.size(); position++) {
      if (!supplied.get(position) && parameters.get(position).defaultValue() == null) {
        return null;
      }
    }
    return new Candidate(overload, types, positions);
  }

  private static boolean accepts(Candidate candidate, List<DataType> types) {
    return PolymorphicTypes.match(candidate.types(), types) != null;
  }

  /** Keeps the candidates for which the most known arguments satisfy {@code isMatch}. */
  private List<Candidate> keepBest(
      List<Candidate> candidates, BiPredicate<DataType, DataType> isMatch) {
    List<Candidate> best = new ArrayList<>();
    int bestScore = 0;
    for (Candidate candidate : candidates) {
      int score = 0;
      for (int index = 0; index < argumentTypes.size(); index++) {
        DataType argument = argumentTypes.get(index);
        if (!argument.is(Types.UNKNOWN) && isMatch.test(argument, candidate.types().get(index))) {
          score++;
        }
      }
      if (score > bestScore) {
        best.clear();
        bestScore = score;
      }
      if (score == bestScore) {
        best.add(candidate);
      }
    }
    return best;
  }

  /**
   * Gives each unknown argument the string category if a candidate accepts it, or else the one
   * category that all accept, and keeps the candidates with that category's preferred type.
   */
  private List<Candidate> keepPreferredForUnknowns(List<Candidate> candidates) {
    List<Candidate> remaining = new ArrayList<>(candidates);
    for (int index = 0; index < argumentTypes.size(); index++) {
      if (!argumentTypes.get(index).is(Types.UNKNOWN)) {
        continue;
      }
      int position = index;
      List<DataType> types =
          candidates.stream().map(candidate -> candidate.types().get(position)).toList();
      Set<TypeCategory> categories =
          types.stream().map(DataType::getCategory).collect(Collectors.toSet());
      if (categories.size() > 1 && !categories.contains(TypeCategory.STRING)) {
        return candidates;
      }
      TypeCategory category =
          categories.size() > 1 ? TypeCategory.STRING : types.getFirst().getCategory();
      boolean hasPreferred =
          types.stream().anyMatch(type -> type.getCategory() == category && type.isPreferred());
      remaining.removeIf(candidate ->
          candidate.types().get(position).getCategory() != category
              || (hasPreferred && !candidate.types().get(position).isPreferred()));
    }
    return remaining.isEmpty() ? candidates : remaining;
  }

  private ResolvedFunction bind(Candidate candidate) {
    FunctionDefinition definition = candidate.definition();
    Signature signature = definition.signature();
    PolymorphicTypes bindings =
        requireNonNull(PolymorphicTypes.match(candidate.types(), argumentTypes));
    DataType[] types = new DataType[argumentTypes.size()];
    Arrays.setAll(
        types,
        index -> bindings.resolveParameter(candidate.types().get(index), argumentTypes.get(index)));
    List<DataType> parameterTypes = List.of(types);
    DataType resultType = bindings.resolveResult(signature.resultType());
    Implementation implementation = definition.factory().apply(parameterTypes);
    if (definition.comparison() == null) {
      implementation = WorkAccounting.addAccounting(implementation, parameterTypes, resultType);
    }
    // Calls are equal if their names and types are, so the name includes those of the arguments.
    String callName = argumentNames.isEmpty() ? name : name + argumentNames;
    Volatility volatility =
        name.equals("||") && resultType.is(Types.TEXT)
            ? TextFormatFunctions.getConcatenationVolatility(parameterTypes)
            : definition.volatility();
    Function<Implementation, ResolvedFunction> describe =
        code ->
            new ResolvedFunction(
                callName,
                parameterTypes,
                resultType,
                signature.resultName(),
                volatility,
                definition.effects(),
                definition.isStrict(),
                definition.isLeakproof(),
                code,
                definition.comparison());
    ResolvedFunction function = describe.apply(implementation);
    boolean isInDeclaredOrder =
        argumentNames.isEmpty() && types.length >= signature.parameters().size();
    return isInDeclaredOrder ? function : describe.apply(arrangeArguments(candidate, function));
  }

  /** Wraps a scalar {@code function} to put named arguments in order and to fill in defaults. */
  private static Implementation.Nary arrangeArguments(
      Candidate candidate, ResolvedFunction function) {
    Object[] defaults =
        candidate.definition().signature().parameters().stream()
            .map(Signature.Parameter::defaultValue)
            .toArray();
    int[] positions = candidate.positions();
    return (context, arguments) -> {
      Object[] arranged = defaults.clone();
      for (int index = 0; index < positions.length; index++) {
        arranged[positions[index]] = arguments[index];
      }
      return function.call(context, arranged);
    };
  }

  private String describeCall() {
    List<String> names = argumentTypes.stream().map(DataType::getDisplayName).toList();
    return isOperator
        ? (names.size() == 2 ? names.getFirst() + " " : "") + name + " " + names.getLast()
        : name + "(" + String.join(", ", names) + ")";
  }

  private SqlException createError(SqlState state, String problem, String hintFormat) {
    String message =
        isOperator
            ? "operator " + problem + ": " + describeCall()
            : "function " + describeCall() + " " + problem;
    return new SqlException(state, message)
        .with(
            SqlException.Field.HINT,
            hintFormat.replace("%s", isOperator ? "operator" : "function")
                + " You might need to add explicit type casts.");
  }
}
