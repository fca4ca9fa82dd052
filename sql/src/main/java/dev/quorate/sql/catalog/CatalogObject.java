package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import java.util.List;

/** A named object of the catalog. OIDs are unique across all kinds. */
public interface CatalogObject {
  int oid();

  String name();

  /** Returns the types that the record stores. The catalog keeps their definitions current. */
  default List<DataType> listUsedTypes() {
    return List.of();
  }
}
