package dev.quorate.sql.catalog;

/** A named object of the catalog. OIDs are unique across all kinds. */
public interface CatalogObject {
  int oid();

  String name();
}
