package dev.quorate.sql.codec;

import dev.quorate.sql.type.DataType;

/** A column of an index key and its sort order. */
public record KeyColumn(DataType type, boolean isDescending, boolean isNullsFirst) {
  /** Returns a column in the default order: ascending, nulls last. */
  public static KeyColumn createAscending(DataType type) {
    return new KeyColumn(type, false, false);
  }
}
