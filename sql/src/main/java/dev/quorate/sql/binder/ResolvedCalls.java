package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.RoutineDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The user-defined routine that each call in a statement's own text denotes. */
final class ResolvedCalls {
  private final Map<Integer, RoutineDefinition> routinesByOffset = new HashMap<>();

  /** For a repetition that is not bound, as in GROUP BY. Equal calls can differ in their scopes. */
  private final Map<Expr.FunctionCall, RoutineDefinition> routinesByCall = new HashMap<>();

  private final Set<Integer> builtInOffsets = new HashSet<>();

  private final Map<Integer, List<Integer>> positionsByOffset = new HashMap<>();

  List<Integer> getArgumentPositions(Expr.FunctionCall call) {
    return positionsByOffset.getOrDefault(call.position().offset(), List.of());
  }

  /** {@code chosen} is null if a built-in function was the better overload. */
  void recordCall(Expr.FunctionCall call, RoutineOverloads.@Nullable Candidate chosen) {
    if (chosen == null) {
      builtInOffsets.add(call.position().offset());
    } else {
      routinesByOffset.put(call.position().offset(), chosen.routine());
      positionsByOffset.put(call.position().offset(), chosen.positions());
      routinesByCall.putIfAbsent(call, chosen.routine());
    }
  }

  @Nullable RoutineDefinition findRoutine(Expr.FunctionCall call) {
    int offset = call.position().offset();
    RoutineDefinition routine = routinesByOffset.getOrDefault(offset, routinesByCall.get(call));
    return routine == null
            || builtInOffsets.contains(offset)
            || !routine.name().equals(call.name().name())
        ? null
        : routine;
  }

  /** Returns {@code tree} with each call under its {@link RoutineDefinition#getStoredQualifier}. */
  <T> T qualifyCalls(T tree) {
    if (routinesByOffset.isEmpty()) {
      return tree;
    }
    // A rewrite changes the arguments of a call first, after which it equals no recorded call.
    Map<Integer, RoutineDefinition> routines = new HashMap<>();
    for (Expr.FunctionCall call : Trees.findAll(tree, Expr.FunctionCall.class)) {
      RoutineDefinition routine = findRoutine(call);
      if (routine != null) {
        routines.put(call.position().offset(), routine);
      }
    }
    return Trees.rewrite(
        tree,
        node ->
            node instanceof Expr.FunctionCall call
                ? qualifyCall(call, routines.get(call.position().offset()))
                : node);
  }

  private static Expr qualifyCall(Expr.FunctionCall call, @Nullable RoutineDefinition routine) {
    return routine != null && routine.name().equals(call.name().name())
        ? call.withName(QualifiedName.of(routine.getStoredQualifier(), routine.name()))
        : call;
  }
}
