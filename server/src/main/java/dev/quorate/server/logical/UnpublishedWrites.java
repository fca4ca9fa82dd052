package dev.quorate.server.logical;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the tables that a transaction writes, without annotations: those of a dropped publication
 * have none.
 */
final class UnpublishedWrites {
  private UnpublishedWrites() {}

  /**
   * Returns the storage IDs of each run of stored writes in {@code payload}, by the number of the
   * annotations before it. A run outside tables and indexes has an empty set.
   */
  static Map<Integer, Set<Integer>> extractStorageIds(ByteBuffer payload) {
    Map<Integer, Set<Integer>> idsByIndex = new HashMap<>();
    int[] annotationCount = {0};
    Payload.decodeChanges(
        payload,
        change -> {
          if (ReservedKeys.isAnnotation(change.key())) {
            annotationCount[0]++;
          } else if (change.kind() != Change.Kind.DELETE_RANGE) {
            Set<Integer> ids = idsByIndex.computeIfAbsent(annotationCount[0], _ -> new HashSet<>());
            if (KeySpace.DATA.contains(change.key())) {
              ids.add(KeySpace.getId(change.key()));
            }
          }
        });
    return idsByIndex;
  }

  /** Returns the content of a {@link Annotation.Kind#WRITTEN_STORAGE}. */
  static Set<Integer> decodeStorageIds(Annotation annotation) {
    Set<Integer> storageIds = new HashSet<>();
    for (ByteBuffer input = ByteBuffer.wrap(annotation.content()); input.hasRemaining(); ) {
      storageIds.add(input.getInt());
    }
    return storageIds;
  }

  static List<Table> listWrittenTables(Catalog catalog, Set<Integer> storageIds) {
    return catalog.list(Table.class).stream()
        .filter(table -> storageIds.contains(table.storageId()))
        .toList();
  }

  /**
   * Returns the tables of {@code changedOids} whose rows may differ between the two catalogs. A
   * TRUNCATE, a bulk load and CREATE TABLE AS write only a new storage ID. So does a rewrite, but
   * that changes the definition too.
   */
  static List<Table> listReplacedTables(Catalog before, Catalog after, Set<Integer> changedOids) {
    List<Table> tables = new ArrayList<>();
    for (int oid : changedOids) {
      Table old = before.find(Table.class, oid);
      Table table = after.find(Table.class, oid);
      if (table != null
          && (old == null || (old.storageId() != table.storageId() && hasSameLayout(old, table)))) {
        tables.add(table);
      }
    }
    return tables;
  }

  private static boolean hasSameLayout(Table old, Table table) {
    return old.columns().equals(table.columns()) && listIndexOids(old).equals(listIndexOids(table));
  }

  private static List<Integer> listIndexOids(Table table) {
    return table.indexes().stream().map(Index::oid).toList();
  }
}
