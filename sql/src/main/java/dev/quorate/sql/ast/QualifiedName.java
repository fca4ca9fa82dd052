package dev.quorate.sql.ast;

import org.jspecify.annotations.Nullable;

/** The name of a relation, type, function or collation, with its schema if one was written. */
public record QualifiedName(@Nullable String schema, String name, Position position) {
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
