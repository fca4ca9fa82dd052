package dev.quorate.sql.plpgsql;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The variables of a block or a loop, which is also the destination of EXIT and CONTINUE. */
final class Namespace {
  /** What dotted names denote: {@code variable}, and the names after it, which are fields. */
  record Reference(Variable variable, List<String> fieldNames) {}

  final @Nullable Namespace parent;
  final @Nullable String label;
  final boolean isLoop;
  final Jump exit = new Jump();
  final Jump nextIteration = new Jump();
  private final Map<String, Variable> variablesByName = new HashMap<>();

  Namespace(@Nullable Namespace parent, @Nullable String label, boolean isLoop) {
    this.parent = parent;
    this.label = label;
    this.isLoop = isLoop;
  }

  boolean declares(String name) {
    return variablesByName.containsKey(name);
  }

  void add(String name, Variable variable) {
    variablesByName.put(name, variable);
  }

  /** A scalar variable does not hide a table or a label of its name in a dotted name. */
  @Nullable Reference find(List<String> names) {
    for (Namespace level = this; level != null; level = level.parent) {
      Reference reference = level.findLocal(names);
      if (reference == null && names.size() > 1 && names.getFirst().equals(level.label)) {
        reference = level.findLocal(names.subList(1, names.size()));
      }
      if (reference != null) {
        return reference;
      }
    }
    return null;
  }

  private @Nullable Reference findLocal(List<String> names) {
    Variable variable = variablesByName.get(names.getFirst());
    return variable != null && (names.size() == 1 || variable.type().isRow())
        ? new Reference(variable, List.copyOf(names.subList(1, names.size())))
        : null;
  }
}
