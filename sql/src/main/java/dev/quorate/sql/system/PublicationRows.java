package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.RowFilters;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Publications as rows of the system catalogs. */
final class PublicationRows {
  private PublicationRows() {}

  static void defineFunctions(CatalogFunctions functions) {
    functions.defineTable(
        "pg_get_publication_tables(text) (relid oid, attrs int2vector, qual pg_node_tree)",
        PublicationRows::listPublicationTables);
    functions.define(
        "pg_get_replica_identity_index(regclass) regclass",
        call -> {
          Table table = call.findObject(Table.class);
          Index index =
              table == null ? null : ReplicaIdentity.get(call.getCatalog(), table).findIndex(table);
          return index == null ? null : (Object) (long) index.oid();
        });
    functions.define(
        "pg_relation_is_publishable(regclass) bool",
        call ->
            switch (call.findObject(Relation.class)) {
              case null -> null;
              case Table table -> table.isPublishable();
              default -> false;
            });
  }

  private static List<Object[]> listPublicationTables(CatalogFunctions.Call call) {
    Publication publication = call.getCatalog().findPublication(call.getText(0));
    if (publication == null) {
      throw Publication.createMissingError(call.getText(0));
    }
    return PublishedTable.listRelations(call.getCatalog(), publication).stream()
        .map(published ->
            new Object[] {
              (long) published.relation().oid(),
              toVector(published.hasColumnList() ? published.listColumns() : List.of()),
              printFilter(published.findFilter(), published.relation())
            })
        .toList();
  }

  static void writePublications(Catalog catalog, CatalogRowBuilder rows) {
    for (Publication publication : catalog.list(Publication.class)) {
      rows.addRow()
          .set("oid", publication.oid())
          .set("pubname", publication.name())
          .set("pubowner", publication.ownerOid())
          .set("puballtables", publication.allTables())
          .set("pubviaroot", publication.viaRoot());
      for (Publication.Action action : Publication.Action.values()) {
        rows.set(
            "pub" + action.name().toLowerCase(Locale.ROOT), publication.actions().contains(action));
      }
    }
  }

  static void writeTableMembers(Catalog catalog, CatalogRowBuilder rows) {
    for (PublicationMember member : catalog.list(PublicationMember.class)) {
      Table table = catalog.find(Table.class, member.targetOid());
      if (table != null) {
        rows.addRow()
            .set("oid", member.oid())
            .set("prpubid", member.publicationOid())
            .set("prrelid", table.oid())
            .set("prqual", printFilter(member.filter(), table))
            .set("prattrs", toVector(member.columns()));
      }
    }
  }

  static void writeSchemaMembers(Catalog catalog, CatalogRowBuilder rows) {
    for (PublicationMember member : catalog.list(PublicationMember.class)) {
      if (catalog.find(Schema.class, member.targetOid()) != null) {
        rows.addRow()
            .set("oid", member.oid())
            .set("pnpubid", member.publicationOid())
            .set("pnnspid", member.targetOid());
      }
    }
  }

  static void writePublishedTables(ExecutionContext context, CatalogRowBuilder rows) {
    CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    Catalog catalog = context.getCatalog();
    for (Publication publication : catalog.list(Publication.class)) {
      for (PublishedTable published : PublishedTable.listRelations(catalog, publication)) {
        Table table = published.relation();
        String filter = printFilter(published.findFilter(), table);
        Object[] names =
            published.listColumns().stream()
                .map(position -> table.columns().get(position).name())
                .toArray();
        rows.addRow()
            .set("pubname", publication.name())
            .set("schemaname", catalog.get(Schema.class, table.schemaOid()).name())
            .set("tablename", table.name())
            .set("attnames", ArrayValue.of(names, 1))
            .set(
                "rowfilter",
                filter == null
                    ? null
                    : new DefinitionPrinter(context, false).printExpression(filter, table));
      }
    }
  }

  private static @Nullable ArrayValue toVector(List<Integer> positions) {
    return positions.isEmpty()
        ? null
        : ArrayValue.of(positions.stream().map(position -> position + 1L).toArray(), 0);
  }

  private static @Nullable String printFilter(@Nullable String filter, Table table) {
    return filter == null ? null : SqlPrinter.print(RowFilters.parseStoredText(filter, table));
  }
}
