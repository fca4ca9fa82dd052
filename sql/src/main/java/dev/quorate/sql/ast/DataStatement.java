package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads or writes rows, and that can be prepared and explained. */
public sealed interface DataStatement extends Statement
    permits Query,
        DataStatement.Insert,
        DataStatement.Update,
        DataStatement.Delete,
        DataStatement.Merge {
  @Nullable With with();

  /** A column that is written; {@code path} is not empty for a part, as in {@code column[i].a}. */
  record TargetColumn(String name, List<TargetStep> path, Position position) {}

  sealed interface TargetStep {
    record Field(String name) implements TargetStep {}

    record Slice(@Nullable Expr lower, @Nullable Expr upper) implements TargetStep {}

    record Subscript(Expr index) implements TargetStep {}
  }

  /**
   * {@code column = value}, or {@code (columns) = value}.
   *
   * @param assignsFields whether {@code value} is an {@link Expr.Row} with a field for each column.
   *     Otherwise there are several {@code columns} only for an {@link Expr.ScalarSubquery}.
   */
  record Assignment(List<TargetColumn> columns, Expr value, boolean assignsFields) {}

  enum Overriding {
    NONE,
    SYSTEM_VALUE,
    USER_VALUE
  }

  /**
   * {@code ON CONFLICT}.
   *
   * @param indexKeys the columns and expressions that identify the unique index
   * @param assignments empty for {@code DO NOTHING}
   */
  record OnConflict(
      List<Expr> indexKeys,
      @Nullable Expr indexPredicate,
      @Nullable String constraintName,
      List<Assignment> assignments,
      @Nullable Expr where) {}

  /** {@code INSERT}; {@code source} is null for {@code DEFAULT VALUES}. */
  record Insert(
      @Nullable With with,
      FromItem.Relation table,
      List<TargetColumn> columns,
      Overriding overriding,
      @Nullable Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements DataStatement {}

  record Update(
      @Nullable With with,
      FromItem.Relation table,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements DataStatement {}

  record Delete(
      @Nullable With with,
      FromItem.Relation table,
      List<FromItem> using,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements DataStatement {}

  record Merge(
      @Nullable With with,
      FromItem.Relation table,
      FromItem source,
      Expr on,
      List<MergeClause> clauses)
      implements DataStatement {}

  /** {@code WHEN [NOT] MATCHED [AND condition] THEN action}. */
  record MergeClause(boolean matched, @Nullable Expr condition, MergeAction action) {}

  sealed interface MergeAction {
    record DoNothing() implements MergeAction {}

    /** The source of {@code insert} is one row of VALUES, or null. */
    record InsertRow(Insert insert) implements MergeAction {}

    record UpdateRow(List<Assignment> assignments) implements MergeAction {}

    record DeleteRow() implements MergeAction {}
  }
}
