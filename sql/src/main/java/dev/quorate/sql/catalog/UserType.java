package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;

/** A type that is not the row type of a {@link Relation}. */
public interface UserType extends SchemaObject {
  int arrayOid();

  int ownerOid();

  DataType toDataType();

  UserType withIdentity(int newSchemaOid, String newName, int newOwnerOid);
}
