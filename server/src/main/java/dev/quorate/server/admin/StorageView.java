package dev.quorate.server.admin;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** {@code quorate_storage}: the tables and indexes of all databases, with their storage IDs. */
final class StorageView {
  static final List<Column> COLUMNS =
      List.of(
          Column.of("oid", Types.OID),
          Column.of("relfilenode", Types.OID),
          Column.of("relkind", Types.TEXT),
          Column.of("datname", Types.NAME),
          Column.of("nspname", Types.NAME),
          Column.of("relname", Types.NAME),
          Column.of("ancestor_nspnames", Types.NAME.getArrayType()),
          Column.of("ancestor_relnames", Types.NAME.getArrayType()));

  private StorageView() {}

  static List<Object[]> listRows(ExecutionContext context) {
    List<Object[]> rows = new ArrayList<>();
    for (Catalog catalog : context.getCatalog().listDatabaseCatalogs()) {
      for (Table table : catalog.list(Table.class)) {
        if (!table.isPartitioned()) {
          List<Table> ancestors = catalog.listAncestry(table).stream().skip(1).toList();
          rows.add(createRow(catalog, table, table.storageId(), "r", ancestors));
          table
              .indexes()
              .forEach(
                  index -> rows.add(createRow(catalog, index, index.storageId(), "i", List.of())));
        }
      }
    }
    return rows;
  }

  private static Object[] createRow(
      Catalog catalog, Relation relation, int storageId, String kind, List<Table> ancestors) {
    return new Object[] {
      (long) relation.oid(),
      (long) storageId,
      kind,
      catalog.getDatabase().name(),
      getSchemaName(catalog, relation),
      relation.name(),
      ArrayValue.of(ancestors.stream().map(table -> getSchemaName(catalog, table)).toList()),
      ArrayValue.of(ancestors.stream().map(Table::name).toList())
    };
  }

  private static String getSchemaName(Catalog catalog, Relation relation) {
    return catalog.get(Schema.class, relation.schemaOid()).name();
  }
}
