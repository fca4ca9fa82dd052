package dev.quorate.sql.catalog;

import dev.quorate.sql.type.Types;

/**
 * Repairs a catalog that was stored before cluster version 3, when an enum could be dropped while a
 * view's column or an index's key had its type. The result depends on the stored records alone, so
 * every node gets the same one.
 */
final class DroppedTypes {
  private DroppedTypes() {}

  static Catalog repairCatalog(Catalog catalog) {
    Catalog repaired = catalog;
    for (Relation relation : catalog.list(Relation.class)) {
      if (!(relation instanceof CompositeType) && !catalog.hasTypesOf(relation)) {
        repaired = repaired.withObject(relation.oid(), repairRelation(relation, catalog));
      }
    }
    if (repaired != catalog) {
      // A later relation may have taken the name of an index that was removed here.
      for (Relation relation : repaired.list(Relation.class)) {
        repaired = repaired.withObject(relation.oid(), relation);
      }
    }
    return repaired;
  }

  /** A view stays, because others may read it. Its own query reports the missing type. */
  private static Relation repairRelation(Relation relation, Catalog catalog) {
    if (relation instanceof Table table) {
      return table.withIndexes(table.indexes().stream().filter(catalog::hasTypesOf).toList());
    }
    return ((ViewDefinition) relation)
        .withColumns(
            relation.columns().stream()
                .map(
                    column -> catalog.hasType(column.type()) ? column : column.withType(Types.TEXT))
                .toList());
  }
}
