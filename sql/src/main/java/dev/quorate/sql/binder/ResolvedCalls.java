package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The user-defined routine that each call in a statement's own text denotes. */
final class ResolvedCalls {
  private record Resolution(RoutineOverloads.Candidate chosen, List<DataType> argumentTypes) {}

  private final Map<Integer, Resolution> resolutionsByOffset = new HashMap<>();

  /** For a repetition that is not bound, as in GROUP BY. Equal calls can differ in their scopes. */
  private final Map<Expr.FunctionCall, Resolution> resolutionsByCall = new HashMap<>();

  private final Set<Integer> builtInOffsets = new HashSet<>();

  /** A call that is absent, since it was not bound, is a cast if its name is in the next set. */
  private final Map<Integer, Boolean> isCastByOffset = new HashMap<>();

  private final Set<QualifiedName> castNames = new HashSet<>();

  /** Records a call that has the name of a field, or with {@code isCast} that of a user's type. */
  void recordSpecialForm(Expr.FunctionCall call, boolean isCast) {
    isCastByOffset.put(call.position().offset(), isCast);
    if (isCast) {
      castNames.add(call.name());
    }
  }

  boolean isCast(Expr.FunctionCall call) {
    return castNames.contains(call.name())
        && call.arguments().size() == 1
        && isCastByOffset.getOrDefault(call.position().offset(), true);
  }

  /** {@code chosen} is null if a built-in function was the better overload. */
  void recordCall(
      Expr.FunctionCall call,
      RoutineOverloads.@Nullable Candidate chosen,
      List<DataType> argumentTypes) {
    if (chosen == null) {
      builtInOffsets.add(call.position().offset());
    } else {
      Resolution resolution = new Resolution(chosen, argumentTypes);
      resolutionsByOffset.put(call.position().offset(), resolution);
      resolutionsByCall.putIfAbsent(call, resolution);
    }
  }

  List<Integer> getArgumentPositions(Expr.FunctionCall call) {
    Resolution resolution = findResolution(call);
    return resolution == null ? List.of() : resolution.chosen().positions();
  }

  @Nullable RoutineDefinition findRoutine(Expr.FunctionCall call) {
    Resolution resolution = findResolution(call);
    return resolution == null ? null : resolution.chosen().routine();
  }

  private @Nullable Resolution findResolution(Expr.FunctionCall call) {
    int offset = call.position().offset();
    Resolution resolution = resolutionsByOffset.getOrDefault(offset, resolutionsByCall.get(call));
    return resolution == null || builtInOffsets.contains(offset) || !isFor(resolution, call)
        ? null
        : resolution;
  }

  /** A call that the parser has added, such as that of AT TIME ZONE, can share another's offset. */
  private static boolean isFor(Resolution resolution, Expr.FunctionCall call) {
    return resolution.chosen().routine().name().equals(call.name().name());
  }

  /**
   * Returns {@code tree} with each call under its {@link RoutineDefinition#getStoredQualifier}. Its
   * arguments get casts, by which a dump selects the same overload.
   */
  <T> T qualifyCalls(T tree, Function<DataType, TypeName> typeNames) {
    T qualified = qualifyRoutines(tree, typeNames);
    return castNames.isEmpty()
        ? qualified
        : FunctionStyleCasts.convertCalls(qualified, this::isCast);
  }

  private <T> T qualifyRoutines(T tree, Function<DataType, TypeName> typeNames) {
    if (resolutionsByOffset.isEmpty()) {
      return tree;
    }
    // A rewrite changes the arguments of a call first, after which it equals no recorded call.
    Map<Integer, Resolution> resolutions = new HashMap<>();
    for (Expr.FunctionCall call : Trees.findAll(tree, Expr.FunctionCall.class)) {
      Resolution resolution = findResolution(call);
      if (resolution != null) {
        resolutions.put(call.position().offset(), resolution);
      }
    }
    return Trees.rewrite(
        tree,
        node ->
            node instanceof Expr.FunctionCall call
                ? qualifyCall(call, resolutions.get(call.position().offset()), typeNames)
                : node);
  }

  private static Expr qualifyCall(
      Expr.FunctionCall call,
      @Nullable Resolution resolution,
      Function<DataType, TypeName> typeNames) {
    if (resolution == null || !isFor(resolution, call)) {
      return call;
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    // ORDER BY of an aggregate with DISTINCT must equal an argument as it was written.
    for (int index = 0; index < arguments.size() && !call.distinct(); index++) {
      DataType declared = resolution.chosen().types().get(index);
      if (declared.getCategory() != TypeCategory.PSEUDO
          && declared.getDeclaredOid() != resolution.argumentTypes().get(index).getDeclaredOid()
          // An explicit cast to these can truncate a value that an implicit one refuses.
          && !declared.isDomain()
          && !declared.stripArray().isRow()) {
        arguments.set(index, addCast(arguments.get(index), typeNames.apply(declared)));
      }
    }
    RoutineDefinition routine = resolution.chosen().routine();
    return call.withTarget(
        QualifiedName.of(routine.getStoredQualifier(), routine.name()), List.copyOf(arguments));
  }

  private static Expr addCast(Expr argument, TypeName type) {
    return argument instanceof Expr.NamedArgument(String name, Expr value, Position position)
        ? new Expr.NamedArgument(name, addCast(value, type), position)
        : new Expr.Cast(argument, type, argument.position());
  }
}
