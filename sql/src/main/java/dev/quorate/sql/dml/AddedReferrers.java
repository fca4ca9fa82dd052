package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The foreign keys to one table that a trigger or a function has added while a statement writes it,
 * as by creating a partition of a referencing table.
 */
final class AddedReferrers {
  private record Entry(Catalog catalog, List<ForeignKeyEnforcer> enforcers) {}

  private final Table table;
  private final Set<Integer> plannedKeyOids;
  private volatile @Nullable Entry cached;

  AddedReferrers(Catalog planned, Table table) {
    this.table = table;
    plannedKeyOids =
        planned.getReferrersOfRows(table).stream()
            .map(referrer -> referrer.foreignKey().oid())
            .collect(Collectors.toUnmodifiableSet());
  }

  List<ForeignKeyEnforcer> listEnforcers(ExecutionContext context) {
    Catalog catalog = context.withCurrentCatalog().getCatalog();
    Entry entry = cached;
    if (entry == null || !entry.catalog().equals(catalog)) {
      entry =
          new Entry(
              catalog,
              catalog.getReferrersOfRows(table).stream()
                  .filter(referrer ->
                      !referrer.table().isPartitioned()
                          && !plannedKeyOids.contains(referrer.foreignKey().oid()))
                  .map(referrer -> ForeignKeyEnforcer.forReferencedTable(catalog, table, referrer))
                  .toList());
      cached = entry;
    }
    return entry.enforcers();
  }
}
