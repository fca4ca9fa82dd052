package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints expressions. */
final class ExpressionPrinter {
  /** Unreserved keywords that begin other syntax when a parenthesis follows them. */
  private static final Set<String> CALL_LIKE_KEYWORDS = Set.of("operator", "rollup", "cube");

  private ExpressionPrinter() {}

  static void printExpression(SqlWriter out, Expr expression) {
    printOperand(out, expression, Precedence.NONE, true);
  }

  /** Prints {@code prefix} and {@code expression}, unless that is null. */
  static void printClause(SqlWriter out, String prefix, @Nullable Expr expression) {
    if (expression != null) {
      out.write(prefix);
      printExpression(out, expression);
    }
  }

  static void printList(SqlWriter out, String prefix, List<Expr> expressions, String suffix) {
    out.writeList(prefix, expressions, element -> printExpression(out, element), suffix);
  }

  /**
   * Prints an operand of an operator at {@code level}; {@code chains} allows the same level without
   * parentheses.
   */
  static void printOperand(SqlWriter out, Expr operand, Precedence level, boolean chains) {
    Precedence own = getPrecedence(operand);

    boolean parenthesize =
        level.isAbove(own)
            || (own == level && !chains)
            || hasOptionalParentheses(out.style, operand, level);
    out.writeIf(parenthesize, "(");
    if (own == Precedence.PRIMARY || operand instanceof Expr.Literal) {
      printPrimary(out, operand);
    } else {
      printOperation(out, operand, own);
    }
    out.writeIf(parenthesize, ")");
  }

  /** Returns whether PostgreSQL encloses {@code operand} of an operator at {@code level}. */
  private static boolean hasOptionalParentheses(
      SqlWriter.Style style, Expr operand, Precedence level) {
    Precedence own = getPrecedence(operand);
    if (style == SqlWriter.Style.COMPACT || operand instanceof Expr.Literal) {
      return false;
    }
    if (operand instanceof Expr.QuantifiedSubquery || operand instanceof Expr.Exists) {
      return true;
    }
    if (style == SqlWriter.Style.PARENTHESIZED) {
      return Precedence.CAST.isAbove(own);
    }
    return switch (operand) {
      case Expr.Binary(_, Expr.Row _, Expr.Row _, _) -> true;
      case Expr.QuantifiedArray _, Expr.Collate _ -> level != Precedence.NONE;
      case Expr.Binary _ when isArithmetic(own) && isArithmetic(level) -> false;
      case Expr.Binary _,
          Expr.Unary _,
          Expr.Is _,
          Expr.IsDistinct _,
          Expr.ScalarSubquery _,
          Expr.ArraySubquery _ ->
          level.isAbove(Precedence.NOT);
      default -> false;
    };
  }

  private static boolean isArithmetic(Precedence level) {
    return level == Precedence.ADDITION || level == Precedence.MULTIPLICATION;
  }

  private static Precedence getPrecedence(Expr expression) {
    return switch (expression) {
      case Expr.Or _ -> Precedence.OR;
      case Expr.And _ -> Precedence.AND;
      case Expr.Not _ -> Precedence.NOT;
      case Expr.Is _, Expr.IsDistinct _ -> Precedence.IS;
      case Expr.Between _, Expr.InList _ -> Precedence.MEMBERSHIP;
      case Expr.Binary binary -> Precedence.ofInfixOperator(binary.operator());
      case Expr.QuantifiedArray quantified -> Precedence.ofInfixOperator(quantified.operator());
      case Expr.QuantifiedSubquery quantified -> Precedence.ofInfixOperator(quantified.operator());
      case Expr.Unary unary ->
          Precedence.ofInfixOperator(unary.operator()) == Precedence.ADDITION
              ? Precedence.SIGN
              : Precedence.OTHER_OPERATOR;
      case Expr.Collate _ -> Precedence.COLLATE;
      case Expr.Cast _ -> Precedence.CAST;
      case Expr.Literal literal
          when literal.kind() != Expr.LiteralKind.STRING && literal.text().startsWith("-") ->
          Precedence.SIGN;
      default -> Precedence.PRIMARY;
    };
  }

  private static void printOperation(SqlWriter out, Expr expression, Precedence level) {
    switch (expression) {
      case Expr.Or or -> printChain(out, or.operands(), " OR ", level);
      case Expr.And and -> printChain(out, and.operands(), " AND ", level);
      case Expr.Not not -> printAfter(out, "NOT ", not.operand(), level);
      case Expr.Unary unary -> printUnary(out, unary, level);
      case Expr.Binary binary -> {
        printLeft(out, binary.left(), level);
        printAfter(out, " " + binary.operator() + " ", binary.right(), level);
      }
      case Expr.Is is -> {
        printLeft(out, is.operand(), level);
        out.write(is.negated() ? " IS NOT " : " IS ", is.kind().name());
      }
      case Expr.IsDistinct distinct -> {
        printLeft(out, distinct.left(), level);
        printAfter(
            out,
            distinct.negated() ? " IS NOT DISTINCT FROM " : " IS DISTINCT FROM ",
            distinct.right(),
            level);
      }
      case Expr.Between between -> printBetween(out, between, level);
      case Expr.InList in -> {
        printLeft(out, in.operand(), level);
        printList(out, in.negated() ? " NOT IN (" : " IN (", in.values(), ")");
      }
      case Expr.QuantifiedArray quantified -> {
        printLeft(out, quantified.operand(), level);
        printList(
            out,
            " " + quantified.operator() + " " + quantified.quantifier() + " (",
            List.of(quantified.array()),
            ")");
      }
      case Expr.QuantifiedSubquery quantified -> {
        if (!out.isCompact()
            && quantified.operand() instanceof Expr.Row(List<Expr> fields, _)
            && fields.size() > 1) {
          printEnclosed(out, "(", fields, ")");
        } else {
          printLeft(out, quantified.operand(), level);
        }
        String test = " " + quantified.operator() + " " + quantified.quantifier() + " ";
        printSubquery(
            out, test.equals(" = ANY ") && !out.isCompact() ? " IN " : test, quantified.query());
      }
      case Expr.Collate collate -> {
        printLeft(out, collate.operand(), level);
        out.write(" COLLATE ", Identifiers.quote(collate.collation()));
      }
      case Expr.Cast cast -> {
        if (out.style == SqlWriter.Style.PARENTHESIZED
            && !isUntypedLiteral(cast.operand())
            && !((cast.operand() instanceof Expr.Row && !cast.type().name().name().equals("text"))
                || cast.operand() instanceof Expr.Star
                || (cast.operand() instanceof Expr.ArrayConstructor array
                    && array.elements().isEmpty()))) {
          printEnclosed(out, "(", List.of(cast.operand()), ")");
        } else {
          printLeft(out, cast.operand(), level);
        }
        out.write("::", SqlPrinter.print(cast.type()));
      }
      default -> throw new IllegalArgumentException("not an operation: " + expression);
    }
  }

  private static boolean isUntypedLiteral(Expr expression) {
    return expression instanceof Expr.Literal literal
        && (literal.kind() == Expr.LiteralKind.STRING || literal.kind() == Expr.LiteralKind.NULL);
  }

  private static void printSubquery(SqlWriter out, String prefix, Query query) {
    QueryPrinter.printSubquery(out, prefix, query, false);
  }

  private static void printUnary(SqlWriter out, Expr.Unary unary, Precedence level) {
    String operator = unary.operator();
    boolean isPrefix = level == Precedence.SIGN || Precedence.ofInfixOperator(operator) == level;
    printAfter(
        out, isPrefix ? operator + " " : "OPERATOR(" + operator + ") ", unary.operand(), level);
  }

  private static void printBetween(SqlWriter out, Expr.Between between, Precedence level) {
    printLeft(out, between.operand(), level);
    out.writeIf(between.negated(), " NOT");
    printAfter(
        out,
        between.symmetric() ? " BETWEEN SYMMETRIC " : " BETWEEN ",
        between.lower(),
        Precedence.COLLATE);
    printAfter(out, " AND ", between.upper(), level);
  }

  private static void printLeft(SqlWriter out, Expr operand, Precedence level) {
    printOperand(out, operand, level, level.isAbove(Precedence.MEMBERSHIP));
  }

  private static void printAfter(SqlWriter out, String prefix, Expr operand, Precedence level) {
    out.write(prefix);
    printOperand(out, operand, level, false);
  }

  private static void printChain(
      SqlWriter out, List<Expr> operands, String separator, Precedence level) {
    for (int i = 0; i < operands.size(); i++) {
      out.writeIf(i > 0, separator);
      printOperand(out, operands.get(i), level, out.style == SqlWriter.Style.PRETTY);
    }
  }

  private static void printPrimary(SqlWriter out, Expr expression) {
    switch (expression) {
      case Expr.Literal literal ->
          out.write(
              switch (literal.kind()) {
                case STRING -> "'" + literal.text().replace("'", "''") + "'";
                case NULL -> "NULL";
                default -> literal.text();
              });
      case Expr.Parameter parameter -> out.write("$" + parameter.number());
      case Expr.ColumnRef column -> out.write(joinNames(column.names()));
      case Expr.Star star ->
          out.write(joinNames(star.qualifier()), star.qualifier().isEmpty() ? "*" : ".*");
      case Expr.FieldSelect(Expr operand, var field, _) -> {
        boolean isBare =
            !out.isCompact()
                && (operand instanceof Expr.FieldSelect || operand instanceof Expr.Subscript);
        printList(out, isBare ? "" : "(", List.of(operand), isBare ? "." : ").");
        out.write(field == null ? "*" : Identifiers.quote(field));
      }
      case Expr.Subscript subscript -> {
        printArrayOperand(out, subscript.operand());
        printList(out, "[", List.of(subscript.index()), "]");
      }
      case Expr.Slice slice -> {
        printArrayOperand(out, slice.operand());
        out.write("[");
        printClause(out, "", slice.lower());
        out.write(":");
        printClause(out, out.isCompact() ? " " : "", slice.upper());
        out.write("]");
      }
      case Expr.ScalarSubquery subquery -> printSubquery(out, "", subquery.query());
      case Expr.Exists exists -> printSubquery(out, "EXISTS ", exists.query());
      case Expr.ArraySubquery array -> printSubquery(out, "ARRAY", array.query());
      case Expr.ArrayConstructor array -> printEnclosed(out, "ARRAY[", array.elements(), "]");
      case Expr.Row row -> printEnclosed(out, "ROW(", row.fields(), ")");
      case Expr.Conditional conditional ->
          printEnclosed(out, conditional.kind() + "(", conditional.arguments(), ")");
      case Expr.Case caseExpression -> printCase(out, caseExpression);
      case Expr.ValueFunction function ->
          out.write(
              function.kind().name(),
              function.precision() < 0 ? "" : "(" + function.precision() + ")");
      case Expr.FunctionCall call -> {
        if (out.isCompact() || !KeywordCallPrinter.tryPrintCall(out, call)) {
          printCall(out, call);
        }
      }
      case Expr.NamedArgument argument ->
          printClause(out, Identifiers.quote(argument.name()) + " => ", argument.value());
      case Expr.Default _ -> out.write("DEFAULT");
      case Expr.Grouping grouping -> printEnclosed(out, "GROUPING(", grouping.arguments(), ")");
      case Expr.GroupingSet set -> printGroupingSet(out, set);
      default -> throw new IllegalArgumentException("not a primary expression: " + expression);
    }
  }

  private static String joinNames(List<String> names) {
    return names.stream().map(Identifiers::quote).collect(Collectors.joining("."));
  }

  private static void printEnclosed(
      SqlWriter out, String opening, List<Expr> elements, String closing) {
    out.write(opening);
    printList(out, "", elements, "");
    out.write(closing);
  }

  private static void printGroupingSet(SqlWriter out, Expr.GroupingSet set) {
    boolean isSets = set.kind() == Expr.GroupingKind.SETS;
    out.writeList(
        isSets ? "GROUPING SETS (" : set.kind() + (out.isCompact() ? " (" : "("),
        set.elements(),
        element -> {
          if (element instanceof Expr.Row(List<Expr> fields, _)
              && (fields.size() > 1 || (isSets && fields.isEmpty()))) {
            printEnclosed(out, "(", fields, ")");
          } else {
            printExpression(out, element);
          }
        },
        ")");
  }

  private static void printArrayOperand(SqlWriter out, Expr operand) {
    boolean isBare =
        (operand instanceof Expr.ColumnRef && !out.namesParameters)
            || operand instanceof Expr.Subscript
            || operand instanceof Expr.Slice;
    printEnclosed(out, isBare ? "" : "(", List.of(operand), isBare ? "" : ")");
  }

  private static void printCase(SqlWriter out, Expr.Case expression) {
    out.breakLine(0, "");
    out.write("CASE");
    out.indentLevel += SqlWriter.ITEM_INDENT;
    printClause(out, " ", expression.operand());
    for (Expr.When branch : expression.branches()) {
      out.breakLine(0, " ");
      printClause(out, "WHEN ", branch.condition());
      printClause(out, " THEN ", branch.result());
    }
    if (expression.elseResult() != null) {
      out.breakLine(0, " ");
      printClause(out, "ELSE ", expression.elseResult());
    }
    out.indentLevel -= SqlWriter.ITEM_INDENT;
    out.breakLine(0, " ");
    out.write("END");
  }

  static void printCall(SqlWriter out, Expr.FunctionCall call) {
    QualifiedName name =
        !out.isCompact() && "pg_catalog".equals(call.name().schema())
            ? QualifiedName.of(call.name().name())
            : call.name();
    out.write(
        name.schema() == null && CALL_LIKE_KEYWORDS.contains(name.name())
            ? '"' + name.name() + '"'
            : Identifiers.quote(name),
        "(");
    out.writeIf(call.star(), "*");
    out.writeIf(call.distinct(), "DISTINCT ");
    List<Expr> arguments = call.arguments();
    for (int i = 0; i < arguments.size(); i++) {
      out.writeIf(i > 0, ", ");
      printClause(
          out, call.variadic() && i == arguments.size() - 1 ? "VARIADIC " : "", arguments.get(i));
    }
    QueryPrinter.printSortKeys(
        out, call.withinGroup() ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ", call.orderBy());
    out.write(")");
    printClause(out, " FILTER (WHERE ", call.filter());
    out.writeIf(call.filter() != null, ")");
    if (call.over() != null) {
      out.write(" OVER ");
      QueryPrinter.printWindow(out, call.over());
    }
  }
}
