package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Keeps the meaning of a table's stored expressions when columns get new types. The text of an
 * expression omits its implicit casts, so it gains them wherever the new types would change them.
 */
final class RetypedExpressions {
  private final Table table;
  private final Set<Integer> positions;
  private final TableExpressions oldExpressions;
  private final TableExpressions newExpressions;

  /** The tables differ in the types of the columns at {@code positions}. */
  RetypedExpressions(DdlContext context, Table oldTable, Table newTable, Set<Integer> positions) {
    this.positions = positions;
    table = newTable;
    oldExpressions = context.createExpressions(oldTable);
    newExpressions = context.createExpressions(newTable);
  }

  /** Returns the new table with the rewritten expressions. */
  Table rewriteTable() {
    Table changed = table;
    for (int position : positions) {
      changed = changed.withColumn(position, rewriteColumn(position));
    }
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      changed =
          changed.withConstraint(
              check.withExpression(
                  rewriteIfAffected(check.expression(), TableExpressions::compileCondition)));
    }
    return changed.withIndexes(table.indexes().stream().map(this::rewriteIndex).toList());
  }

  private Column rewriteColumn(int position) {
    Column column = table.columns().get(position);
    if (column.expression() == null) {
      return column;
    }
    Clause clause =
        column.generation() == Column.Generation.STORED ? Clause.GENERATED : Clause.DEFAULT;
    return column.withGeneration(
        column.generation(),
        rewriteText(
            column.expression(),
            (expressions, value) ->
                expressions.compileDerivedValue(
                    value, expressions.getTable().columns().get(position), clause)));
  }

  private Index rewriteIndex(Index index) {
    List<Index.Key> keys = new ArrayList<>(index.keys());
    keys.replaceAll(key ->
        key.expression() == null
            ? key
            : key.withSource(
                rewriteIfAffected(key.expression(), TableExpressions::compileIndexKey),
                key.name(),
                key.type()));
    return index.withDefinition(
        List.copyOf(keys),
        index.predicate() == null
            ? null
            : rewriteIfAffected(index.predicate(), TableExpressions::compileIndexPredicate));
  }

  private String rewriteIfAffected(
      String text, BiFunction<TableExpressions, Expr, Scalar> compiler) {
    return Collections.disjoint(StoredExpressions.findColumns(table, text), positions)
        ? text
        : rewriteText(text, compiler);
  }

  private String rewriteText(String text, BiFunction<TableExpressions, Expr, Scalar> compiler) {
    Expr written = Parser.parseExpression(text);
    Expr explicit = oldExpressions.addImplicitCasts(written, compiler);
    Scalar expected = compiler.apply(newExpressions, explicit);
    try {
      if (compiler.apply(newExpressions, written).equals(expected)) {
        return text;
      }
    } catch (SqlException _) {
      // The expression is valid only with its casts.
    }
    return SqlPrinter.print(explicit);
  }
}
