package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a relation. Its {@code attnum} is its position plus one.
 *
 * @param expression the SQL text of the default, or of a {@link Generation#STORED} column
 * @param missingValue the encoded value that rows written before the column was added have, or null
 *     for NULL
 */
public record Column(
    String name,
    DataType type,
    boolean notNull,
    Generation generation,
    @Nullable String expression,
    byte @Nullable [] missingValue,
    boolean dropped) {

  /** The source of a column's value. An identity column draws from the sequence that it owns. */
  public enum Generation {
    NONE,
    IDENTITY_BY_DEFAULT,
    IDENTITY_ALWAYS,
    STORED
  }

  /** Returns a nullable column with no default. */
  public static Column of(String name, DataType type) {
    return new Column(name, type, false, Generation.NONE, null, null, false);
  }

  public boolean isIdentity() {
    return generation == Generation.IDENTITY_BY_DEFAULT || generation == Generation.IDENTITY_ALWAYS;
  }

  /** Returns whether a statement may not supply the column's value. */
  public boolean isAlwaysGenerated() {
    return generation == Generation.IDENTITY_ALWAYS || generation == Generation.STORED;
  }

  public Column withName(String newName) {
    return new Column(newName, type, notNull, generation, expression, missingValue, dropped);
  }

  public Column withType(DataType newType) {
    return new Column(name, newType, notNull, generation, expression, missingValue, dropped);
  }

  public Column withNotNull(boolean newNotNull) {
    return new Column(name, type, newNotNull, generation, expression, missingValue, dropped);
  }

  public Column withGeneration(Generation newGeneration, @Nullable String newExpression) {
    return new Column(name, type, notNull, newGeneration, newExpression, missingValue, dropped);
  }

  public Column withMissingValue(byte @Nullable [] newMissingValue) {
    return new Column(name, type, notNull, generation, expression, newMissingValue, dropped);
  }

  /** Returns this column hidden from name resolution and from {@code *}. */
  public Column asDropped() {
    return new Column(name, type, false, Generation.NONE, null, null, true);
  }
}
