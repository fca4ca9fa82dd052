package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Types;

/** The rows that describe types. */
final class TypeRows {
  private TypeRows() {}

  static void writeTypes(Catalog catalog, CatalogRowBuilder rows) {
    for (DataType type : Types.listTypes()) {
      writeType(rows, type, Catalog.PG_CATALOG_OID, Catalog.BOOTSTRAP_ROLE_OID);
    }
    for (EnumType enumType : catalog.list(EnumType.class)) {
      DataType type = enumType.toDataType();
      writeType(rows, type, enumType.schemaOid(), enumType.ownerOid());
      writeType(rows, type.getArrayType(), enumType.schemaOid(), enumType.ownerOid());
    }
  }

  static void writeEnumLabels(Catalog catalog, CatalogRowBuilder rows) {
    for (EnumType type : catalog.list(EnumType.class)) {
      // Sort orders are doubles. Where two round to one float4, positions keep the labels in order.
      boolean isRenumbered =
          type.labels().stream().map(label -> (float) label.sortOrder()).distinct().count()
              < type.labels().size();
      int position = 0;
      for (EnumLabel label : type.labels()) {
        position++;
        rows.addRow()
            .set("oid", label.oid())
            .set("enumtypid", type.oid())
            .set("enumsortorder", (double) (float) (isRenumbered ? position : label.sortOrder()))
            .set("enumlabel", label.name());
      }
    }
  }

  static boolean isPassedByValue(DataType type) {
    return type.getLength() > 0 && type.getLength() <= Long.BYTES;
  }

  static String getAlignment(DataType type) {
    return switch (type.getLength()) {
      case 1 -> "c";
      case 2 -> "s";
      case 8 -> "d";
      default -> "i";
    };
  }

  static String getStorage(DataType type) {
    return type.is(Types.NUMERIC) ? "m" : type.getLength() == -1 ? "x" : "p";
  }

  static int getCollationOid(DataType type) {
    if (!type.isCollatable()) {
      return 0;
    }
    return type.getCollation() == Collation.C
        ? SystemOids.C_COLLATION
        : SystemOids.DEFAULT_COLLATION;
  }

  private static void writeType(
      CatalogRowBuilder rows, DataType type, int schemaOid, int ownerOid) {
    rows.addRow()
        .set("oid", type.getOid())
        .set("typname", type.getName())
        .set("typnamespace", schemaOid)
        .set("typowner", ownerOid)
        .set("typlen", type.getLength())
        .set("typbyval", isPassedByValue(type))
        .setCode("typcategory", type.getCategory().getCode())
        .set("typispreferred", type.isPreferred())
        .set("typarray", type.getArrayOid())
        .set("typalign", getAlignment(type))
        .set("typstorage", getStorage(type))
        .set("typcollation", getCollationOid(type))
        .set(
            "typtype",
            switch (type.getCategory()) {
              case ENUM -> "e";
              case PSEUDO, UNKNOWN -> "p";
              default -> "b";
            });
    if (type.isArray()) {
      rows.set("typelem", type.getElementType().getOid())
          .set("typinput", Procedures.ARRAY_IN)
          .set("typreceive", Procedures.ARRAY_RECV);
    }
  }
}
