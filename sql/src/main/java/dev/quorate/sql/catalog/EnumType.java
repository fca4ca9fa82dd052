package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import java.util.List;

/** A type made by {@code CREATE TYPE ... AS ENUM}; {@code labels} are in sort order. */
public record EnumType(
    int oid, int arrayOid, int schemaOid, String name, int ownerOid, List<EnumLabel> labels)
    implements UserType {
  @Override
  public DataType toDataType() {
    return DataType.createEnum(oid, arrayOid, name, labels);
  }

  public EnumType withLabels(List<EnumLabel> newLabels) {
    return new EnumType(oid, arrayOid, schemaOid, name, ownerOid, List.copyOf(newLabels));
  }

  @Override
  public EnumType withIdentity(int newSchemaOid, String newName, int newOwnerOid) {
    return new EnumType(oid, arrayOid, newSchemaOid, newName, newOwnerOid, labels);
  }
}
