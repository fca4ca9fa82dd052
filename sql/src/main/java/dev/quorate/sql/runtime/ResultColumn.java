package dev.quorate.sql.runtime;

import dev.quorate.sql.type.DataType;

/**
 * A column of a statement's result.
 *
 * @param tableOid the relation that the column is taken from unchanged, or 0
 * @param columnNumber its one-based position in that relation, or 0
 */
public record ResultColumn(String name, DataType type, int tableOid, int columnNumber) {
  public static ResultColumn of(String name, DataType type) {
    return new ResultColumn(name, type, 0, 0);
  }
}
