package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog rows and the functions that describe partitioned tables. */
final class PartitionRows {
  private PartitionRows() {}

  static void writeInheritance(Catalog catalog, CatalogRowBuilder rows) {
    for (Relation relation : RelationRows.listRelations(catalog)) {
      int parentOid = findParentOid(catalog, relation);
      if (parentOid != 0) {
        rows.addRow()
            .set("inhrelid", relation.oid())
            .set("inhparent", parentOid)
            .set("inhseqno", 1)
            .set("inhdetachpending", false);
      }
    }
  }

  static void writePartitionedTables(Catalog catalog, CatalogRowBuilder rows) {
    for (Table table : catalog.list(Table.class)) {
      PartitionKey key = table.partitionKey();
      if (key != null) {
        rows.addRow()
            .set("partrelid", table.oid())
            .setCode("partstrat", Character.toLowerCase(key.strategy().name().charAt(0)))
            .set("partnatts", key.keys().size())
            .set(
                "partdefid", Math.max(PartitionTree.of(catalog, table).getMap().getDefaultOid(), 0))
            .setIntegers("partattrs", key.keys().stream().mapToInt(part -> part.position() + 1), 0)
            .setIntegers(
                "partclass",
                key.keys().stream().mapToInt(part -> OperatorClasses.getOid(part.type())),
                0)
            .setIntegers(
                "partcollation",
                key.keys().stream().mapToInt(part -> TypeRows.getCollationOid(part.type())),
                0)
            .set(
                "partexprs",
                key.getExpressions().isEmpty()
                    ? null
                    : "ROW(" + String.join(", ", key.getExpressions()) + ")");
      }
    }
  }

  /** Completes the row of {@code relation} in {@code pg_class}. */
  static void addClassColumns(Catalog catalog, Relation relation, CatalogRowBuilder rows) {
    if (isPartitioned(catalog, relation)) {
      rows.set("relkind", relation instanceof Index ? "I" : "p")
          .set("relfilenode", 0)
          .set("relhassubclass", !listChildren(catalog, relation).isEmpty());
      if (relation instanceof Table) {
        rows.set("relam", 0);
      }
    }
    rows.set("relispartition", findParentOid(catalog, relation) != 0);
    if (relation instanceof Table table && table.partition() != null) {
      rows.set("relpartbound", PartitionPrinter.BOUND_PREFIX + table.oid());
    }
  }

  static void defineFunctions(CatalogFunctions functions) {
    functions.define(
        "pg_get_partkeydef(oid) text",
        call ->
            call.findObject(Relation.class) instanceof Table table && table.isPartitioned()
                ? new PartitionPrinter(call.context()).printKey(table)
                : null);
    functions.define(
        "pg_get_partition_constraintdef(oid) text",
        call ->
            call.findObject(Relation.class) instanceof Table table
                ? new PartitionPrinter(call.context()).printConstraint(table)
                : null);
    functions.define(
        "pg_partition_root(regclass) regclass",
        call -> listAncestry(call).stream().reduce((_, parent) -> parent).orElse(null));
    functions
        .getBuilder()
        .define("pg_partition_ancestors(regclass) relid regclass")
        .markStable()
        .asSetReturning((context, arguments) ->
            listAncestry(new CatalogFunctions.Call(ExecutionContext.from(context), arguments))
                .iterator());
    functions.defineTable(
        "pg_partition_tree(regclass) (relid regclass, parentrelid regclass, isleaf bool, level int4)",
        PartitionRows::listTree);
  }

  private static List<Object> listAncestry(CatalogFunctions.Call call) {
    List<Object> oids = new ArrayList<>();
    for (Relation relation = findMember(call);
        relation != null;
        relation =
            call.getCatalog().find(Relation.class, findParentOid(call.getCatalog(), relation))) {
      oids.add((long) relation.oid());
    }
    return oids;
  }

  private static List<Object[]> listTree(CatalogFunctions.Call call) {
    Catalog catalog = call.getCatalog();
    List<Object[]> rows = new ArrayList<>();
    List<Relation> relations = Stream.ofNullable(findMember(call)).toList();
    for (long level = 0; !relations.isEmpty(); level++) {
      for (Relation relation : relations) {
        long parentOid = findParentOid(catalog, relation);
        rows.add(
            new Object[] {
              (long) relation.oid(),
              parentOid == 0 ? null : parentOid,
              !isPartitioned(catalog, relation),
              level
            });
      }
      relations =
          relations.stream().flatMap(relation -> listChildren(catalog, relation).stream()).toList();
    }
    return rows;
  }

  /** Returns the relation of the first argument, if it is partitioned or a partition. */
  private static @Nullable Relation findMember(CatalogFunctions.Call call) {
    Relation relation = call.findObject(Relation.class);
    return relation != null
            && (isPartitioned(call.getCatalog(), relation)
                || findParentOid(call.getCatalog(), relation) != 0)
        ? relation
        : null;
  }

  private static boolean isPartitioned(Catalog catalog, Relation relation) {
    return relation instanceof Index index
        ? catalog.get(Table.class, index.tableOid()).isPartitioned()
        : relation instanceof Table table && table.isPartitioned();
  }

  /** Returns the table or index of which {@code relation} is a partition, or 0. */
  static int findParentOid(Catalog catalog, Relation relation) {
    return switch (relation) {
      case Index index -> catalog.get(Table.class, index.tableOid()).findInheritedOid(index);
      case Table table when table.partition() != null -> table.partition().parentOid();
      default -> 0;
    };
  }

  private static List<Relation> listChildren(Catalog catalog, Relation relation) {
    return relation instanceof Index index
        ? catalog.getPartitions(catalog.get(Table.class, index.tableOid())).stream()
            .<Relation>map(partition -> partition.findInheritor(Index.class, index))
            .filter(Objects::nonNull)
            .toList()
        : List.copyOf(catalog.getPartitions((Table) relation));
  }
}
