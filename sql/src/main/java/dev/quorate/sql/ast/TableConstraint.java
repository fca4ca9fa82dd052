package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint as written in {@code CREATE TABLE} or {@code ALTER TABLE}. */
public sealed interface TableConstraint {
  @Nullable String name();

  enum Deferral {
    NOT_DEFERRABLE,
    INITIALLY_IMMEDIATE,
    INITIALLY_DEFERRED
  }

  enum ReferentialAction {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT
  }

  record Check(@Nullable String name, Expr condition, boolean notValid, boolean noInherit)
      implements TableConstraint {}

  /**
   * {@code UNIQUE} or {@code PRIMARY KEY}.
   *
   * @param existingIndex the index of {@code USING INDEX}; {@code columns} is then empty
   */
  record Key(
      @Nullable String name,
      boolean primary,
      List<String> columns,
      List<String> includedColumns,
      boolean nullsNotDistinct,
      @Nullable String existingIndex,
      Deferral deferral)
      implements TableConstraint {}

  /** {@code EXCLUDE}, with an operator for each key of {@code index}, which names no table. */
  record Exclusion(
      @Nullable String name,
      DdlStatement.CreateIndex index,
      List<String> operators,
      Deferral deferral)
      implements TableConstraint {}

  /** A foreign key; an empty {@code referencedColumns} means the primary key. */
  record ForeignKey(
      @Nullable String name,
      List<String> columns,
      QualifiedName referencedTable,
      List<String> referencedColumns,
      boolean matchFull,
      ReferentialAction onDelete,
      List<String> onDeleteColumns,
      ReferentialAction onUpdate,
      Deferral deferral,
      boolean notValid)
      implements TableConstraint {}
}
