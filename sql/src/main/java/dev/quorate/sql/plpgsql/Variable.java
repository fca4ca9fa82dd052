package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A variable or a parameter.
 *
 * @param slot its index in {@link Activation#values}
 * @param cursor the query of a bound cursor variable
 */
record Variable(
    String name,
    int slot,
    DataType type,
    boolean isConstant,
    boolean isNotNull,
    @Nullable BoundCursor cursor) {
  private static final Set<String> SYSTEM_COLUMNS =
      Set.of("tableoid", "ctid", "xmin", "xmax", "cmin", "cmax");

  record BoundCursor(List<Variable> parameters, SqlFragment query, boolean isScrollable) {}

  /** Returns whether its values have fields, at any depth. */
  boolean hasFields() {
    return type.contains(DataType::isRow);
  }

  /**
   * Returns the index of {@code fieldName} in {@code rowType}, a result of {@link
   * Activation#getValueType}.
   */
  int resolveField(DataType rowType, String fieldName) {
    requireAssigned(rowType);
    int index = rowType.findField(fieldName);
    if (index >= 0) {
      return index;
    }
    if (rowType.isComposite() && SYSTEM_COLUMNS.contains(fieldName)) {
      throw SqlException.unsupported("system column \"" + fieldName + "\" of a record");
    }
    throw new SqlException(
        SqlState.UNDEFINED_COLUMN, "record \"%s\" has no field \"%s\"".formatted(name, fieldName));
  }

  void requireAssigned(DataType rowType) {
    if (Conversion.isUntypedRecord(rowType)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "record \"" + name + "\" is not assigned yet")
          .with(
              SqlException.Field.DETAIL,
              "The tuple structure of a not-yet-assigned record is indeterminate.");
    }
  }
}
