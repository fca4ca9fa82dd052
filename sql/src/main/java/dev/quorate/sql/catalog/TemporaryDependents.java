package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Removes the parts of a temporary table that depend on an object that no statement of its session
 * drops.
 */
final class TemporaryDependents {
  private TemporaryDependents() {}

  /**
   * Returns {@code original} without what calls a routine that {@code catalog} lacks. A generated
   * column keeps its values.
   */
  static Table removeDroppedCalls(Table original, Catalog catalog) {
    Predicate<String> isBroken = text -> RoutineCalls.callsDroppedRoutine(catalog, text);
    Table table = original;
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (column.expression() != null && isBroken.test(column.expression())) {
        table = table.withColumn(position, column.withGeneration(Column.Generation.NONE, null));
      }
    }
    List<Index> indexes =
        table.indexes().stream()
            .filter(index -> index.getExpressions().stream().noneMatch(isBroken))
            .toList();
    return table
        .withIndexes(indexes)
        .withConstraints(
            table.constraints().stream()
                .filter(constraint ->
                    switch (constraint) {
                      case Constraint.Check check -> !isBroken.test(check.expression());
                      case Constraint.Unique unique ->
                          indexes.stream().anyMatch(index -> index.oid() == unique.indexOid());
                      case Constraint.ForeignKey _ -> true;
                    })
                .toList());
  }

  /** Returns {@code original} without its columns of the row types of {@code droppedOids}. */
  static Table removeRowTypeColumns(Table original, Set<Integer> droppedOids) {
    Table table = original;
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (droppedOids.contains(column.type().stripArray().getDeclaredOid())) {
        if (hasDependents(table, position)) {
          throw SqlException.unsupported(
              "an index, constraint or generated column on column \"%s\", whose type is that of a table with ON COMMIT DROP"
                  .formatted(column.name()));
        }
        table = table.withColumn(position, column.asDropped().withType(Types.TEXT));
      }
    }
    return table;
  }

  private static boolean hasDependents(Table table, int position) {
    String name = table.columns().get(position).name();
    return table.constraints().stream()
            .anyMatch(constraint -> constraint.columns().contains(position))
        || table.indexes().stream()
            .anyMatch(index ->
                index.includedColumns().contains(position)
                    || index.keys().stream().anyMatch(key -> key.position() == position))
        || Stream.concat(
                table.indexes().stream().flatMap(index -> index.getExpressions().stream()),
                table.columns().stream().map(Column::expression).filter(Objects::nonNull))
            .flatMap(
                text -> Trees.findAll(Parser.parseExpression(text), Expr.ColumnRef.class).stream())
            .anyMatch(reference ->
                reference.names().contains(name) || reference.getColumnName().equals(table.name()));
  }
}
