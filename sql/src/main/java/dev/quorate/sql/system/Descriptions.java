package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Comment;
import dev.quorate.sql.catalog.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The comments on objects: their two catalog tables, and the functions that read them. */
final class Descriptions {
  private Descriptions() {}

  static void writeDescriptions(Catalog catalog, CatalogRowBuilder rows) {
    for (Comment comment : catalog.listComments()) {
      if (!isShared(catalog, comment)) {
        addDescription(catalog, comment, rows).set("objsubid", comment.columnNumber());
      }
    }
  }

  static void writeSharedDescriptions(Catalog catalog, CatalogRowBuilder rows) {
    for (Comment comment : catalog.listComments()) {
      if (isShared(catalog, comment)) {
        addDescription(catalog, comment, rows);
      }
    }
  }

  private static CatalogRowBuilder addDescription(
      Catalog catalog, Comment comment, CatalogRowBuilder rows) {
    return rows.addRow()
        .set("objoid", comment.objectOid())
        .set(
            "classoid",
            comment.columnNumber() > 0
                ? SystemOids.PG_CLASS
                : SystemOids.getClassOid(catalog, comment.objectOid()))
        .set("description", comment.text());
  }

  private static boolean isShared(Catalog catalog, Comment comment) {
    int classOid = SystemOids.getClassOid(catalog, comment.objectOid());
    return classOid == SystemOids.PG_AUTHID || classOid == SystemOids.PG_DATABASE;
  }

  static void defineFunctions(CatalogFunctions functions) {
    functions.define("obj_description(oid) text", call -> findComment(call, 0));
    functions.define("col_description(oid, int4) text", call -> findComment(call, call.getInt(1)));
    for (String name : List.of("obj_description", "shobj_description")) {
      functions.define(
          name + "(oid, name) text",
          call -> {
            Relation table =
                call.getCatalog().findRelation(Catalog.PG_CATALOG_OID, call.getText(1));
            return table != null
                    && table.oid() == SystemOids.getClassOid(call.getCatalog(), call.getInt(0))
                ? findComment(call, 0)
                : null;
          });
    }
  }

  private static @Nullable String findComment(CatalogFunctions.Call call, int columnNumber) {
    return call.getCatalog().getComments(call.getInt(0)).stream()
        .filter(comment -> comment.columnNumber() == columnNumber)
        .map(Comment::text)
        .findFirst()
        .orElse(null);
  }
}
