package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or names a publication. */
public sealed interface PublicationStatement extends DdlStatement.Extended {
  /** A table, or all tables of a schema, which is the current one if its name is null. */
  sealed interface Target {}

  record TableTarget(QualifiedName name, List<String> columns, @Nullable Expr filter)
      implements Target {}

  record SchemaTarget(@Nullable String name) implements Target {}

  /** The name of each constant is its keyword. */
  enum TargetChange {
    ADD,
    SET,
    DROP
  }

  @Override
  default String getCommand() {
    return switch (this) {
      case Create _ -> "CREATE PUBLICATION";
      case Drop _ -> "DROP PUBLICATION";
      case Comment _ -> "COMMENT";
      default -> "ALTER PUBLICATION";
    };
  }

  record Create(String name, boolean allTables, List<Target> targets, List<Option> options)
      implements PublicationStatement {}

  record ChangeTargets(String name, TargetChange change, List<Target> targets)
      implements PublicationStatement {}

  record SetOptions(String name, List<Option> options) implements PublicationStatement {}

  record Rename(String name, String newName) implements PublicationStatement {}

  record SetOwner(String name, String role) implements PublicationStatement {}

  record Drop(List<String> names, boolean ifExists) implements PublicationStatement {}

  /** A null {@code text} removes the comment. */
  record Comment(String name, @Nullable String text) implements PublicationStatement {}
}
