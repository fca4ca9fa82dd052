package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The rows that describe indexes and constraints. */
final class ConstraintRows {
  private static final int OPTION_DESCENDING = 1;
  private static final int OPTION_NULLS_FIRST = 2;

  private ConstraintRows() {}

  static void writeIndexes(Catalog catalog, CatalogRowBuilder rows) {
    for (Table table : catalog.list(Table.class)) {
      for (Index index : table.indexes()) {
        List<Index.Key> keys = index.keys();
        List<String> expressions =
            keys.stream().map(Index.Key::expression).filter(Objects::nonNull).toList();
        IntStream positions =
            IntStream.concat(
                keys.stream().mapToInt(Index.Key::position),
                index.includedColumns().stream().mapToInt(Integer::intValue));
        rows.addRow()
            .set("indexrelid", index.oid())
            .set("indrelid", table.oid())
            .set("indnatts", (long) keys.size() + index.includedColumns().size())
            .set("indnkeyatts", keys.size())
            .set("indisunique", index.kind() != Index.Kind.NON_UNIQUE)
            .set("indisexclusion", index.isExclusion())
            .set("indimmediate", index.deferral() == null)
            .set("indnullsnotdistinct", index.kind() == Index.Kind.UNIQUE_NULLS_NOT_DISTINCT)
            .set("indisprimary", index.isPrimary())
            .set("indisreplident", ReplicaIdentity.get(catalog, table).indexOid() == index.oid())
            .set("indisvalid", isValid(catalog, index))
            .setIntegers("indkey", positions.map(position -> position + 1), 0)
            .setIntegers(
                "indcollation",
                keys.stream().mapToInt(key -> TypeRows.getCollationOid(key.type())),
                0)
            .setIntegers(
                "indclass", keys.stream().mapToInt(key -> OperatorClasses.getOid(key.type())), 0)
            .setIntegers(
                "indoption",
                keys.stream()
                    .mapToInt(key ->
                        (key.descending() ? OPTION_DESCENDING : 0)
                            | (key.nullsFirst() ? OPTION_NULLS_FIRST : 0)),
                0)
            .set(
                "indexprs",
                expressions.isEmpty() ? null : "ROW(" + String.join(", ", expressions) + ")")
            .set("indpred", index.predicate());
      }
    }
  }

  static void writeConstraints(Catalog catalog, CatalogRowBuilder rows) {
    for (Table table : catalog.listTablesAndDomains()) {
      boolean isDomain = catalog.find(DomainType.class, table.oid()) != null;
      for (Constraint constraint : table.constraints()) {
        rows.addRow()
            .set("oid", constraint.oid())
            .set("conname", constraint.name())
            .set("connamespace", table.schemaOid())
            .set(isDomain ? "contypid" : "conrelid", table.oid())
            .set(
                "conparentid",
                constraint instanceof Constraint.Check ? 0 : table.findInheritedOid(constraint))
            .set("conislocal", table.findInheritedOid(constraint) == 0)
            .set("coninhcount", table.findInheritedOid(constraint) == 0 ? 0 : 1)
            .set("condeferrable", table.getTiming(constraint) != Constraint.Timing.NOT_DEFERRABLE)
            .set("condeferred", table.getTiming(constraint) == Constraint.Timing.INITIALLY_DEFERRED)
            .set(
                "connoinherit",
                !(constraint instanceof Constraint.Check check) || check.noInherit());
        if (!isDomain) {
          rows.setIntegers("conkey", toColumnNumbers(constraint.columns()), 1);
        }
        switch (constraint) {
          case Constraint.Check check ->
              rows.set("contype", "c")
                  .set("convalidated", check.validated())
                  .set("conbin", check.expression());
          case Constraint.Unique unique ->
              rows.set(
                      "contype",
                      unique.primary()
                          ? "p"
                          : table.getIndex(unique.indexOid()).isExclusion() ? "x" : "u")
                  .set("convalidated", true)
                  .set("conindid", unique.indexOid());
          case Constraint.ForeignKey key -> {
            rows.set("contype", "f")
                .set("convalidated", key.validated())
                .set("conindid", key.referencedIndexOid())
                .set("confrelid", key.referencedTableOid())
                .setIntegers("confkey", toColumnNumbers(key.referencedColumns()), 1)
                .set("confupdtype", getActionCode(key.onUpdate()))
                .set("confdeltype", getActionCode(key.onDelete()))
                .set("confmatchtype", key.matchFull() ? "f" : "s");
            List<Integer> onDeleteColumns = key.onDeleteColumns();
            if (onDeleteColumns != null) {
              rows.setIntegers("confdelsetcols", toColumnNumbers(onDeleteColumns), 1);
            }
          }
        }
      }
    }
  }

  private static IntStream toColumnNumbers(List<Integer> positions) {
    return positions.stream().mapToInt(position -> position + 1);
  }

  private static String getActionCode(Constraint.Action action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
      case SET_DEFAULT -> "d";
    };
  }

  /**
   * A valid index that awaits its migration still counts as valid, because pg_dump omits an invalid
   * one.
   */
  private static boolean isValid(Catalog catalog, Index index) {
    return index.valid() && catalog.getIndexState(index) != IndexState.DEFECTIVE;
  }
}
