package dev.quorate.sql.binder;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import java.util.ArrayList;
import java.util.List;

/**
 * A named value: a column in scope, or an output of a query.
 *
 * @param relationOid the relation of which it is the column at {@code position}, or else 0
 */
record BoundColumn(String name, Scalar value, int relationOid, int position) {
  static BoundColumn of(String name, Scalar value) {
    return new BoundColumn(name, value, 0, -1);
  }

  static List<Scalar> getValues(List<BoundColumn> columns) {
    List<Scalar> values = new ArrayList<>(columns.size());
    columns.forEach(column -> values.add(column.value));
    return values;
  }

  static List<BoundColumn> withValues(List<BoundColumn> columns, List<? extends Scalar> values) {
    List<BoundColumn> result = new ArrayList<>(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      result.add(columns.get(i).withValue(values.get(i)));
    }
    return result;
  }

  /** Returns {@code columns} with the leading ones renamed to {@code names}. */
  static List<BoundColumn> rename(List<BoundColumn> columns, List<String> names, String owner) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s has %d columns available but %d columns specified"
              .formatted(owner, columns.size(), names.size()));
    }
    List<BoundColumn> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, columns.get(i).withName(names.get(i)));
    }
    return renamed;
  }

  BoundColumn withName(String newName) {
    return new BoundColumn(newName, value, relationOid, position);
  }

  BoundColumn withValue(Scalar newValue) {
    return new BoundColumn(name, newValue, relationOid, position);
  }
}
