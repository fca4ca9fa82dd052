package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.parser.Parser;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The ways in which an expression of a table names that table's columns and its whole row. */
final class RowReferences {
  private RowReferences() {}

  /**
   * Returns {@code expression} with unqualified columns. As in PostgreSQL, {@code (t).c} becomes
   * {@code c}, and a star in a row constructor becomes the columns that the table has now.
   */
  static Expr normalize(Table table, Expr expression) {
    return Trees.rewrite(
        expression,
        node ->
            switch (node) {
              case Expr.ColumnRef column -> createColumn(column.getColumnName(), column);
              case Expr.Star star when isWholeRow(table, star) ->
                  new Expr.Star(List.of(table.name()), star.position());
              case Expr.FieldSelect(Expr row, String field, _)
                  when field != null && isWholeRow(table, row) ->
                  createColumn(field, row);
              case Expr.Row row ->
                  new Expr.Row(
                      row.fields().stream().flatMap(field -> expandStar(table, field)).toList(),
                      row.position());
              default -> node;
            });
  }

  /** Returns the positions of the columns that {@code expression} names, in ascending order. */
  static List<Integer> findColumns(Table table, Expr expression) {
    return Trees.findAll(normalize(table, expression), Expr.class).stream()
        .map(node ->
            switch (node) {
              case Expr.ColumnRef column -> column.getColumnName();
              case Expr.FieldSelect select when selectsColumn(table, select) -> select.field();
              default -> null;
            })
        .filter(Objects::nonNull)
        .map(table::findColumn)
        .filter(position -> position >= 0)
        .distinct()
        .sorted()
        .toList();
  }

  static boolean usesWholeRow(Table table, Expr expression) {
    return Trees.anyMatch(normalize(table, expression), node -> isWholeRow(table, node));
  }

  /** Returns {@code expression} for {@code table} once its column {@code name} is renamed. */
  static Expr renameColumn(Table table, Expr expression, String name, String newName) {
    return Trees.rewrite(
        // A column with the table's name would hide the plain form of the whole row.
        newName.equals(table.name())
            ? renameTable(table, expression, newName)
            : normalize(table, expression),
        node ->
            switch (node) {
              case Expr.ColumnRef column when column.getColumnName().equals(name) ->
                  createColumn(newName, column);
              case Expr.FieldSelect select
                  when name.equals(select.field()) && selectsColumn(table, select) ->
                  new Expr.FieldSelect(select.operand(), newName, select.position());
              default -> node;
            });
  }

  /** Returns {@code expression} with each whole row of {@code table} as {@code newName.*}. */
  static Expr renameTable(Table table, Expr expression, String newName) {
    return Trees.rewrite(
        normalize(table, expression),
        node ->
            switch (node) {
              case Expr row when isWholeRow(table, row) ->
                  new Expr.Star(List.of(newName), row.position());
              // A bare star would be expanded there.
              case Expr.Row row ->
                  new Expr.Row(
                      row.fields().stream().map(RowReferences::castStar).toList(), row.position());
              default -> node;
            });
  }

  private static Expr castStar(Expr field) {
    return field instanceof Expr.Star
        ? new Expr.Cast(field, Parser.parseTypeName("record"), field.position())
        : field;
  }

  /** Returns whether {@code select} reads a field of a computed row, as {@code coalesce(t, t)}. */
  private static boolean selectsColumn(Table table, Expr.FieldSelect select) {
    return !(select.operand() instanceof Expr.Row)
        && Trees.anyMatch(select.operand(), node -> isWholeRow(table, node));
  }

  private static Stream<Expr> expandStar(Table table, Expr field) {
    boolean isStar =
        field instanceof Expr.FieldSelect select
            ? select.field() == null && isWholeRow(table, select.operand())
            : field instanceof Expr.Star && isWholeRow(table, field);
    return isStar
        ? table.getLivePositions().stream()
            .map(position -> createColumn(table.columns().get(position).name(), field))
        : Stream.of(field);
  }

  private static boolean isWholeRow(Table table, Expr expression) {
    return switch (expression) {
      case Expr.Star star -> !star.qualifier().isEmpty();
      case Expr.ColumnRef column ->
          column.getColumnName().equals(table.name()) && table.findColumn(table.name()) < 0;
      default -> false;
    };
  }

  private static Expr createColumn(String name, Expr replaced) {
    return new Expr.ColumnRef(List.of(name), replaced.position());
  }
}
