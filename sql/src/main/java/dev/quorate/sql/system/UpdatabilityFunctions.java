package dev.quorate.sql.system;

import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions by which {@code information_schema} tells what can be written through a view. */
final class UpdatabilityFunctions {
  private static final Map<Event, Long> EVENT_BITS =
      Map.of(Event.UPDATE, 4L, Event.INSERT, 8L, Event.DELETE, 16L);

  private UpdatabilityFunctions() {}

  static void defineFunctions(CatalogFunctions functions) {
    functions.define(
        "pg_relation_is_updatable(regclass, bool) int4",
        call ->
            EVENT_BITS.entrySet().stream()
                .filter(
                    entry -> findWritableColumns(call, entry.getKey(), call.getBoolean(1)) != null)
                .mapToLong(Map.Entry::getValue)
                .sum());
    functions.define(
        "pg_column_is_updatable(regclass, int2, bool) bool",
        call -> {
          List<Integer> positions = findWritableColumns(call, Event.UPDATE, call.getBoolean(2));
          return positions != null
              && positions.contains(call.getInt(1) - 1)
              && findWritableColumns(call, Event.DELETE, call.getBoolean(2)) != null;
        });
  }

  private static @Nullable List<Integer> findWritableColumns(
      CatalogFunctions.Call call, Event event, boolean countsTriggers) {
    return switch (call.findObject(Relation.class)) {
      case Table table when !table.isMaterializedView() -> table.getLivePositions();
      case ViewDefinition view when view.oid() >= Catalog.FIRST_USER_OID ->
          WriteTarget.findWritableColumns(
              view,
              event,
              call.context(),
              relation ->
                  countsTriggers
                      && WriteTarget.hasInsteadTrigger(call.getCatalog(), relation, event));
      case null, default -> null;
    };
  }
}
