package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or names a policy of row-level security. */
public sealed interface PolicyStatement extends DdlStatement.Extended {
  /** The name of each constant is its keyword. */
  enum Command {
    ALL,
    SELECT,
    INSERT,
    UPDATE,
    DELETE
  }

  /** The policy {@code name} of {@code table}. */
  record Name(String name, QualifiedName table) {}

  /** {@code TO roles USING (using) WITH CHECK (check)}. An absent clause is empty or null. */
  record Clauses(List<String> roles, @Nullable Expr using, @Nullable Expr check) {}

  Name policy();

  @Override
  default String getCommand() {
    return switch (this) {
      case Create _ -> "CREATE POLICY";
      case Alter _, Rename _ -> "ALTER POLICY";
      case Drop _ -> "DROP POLICY";
      case Comment _ -> "COMMENT";
    };
  }

  record Create(Name policy, boolean isPermissive, Command command, Clauses clauses)
      implements PolicyStatement {}

  record Alter(Name policy, Clauses clauses) implements PolicyStatement {}

  record Rename(Name policy, String newName) implements PolicyStatement {}

  record Drop(Name policy, boolean ifExists) implements PolicyStatement {}

  /** A null {@code text} removes the comment. */
  record Comment(Name policy, @Nullable String text) implements PolicyStatement {}
}
