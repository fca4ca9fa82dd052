package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of {@code CREATE TABLE} or {@code ADD COLUMN}.
 *
 * @param generatedAs the expression of {@code GENERATED ALWAYS AS (...) STORED}
 * @param constraints those written on the column, in the form of table constraints that name it
 */
public record ColumnDefinition(
    String name,
    TypeName type,
    @Nullable QualifiedName collation,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Identity identity,
    @Nullable Expr generatedAs,
    List<TableConstraint> constraints,
    Position position) {
  /** {@code GENERATED ALWAYS AS IDENTITY}, or {@code BY DEFAULT} if {@code always} is false. */
  public record Identity(boolean always, List<SequenceOption> options) {}
}
