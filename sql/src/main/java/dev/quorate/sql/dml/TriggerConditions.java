package dev.quorate.sql.dml;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The WHEN conditions of triggers. Their stored text names a column of OLD or NEW by its position,
 * so that it survives a rename.
 */
public final class TriggerConditions {
  /**
   * A condition over a frame that has the old row at slot 0, and the new one at {@code
   * firstNewSlot}.
   */
  record Compiled(Scalar condition, int firstNewSlot, int frameSize) {
    boolean test(ExecutionContext context, Object @Nullable [] oldRow, Object @Nullable [] newRow) {
      Object[] frame = new Object[frameSize];
      if (oldRow != null) {
        System.arraycopy(oldRow, 0, frame, 0, oldRow.length);
      }
      if (newRow != null) {
        System.arraycopy(newRow, 0, frame, firstNewSlot, newRow.length);
      }
      return condition.test(frame, context);
    }
  }

  private TriggerConditions() {}

  /** Returns {@code relation} as a table. For a view, that has no storage and no constraints. */
  public static Table toTable(Relation relation) {
    return relation instanceof Table table
        ? table
        : Table.createTransient(
            relation.oid(), relation.schemaOid(), relation.name(), relation.columns());
  }

  /** Binds {@code condition} with {@code binder}, which must have allocated no slot. */
  public static void check(Binder binder, Relation relation, Expr condition) {
    var _ = bind(binder, relation, condition);
  }

  static Compiled compile(ExecutionContext context, Relation relation, String text) {
    ExecutionContext stored = context.forStoredExpressions();
    return bind(
        DmlPlanner.createBinder(stored, stored.createResolver(), List.of()),
        relation,
        parseStoredText(text, relation));
  }

  private static Compiled bind(Binder binder, Relation relation, Expr condition) {
    BoundTable oldRow = binder.bindTable(toTable(relation), "old");
    BoundTable newRow = binder.bindTable(toTable(relation), "new");
    Scope scope = binder.createScope().withTable(oldRow).withTable(newRow);
    return new Compiled(
        binder.bindCondition(condition, scope, Clause.TRIGGER_CONDITION),
        newRow.getFirstSlot(),
        binder.getFrameSize());
  }

  public static String toStoredText(Expr condition, Relation relation) {
    return SqlPrinter.print(
        renameColumns(
            condition,
            name ->
                relation.findColumn(name) < 0 ? name : String.valueOf(relation.findColumn(name))));
  }

  /** Returns the condition with the present names of the columns of {@code relation}. */
  public static Expr parseStoredText(String text, Relation relation) {
    return renameColumns(
        Parser.parseExpression(text),
        name -> isPosition(name) ? relation.columns().get(Integer.parseInt(name)).name() : name);
  }

  /** Returns the positions of the columns that the stored {@code text} names. */
  public static List<Integer> findColumns(String text) {
    List<Integer> positions = new ArrayList<>();
    var _ =
        renameColumns(
            Parser.parseExpression(text),
            name -> {
              if (isPosition(name)) {
                positions.add(Integer.parseInt(name));
              }
              return name;
            });
    return positions;
  }

  /** Any other name is that of a system column. */
  private static boolean isPosition(String name) {
    return Character.isDigit(name.charAt(0));
  }

  private static Expr renameColumns(Expr condition, UnaryOperator<String> renamer) {
    return Trees.rewrite(
        condition,
        node ->
            switch (node) {
              case Expr.ColumnRef(List<String> names, Position position) when names.size() == 2 ->
                  new Expr.ColumnRef(
                      List.of(names.getFirst(), renamer.apply(names.getLast())), position);
              case Expr.FieldSelect(
                      Expr.ColumnRef(List<String> names, _),
                      String field,
                      Position position)
                  when names.size() == 1 && field != null ->
                  new Expr.ColumnRef(List.of(names.getFirst(), renamer.apply(field)), position);
              default -> node;
            });
  }
}
