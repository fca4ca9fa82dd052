package dev.quorate.sql.catalog;

import java.util.List;

/** A table, index, view, sequence or virtual table. They share one namespace in each schema. */
public interface Relation extends CatalogObject {
  int schemaOid();

  Acl acl();

  /** Returns the columns by position, dropped ones included. */
  List<Column> columns();

  /** Returns the position of the column called {@code name}, or -1. */
  default int findColumn(String name) {
    List<Column> columns = columns();
    for (int position = 0; position < columns.size(); position++) {
      Column column = columns.get(position);
      if (!column.dropped() && column.name().equals(name)) {
        return position;
      }
    }
    return -1;
  }
}
