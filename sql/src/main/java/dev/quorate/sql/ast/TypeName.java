package dev.quorate.sql.ast;

import java.util.List;

/**
 * A type as written. SQL-standard spellings become their {@code pg_catalog} names: {@code integer}
 * is {@code pg_catalog.int4}, {@code char} is {@code pg_catalog.bpchar} with modifier 1, and {@code
 * timestamp(6) with time zone} is {@code pg_catalog.timestamptz} with modifier 6. Other names,
 * {@code text} and {@code serial} among them, stay as written.
 *
 * @param modifiers the parenthesized integers; for {@code interval}, a mask of fields with
 *     PostgreSQL's bit values (32767 for all) and then, optionally, the precision
 */
public record TypeName(QualifiedName name, List<Integer> modifiers, boolean isArray) {
  /** Returns the type {@code pg_catalog.name}, with no modifiers. */
  public static TypeName ofBuiltin(String name) {
    return new TypeName(QualifiedName.of("pg_catalog", name), List.of(), false);
  }
}
