package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the routines that a stored expression can run. */
public final class RoutineCalls {
  static final Pattern STORED_CALL = Pattern.compile("pg_routine_([0-9]{1,10})");
  private static final Pattern CALLED_NAME =
      Pattern.compile(
          "(?:\"((?:[^\"]|\"\")++)\"|(?<![\\p{L}\\p{N}_$])([\\p{L}_][\\p{L}\\p{N}_$]*+))\\s*+(?:\\(|/\\*|--)");

  private RoutineCalls() {}

  /**
   * Returns the routines that {@code storedText} calls, and those that their bodies name. A quoted
   * body is resolved only when it runs, so every overload counts: in the caller's schema, in {@code
   * public}, and in each schema that the caller's text or settings mention.
   */
  public static List<RoutineDefinition> findReachable(Catalog catalog, String storedText) {
    Set<RoutineDefinition> found = new LinkedHashSet<>();
    STORED_CALL
        .matcher(storedText)
        .results()
        .map(call ->
            catalog.find(
                RoutineDefinition.class,
                RoutineDefinition.findStoredOid(QualifiedName.of(call.group(), ""))))
        .filter(Objects::nonNull)
        .forEach(found::add);
    List<RoutineDefinition> routines = new ArrayList<>(found);
    for (int index = 0; index < routines.size(); index++) {
      listCallees(catalog, routines.get(index)).stream().filter(found::add).forEach(routines::add);
    }
    return routines;
  }

  /** Returns whether {@code storedText} calls a routine that {@code catalog} lacks. */
  static boolean callsDroppedRoutine(Catalog catalog, String storedText) {
    return STORED_CALL
        .matcher(storedText)
        .results()
        .anyMatch(call ->
            catalog.find(RoutineDefinition.class, (int) Long.parseLong(call.group(1))) == null);
  }

  private static List<RoutineDefinition> listCallees(Catalog catalog, RoutineDefinition caller) {
    String text =
        (caller.body().source() + caller.attributes().settings()).toLowerCase(Locale.ROOT);
    List<Schema> schemas =
        catalog.list(Schema.class).stream()
            .filter(schema ->
                schema.oid() == caller.schemaOid()
                    || schema.name().equals("public")
                    || text.contains(schema.name().toLowerCase(Locale.ROOT)))
            .toList();
    return CALLED_NAME
        .matcher(caller.body().source())
        .results()
        .map(call ->
            call.group(1) == null
                ? call.group(2).toLowerCase(Locale.ROOT)
                : call.group(1).replace("\"\"", "\""))
        .distinct()
        .flatMap(name ->
            schemas.stream().flatMap(schema -> catalog.findRoutines(schema.oid(), name).stream()))
        .toList();
  }
}
