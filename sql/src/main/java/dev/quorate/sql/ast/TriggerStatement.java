package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or names a trigger. */
public sealed interface TriggerStatement extends DdlStatement.Extended {
  /** The name of each constant is its keywords. */
  enum Timing {
    BEFORE,
    AFTER,
    INSTEAD_OF
  }

  /** In the order in which definitions are printed. */
  enum Event {
    INSERT,
    DELETE,
    UPDATE,
    TRUNCATE
  }

  /** The values of {@code session_replication_role} under which a trigger fires. */
  enum Enablement {
    ORIGIN,
    REPLICA,
    ALWAYS,
    DISABLED
  }

  /** {@code REFERENCING OLD TABLE AS oldName NEW TABLE AS newName}. */
  record TransitionNames(@Nullable String oldName, @Nullable String newName) {
    public boolean isEmpty() {
      return oldName == null && newName == null;
    }
  }

  /**
   * {@code CREATE TRIGGER}.
   *
   * @param deferral null unless it is a constraint trigger
   * @param referencedTable the FROM of a constraint trigger
   */
  record Create(
      String name,
      boolean orReplace,
      Timing timing,
      List<Event> events,
      List<String> updateColumns,
      QualifiedName relation,
      @Nullable QualifiedName referencedTable,
      TableConstraint.@Nullable Deferral deferral,
      TransitionNames transitionNames,
      boolean isForEachRow,
      @Nullable Expr condition,
      QualifiedName function,
      List<String> arguments)
      implements TriggerStatement {
    @Override
    public String getCommand() {
      return "CREATE TRIGGER";
    }
  }

  record Rename(String name, QualifiedName relation, String newName) implements TriggerStatement {
    @Override
    public String getCommand() {
      return "ALTER TRIGGER";
    }
  }

  record Drop(String name, QualifiedName relation, boolean ifExists) implements TriggerStatement {
    @Override
    public String getCommand() {
      return "DROP TRIGGER";
    }
  }

  /** A null {@code text} removes the comment. */
  record Comment(String name, QualifiedName relation, @Nullable String text)
      implements TriggerStatement {
    @Override
    public String getCommand() {
      return "COMMENT";
    }
  }
}
