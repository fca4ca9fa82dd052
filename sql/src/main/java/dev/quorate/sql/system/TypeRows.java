package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** The rows that describe types. */
final class TypeRows {
  private TypeRows() {}

  static void writeTypes(Catalog catalog, CatalogRowBuilder rows) {
    for (DataType type : Types.listTypes()) {
      writeType(rows, type, Catalog.PG_CATALOG_OID, Catalog.BOOTSTRAP_ROLE_OID);
    }
    for (UserType definition : catalog.list(UserType.class)) {
      DataType type = definition.toDataType();
      writeType(rows, type, definition.schemaOid(), definition.ownerOid());
      if (definition instanceof DomainType domain) {
        writeDomain(catalog, rows, domain);
      }
      writeType(rows, type.getArrayType(), definition.schemaOid(), definition.ownerOid());
    }
    for (Relation relation : RelationRows.listRelations(catalog)) {
      if (relation.hasRowType()) {
        DataType type = relation.getRowType();
        writeType(rows, type, relation.schemaOid(), relation.acl().ownerOid());
        rows.set("typrelid", relation.oid());
        writeType(rows, type.getArrayType(), relation.schemaOid(), relation.acl().ownerOid());
      }
    }
  }

  private static void writeDomain(Catalog catalog, CatalogRowBuilder rows, DomainType domain) {
    DataType baseType = domain.baseType();
    String stored = domain.defaultValue();
    String defaultValue =
        stored == null
            ? null
            : RelationRows.printDefault(catalog, Parser.parseExpression(stored), baseType);
    rows.set("typtype", "d")
        .set("typispreferred", false)
        .set("typnotnull", domain.notNull())
        .set("typbasetype", baseType.getDeclaredOid())
        .set("typtypmod", baseType.getDeclaredTypmod())
        .set("typndims", baseType.isSubarray() ? 1 : 0)
        .set("typdefaultbin", defaultValue)
        .set("typdefault", defaultValue);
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

  static void writeRanges(Catalog catalog, CatalogRowBuilder rows) {
    List<RangeFamily> families = new ArrayList<>(Types.RANGE_FAMILIES);
    catalog.list(RangeType.class).stream()
        .filter(type -> !type.multirange())
        .forEach(type -> families.add(type.toDataType().getRangeFamily()));
    for (RangeFamily family : families) {
      rows.addRow()
          .set("rngtypid", family.range().getOid())
          .set("rngsubtype", family.subtype().getDeclaredOid())
          .set("rngmultitypid", family.multirange().getOid())
          .set("rngcollation", getCollationOid(family.subtype()))
          .set("rngsubopc", OperatorClasses.getOid(family.subtype()))
          .set("rngcanonical", 0)
          .set("rngsubdiff", 0);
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
        .set("oid", type.getDeclaredOid())
        .set("typname", type.getDeclaredName())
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
              case COMPOSITE -> "c";
              case ENUM -> "e";
              case RANGE -> type.isRange() ? "r" : "m";
              case PSEUDO, UNKNOWN -> "p";
              default -> "b";
            });
    if (type.isArray() && !type.isDomain()) {
      rows.set("typelem", type.getElementType().getDeclaredOid())
          .set("typinput", Procedures.ARRAY_IN)
          .set("typreceive", Procedures.ARRAY_RECV);
    }
  }
}
