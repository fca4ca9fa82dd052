package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.stream.Stream;

/** The default B-tree operator class of each type, which tools join to list a table's indexes. */
final class OperatorClasses {
  /** The OID of a class is this plus the OID of its input type. */
  private static final int BASE_OID = 7_000;

  private OperatorClasses() {}

  static int getOid(DataType keyType) {
    return BASE_OID + getInputType(keyType).getOid();
  }

  static void writeClasses(CatalogRowBuilder rows) {
    Stream<DataType> keyTypes = Types.listTypes().stream().filter(DataType::isComparable);
    Stream.concat(keyTypes.map(OperatorClasses::getInputType), Stream.of(Types.ANYENUM))
        .distinct()
        .forEach(type ->
            rows.addRow()
                .set("oid", getOid(type))
                .set("opcmethod", SystemOids.BTREE_ACCESS_METHOD)
                .set("opcname", type.getName().replaceFirst("^any", "") + "_ops")
                .set("opcnamespace", Catalog.PG_CATALOG_OID)
                .set("opcowner", Catalog.BOOTSTRAP_ROLE_OID)
                .set("opcfamily", 0)
                .set("opcintype", type.getOid())
                .set("opcdefault", true)
                .set("opckeytype", 0));
  }

  private static DataType getInputType(DataType keyType) {
    if (keyType.isArray()) {
      return Types.ANYARRAY;
    }
    if (keyType.getCategory() == TypeCategory.ENUM) {
      return Types.ANYENUM;
    }
    if (keyType.getCategory() == TypeCategory.RANGE) {
      return keyType.isRange() ? Types.ANYRANGE : Types.ANYMULTIRANGE;
    }
    if (keyType.isRow()) {
      return Types.RECORD;
    }
    if (keyType.is(Types.VARCHAR)) {
      return Types.TEXT;
    }
    return keyType.is(Types.CIDR) ? Types.INET : keyType;
  }
}
