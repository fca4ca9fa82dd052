package dev.quorate.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * The name of a relation, type, function or collation, with its schema if one was written.
 *
 * @param database must be that of the session; see {@code Catalog.requireOwnName}
 * @param isOnly whether ONLY precedes the name of a table, which excludes its partitions
 */
public record QualifiedName(
    @Nullable String database,
    @Nullable String schema,
    String name,
    Position position,
    boolean isOnly) {
  public QualifiedName(@Nullable String schema, String name, Position position) {
    this(null, schema, name, position, false);
  }

  public QualifiedName withOnly(boolean newIsOnly) {
    return new QualifiedName(database, schema, name, position, newIsOnly);
  }

  public static QualifiedName of(String name) {
    return new QualifiedName(null, name, Position.NONE);
  }

  public static QualifiedName of(@Nullable String schema, String name) {
    return new QualifiedName(schema, name, Position.NONE);
  }

  /** Returns the name unquoted, as error messages show it. */
  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
