package dev.quorate.sql.catalog;

import java.util.ArrayList;
import java.util.List;

/** A type made by {@code CREATE TYPE ... AS (...)}: a relation that has only its row type. */
public record CompositeType(int oid, int schemaOid, String name, Acl acl, List<Column> columns)
    implements Relation {
  public CompositeType withName(int newSchemaOid, String newName) {
    return new CompositeType(oid, newSchemaOid, newName, acl, columns);
  }

  public CompositeType withAcl(Acl newAcl) {
    return new CompositeType(oid, schemaOid, name, newAcl, columns);
  }

  public CompositeType withColumn(int position, Column column) {
    List<Column> changed = new ArrayList<>(columns);
    changed.set(position, column);
    return new CompositeType(oid, schemaOid, name, acl, List.copyOf(changed));
  }
}
