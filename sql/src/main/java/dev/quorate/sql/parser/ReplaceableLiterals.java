package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.With;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parameters of a template that mean what a literal in their position would.
 *
 * <p>Two literals can be equal, and two parameters never are. The binder compares expressions to
 * match the keys of GROUP BY, ORDER BY, DISTINCT and ON CONFLICT, and to share repeated calls of a
 * select list. This class lists the clauses in which it compares nothing. A literal anywhere else,
 * including a clause that is added later, stays in the template.
 */
public final class ReplaceableLiterals {
  private static final Set<String> PREFIX_OPERATORS = Set.of("~", "^@");

  private final BitSet indexes = new BitSet();

  private ReplaceableLiterals() {}

  /** Returns the zero-based indexes of the parameters of {@code template} that qualify. */
  public static BitSet findIndexes(Statement template) {
    ReplaceableLiterals literals = new ReplaceableLiterals();
    literals.visit(template);
    return literals.indexes;
  }

  private void visitAll(@Nullable Object... nodes) {
    for (Object node : nodes) {
      visit(node);
    }
  }

  private void visit(@Nullable Object node) {
    switch (node) {
      case List<?> list -> list.forEach(this::visit);
      case Expr expression -> visitExpression(expression);
      case Query query -> visitQuery(query);
      case With with -> with.ctes().forEach(cte -> visit(cte.statement()));
      case SelectItem item -> visit(item.expression());
      case FromItem.Subquery subquery -> visit(subquery.query());
      case FromItem.Functions functions -> visit(functions.calls());
      case FromItem.Join join -> visitAll(join.left(), join.right(), join.on());
      case DataStatement.Insert insert ->
          visitAll(insert.with(), insert.source(), insert.onConflict(), insert.returning());
      case DataStatement.OnConflict conflict -> visitAll(conflict.assignments(), conflict.where());
      case DataStatement.Update update ->
          visitAll(
              update.with(),
              update.assignments(),
              update.from(),
              update.where(),
              update.returning());
      case DataStatement.Assignment assignment -> visit(assignment.value());
      case DataStatement.Delete delete ->
          visitAll(delete.with(), delete.using(), delete.where(), delete.returning());
      case DataStatement.Merge merge ->
          visitAll(merge.with(), merge.source(), merge.on(), merge.clauses());
      case DataStatement.MergeClause clause -> visitAll(clause.condition(), clause.action());
      case DataStatement.MergeAction.InsertRow action -> visit(action.insert());
      case DataStatement.MergeAction.UpdateRow action -> visit(action.assignments());
      case null, default -> {}
    }
  }

  private void visitQuery(Query query) {
    visit(query.with());
    switch (query.body()) {
      case Query.Values values -> visit(values.rows());
      case Query.SetOperation operation -> visitAll(operation.left(), operation.right());
      case Query.Select select -> {
        visitAll(select.from(), select.where());
        if (!select.distinct()
            && select.groupBy().isEmpty()
            && query.orderBy().isEmpty()
            && !repeatsFunction(select.items())) {
          visit(select.items());
        }
      }
    }
  }

  private void visitExpression(Expr expression) {
    switch (expression) {
      case Expr.Parameter parameter -> indexes.set(parameter.number() - 1);
      // The parser folds a sign into a literal, which can change the literal's type.
      case Expr.Unary(_, Expr.Parameter _, _) -> {}
      // A literal pattern, or a literal that decides an optional filter, can bound an index scan.
      case Expr.Binary binary when PREFIX_OPERATORS.contains(binary.operator()) ->
          visit(binary.left());
      case Expr.FunctionCall call when call.name().name().equals("starts_with") ->
          visit(call.arguments().stream().limit(1).toList());
      case Expr.Binary binary when isDecidedCoalesce(binary.right()) -> visit(binary.left());
      case Expr.And and -> visitConditions(and.operands());
      case Expr.Or or -> visitConditions(or.operands());
      case Expr.ScalarSubquery subquery -> visit(subquery.query());
      case Expr.Exists exists -> visit(exists.query());
      case Expr.ArraySubquery subquery -> visit(subquery.query());
      case Expr.QuantifiedSubquery quantified -> visitAll(quantified.operand(), quantified.query());
      case Expr.FunctionCall call -> visit(call.distinct() ? null : call.arguments());
      default -> visit(Trees.getChildren(expression));
    }
  }

  private static boolean isDecidedCoalesce(Expr expression) {
    return expression instanceof Expr.Conditional call
        && call.kind() == Expr.ConditionalKind.COALESCE
        && call.arguments().getFirst() instanceof Expr.Parameter;
  }

  /** A constant operand of AND or OR can remove the others from the plan, with their errors. */
  private void visitConditions(List<Expr> operands) {
    for (Expr operand : operands) {
      if (!Trees.findAll(operand, Expr.ColumnRef.class).isEmpty()) {
        visit(operand);
      }
    }
  }

  private static boolean repeatsFunction(List<SelectItem> items) {
    Set<String> names = new HashSet<>();
    return !Trees.findAll(items, Expr.FunctionCall.class).stream()
        .allMatch(call -> names.add(call.name().name()));
  }
}
