package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Comment;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The comments on objects: {@code pg_description} and the functions that read it. */
final class Descriptions {
  private Descriptions() {}

  static void writeDescriptions(Catalog catalog, CatalogRowBuilder rows) {
    for (Comment comment : catalog.listComments()) {
      rows.addRow()
          .set("objoid", comment.objectOid())
          .set("classoid", getClassOid(catalog, comment.objectOid()))
          .set("objsubid", comment.columnNumber())
          .set("description", comment.text());
    }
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
            return table != null && table.oid() == getClassOid(call.getCatalog(), call.getInt(0))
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

  /** Returns the OID of the catalog table that lists the object {@code oid}. */
  private static int getClassOid(Catalog catalog, int oid) {
    return switch (catalog.find(CatalogObject.class, oid)) {
      case Relation _ -> SystemOids.PG_CLASS;
      case Schema _ -> SystemOids.PG_NAMESPACE;
      case EnumType _ -> SystemOids.PG_TYPE;
      case Role _ -> SystemOids.PG_AUTHID;
      case null, default ->
          oid == Catalog.DATABASE_OID ? SystemOids.PG_DATABASE : SystemOids.PG_CONSTRAINT;
    };
  }
}
