package dev.quorate.sql.catalog;

/** A namespace of relations and types. */
public record Schema(int oid, String name, Acl acl) implements CatalogObject {
  /** Returns whether this is {@code pg_catalog} or {@code information_schema}. */
  public boolean isSystem() {
    return oid == Catalog.PG_CATALOG_OID || oid == Catalog.INFORMATION_SCHEMA_OID;
  }

  public boolean isTemporary() {
    return oid == Catalog.TEMPORARY_SCHEMA_OID;
  }
}
