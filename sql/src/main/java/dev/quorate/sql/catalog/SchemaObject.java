package dev.quorate.sql.catalog;

/** An object whose name belongs to a schema. */
public interface SchemaObject extends CatalogObject {
  int schemaOid();
}
