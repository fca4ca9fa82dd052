package dev.quorate.sql.catalog;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table, index, view, sequence or virtual table. They share one namespace in each schema. */
public interface Relation extends SchemaObject {
  /**
   * The OID of a row type is that of its relation, and that of its array type differs in this bit.
   */
  int ARRAY_OID_BIT = 1 << 30;

  Acl acl();

  /** Returns the columns by position, dropped ones included. */
  List<Column> columns();

  @Override
  default List<DataType> listUsedTypes() {
    return columns().stream().map(Column::type).toList();
  }

  default boolean hasRowType() {
    return !(this instanceof Index || this instanceof Sequence);
  }

  /** Returns the composite type of the rows. Its fields are the columns that are not dropped. */
  default DataType getRowType() {
    List<DataType.@Nullable Field> fields = new ArrayList<>();
    columns()
        .forEach(column ->
            fields.add(column.dropped() ? null : new DataType.Field(column.name(), column.type())));
    return DataType.createComposite(oid(), oid() ^ ARRAY_OID_BIT, name(), fields);
  }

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
