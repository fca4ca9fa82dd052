package dev.quorate.sql.catalog;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.stream.IntStream;

/** A table, index, view, sequence or virtual table. They share one namespace in each schema. */
public interface Relation extends CatalogObject {
  int schemaOid();

  Acl acl();

  /** Returns the columns by position, dropped ones included. */
  List<Column> columns();

  default boolean isTemporary() {
    return schemaOid() == Catalog.TEMPORARY_SCHEMA_OID;
  }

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

  /** Returns the position of the column called {@code name}, or throws 42703. */
  default int resolveColumn(String name) {
    int position = findColumn(name);
    if (position < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" of relation \"" + name() + "\" does not exist");
    }
    return position;
  }

  /** Returns the positions of the columns that are not dropped. */
  default List<Integer> getLivePositions() {
    List<Column> columns = columns();
    return IntStream.range(0, columns.size())
        .filter(position -> !columns.get(position).dropped())
        .boxed()
        .toList();
  }
}
