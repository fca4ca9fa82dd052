package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import java.util.List;

/** Prints the calls that the standard writes with keywords, such as {@code EXTRACT}. */
final class KeywordCallPrinter {
  private KeywordCallPrinter() {}

  /** Returns false if {@code call} has no such syntax. */
  static boolean tryPrintCall(SqlWriter out, Expr.FunctionCall call) {
    List<Expr> arguments = call.arguments();
    if (!"pg_catalog".equals(call.name().schema())
        || !call.equals(Expr.FunctionCall.of(call.name(), arguments))
        || arguments.stream().anyMatch(Expr.NamedArgument.class::isInstance)) {
      return false;
    }
    String name = call.name().name();
    switch (name + "/" + arguments.size()) {
      case "extract/2" -> {
        Expr field =
            arguments.getFirst() instanceof Expr.Cast cast ? cast.operand() : arguments.getFirst();
        if (!(field instanceof Expr.Literal(_, String text, _) && text.matches("[a-z]+"))) {
          return false;
        }
        printParts(out, arguments.subList(1, 2), "EXTRACT(" + text + " FROM ");
      }
      case "timezone/2" -> {
        out.write("(");
        ExpressionPrinter.printOperand(out, arguments.getLast(), Precedence.AT_TIME_ZONE, false);
        out.write(" AT TIME ZONE ");
        ExpressionPrinter.printOperand(out, arguments.getFirst(), Precedence.AT_TIME_ZONE, false);
      }
      case "position/2" -> {
        printParts(out, arguments.reversed(), "POSITION((", ") IN (");
        out.write(")");
      }
      case "overlaps/4" -> {
        printParts(out, arguments, "((", ", ", ") OVERLAPS (", ", ");
        out.write(")");
      }
      case "substring/2", "substring/3" ->
          printParts(out, arguments, "SUBSTRING(", " FROM ", " FOR ");
      case "overlay/3", "overlay/4" ->
          printParts(out, arguments, "OVERLAY(", " PLACING ", " FROM ", " FOR ");
      case "btrim/1", "ltrim/1", "rtrim/1" ->
          printParts(out, arguments, getTrimPrefix(name) + "FROM ");
      case "btrim/2", "ltrim/2", "rtrim/2" ->
          printParts(out, arguments.reversed(), getTrimPrefix(name), " FROM ");
      default -> {
        return false;
      }
    }
    out.write(")");
    return true;
  }

  private static String getTrimPrefix(String name) {
    return switch (name) {
      case "ltrim" -> "TRIM(LEADING ";
      case "rtrim" -> "TRIM(TRAILING ";
      default -> "TRIM(BOTH ";
    };
  }

  private static void printParts(SqlWriter out, List<Expr> arguments, String... prefixes) {
    for (int index = 0; index < arguments.size(); index++) {
      ExpressionPrinter.printClause(out, prefixes[index], arguments.get(index));
    }
  }
}
