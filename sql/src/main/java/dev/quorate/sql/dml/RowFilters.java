package dev.quorate.sql.dml;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The row filters of publications. Their stored text names each column by its position, so that it
 * survives a rename.
 */
public final class RowFilters {
  private RowFilters() {}

  public static String toStoredText(Expr filter, Table table) {
    return SqlPrinter.print(renameColumns(filter, name -> "" + table.resolveColumn(name)));
  }

  /** Returns the filter with the present names of the columns of {@code table}. */
  public static Expr parseStoredText(String text, Table table) {
    return renameColumns(
        Parser.parseExpression(text), name -> table.columns().get(Integer.parseInt(name)).name());
  }

  /** Returns the positions of the columns that the stored {@code text} names. */
  public static List<Integer> findColumns(@Nullable String text) {
    return text == null
        ? List.of()
        : Trees.findAll(Parser.parseExpression(text), Expr.ColumnRef.class).stream()
            .map(reference -> Integer.parseInt(reference.getColumnName()))
            .toList();
  }

  /** Compiles the stored {@code text}, for a frame that is a row of {@code table}. */
  public static Scalar compile(ExecutionContext context, Table table, String text) {
    return new TableExpressions(context, table).compileCondition(parseStoredText(text, table));
  }

  private static Expr renameColumns(Expr filter, UnaryOperator<String> renamer) {
    return Trees.rewrite(
        filter,
        node ->
            node instanceof Expr.ColumnRef reference
                ? new Expr.ColumnRef(
                    List.of(renamer.apply(reference.getColumnName())), reference.position())
                : node);
  }
}
