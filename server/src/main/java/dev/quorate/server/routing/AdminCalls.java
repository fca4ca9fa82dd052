package dev.quorate.server.routing;

import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import java.util.Set;

/** Recognizes the administrative statements that neither read nor write anything transactional. */
final class AdminCalls {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "quorate_status",
          "quorate_switchover",
          "quorate_add_learner",
          "quorate_promote_learner",
          "quorate_remove_member");

  private AdminCalls() {}

  /** Returns whether {@code request} is one such call with constant arguments, and nothing else. */
  static boolean isStandaloneCall(Request request) {
    SqlStatement statement = request.findStatement();
    return statement != null
        && statement.getSyntaxTree() instanceof Query query
        && query.body() instanceof Query.Select select
        && select.from().isEmpty()
        && select.items().size() == 1
        && select.items().getFirst().expression() instanceof Expr.FunctionCall call
        && FUNCTION_NAMES.contains(call.name().name())
        && call.arguments().stream().allMatch(AdminCalls::isConstant)
        && select.where() == null
        && select.having() == null
        && select.groupBy().isEmpty()
        && select.distinctOn().isEmpty()
        && query.equals(Query.of(select));
  }

  static boolean readsNodeStatus(Request request) {
    SqlStatement statement = request.findStatement();
    return statement != null
        && Trees.findAll(statement.getSyntaxTree(), Expr.FunctionCall.class).stream()
            .anyMatch(call -> call.name().name().equals("quorate_status"));
  }

  private static boolean isConstant(Expr argument) {
    return argument instanceof Expr.Cast cast
        ? isConstant(cast.operand())
        : argument instanceof Expr.Literal || argument instanceof Expr.Parameter;
  }
}
