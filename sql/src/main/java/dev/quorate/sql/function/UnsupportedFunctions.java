package dev.quorate.sql.function;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Resources;
import java.util.List;
import java.util.Set;

/**
 * PostgreSQL's functions and operators that have no implementation. An entry is a name, or one
 * overload of a name that has others.
 */
final class UnsupportedFunctions {
  private static final Set<String> ENTRIES =
      Resources.readWords(UnsupportedFunctions.class, "unsupported.txt");

  private UnsupportedFunctions() {}

  /** Returns whether PostgreSQL could resolve a call that no implemented overload accepts. */
  static boolean acceptsCall(String name, List<DataType> argumentTypes) {
    return ENTRIES.contains(name)
        || name.startsWith("pg_stat_get_")
        || ENTRIES.stream()
            .filter(entry -> entry.startsWith(name + "("))
            .map(entry -> Signature.parse(entry + " void").getParameterTypes())
            .anyMatch(types ->
                types.size() == argumentTypes.size()
                    && PolymorphicTypes.match(types, argumentTypes) != null);
  }
}
