package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.ast.Window.Bound;
import dev.quorate.sql.ast.Window.BoundKind;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses window specifications and validates their frame bounds. */
final class WindowParser {
  private static final Set<String> CLAUSE_KEYWORDS = Set.of("partition", "rows", "range", "groups");

  private WindowParser() {}

  static Window parseOver(TokenStream tokens) {
    return tokens.isAt("(")
        ? parseSpecification(tokens)
        : new Window(tokens.parseName(), true, List.of(), List.of(), null);
  }

  static Window parseSpecification(TokenStream tokens) {
    tokens.expect("(");
    boolean hasBase =
        tokens.peek().isName() && !CLAUSE_KEYWORDS.contains(tokens.peek().getSyntax());
    String baseName = hasBase ? tokens.parseName() : null;
    List<Expr> partitionBy =
        tokens.accept("partition", "by") ? ExpressionParser.parseExpressions(tokens) : List.of();
    Window window =
        new Window(
            baseName, false, partitionBy, QueryParser.parseOrderBy(tokens), parseFrame(tokens));
    tokens.expect(")");
    return window;
  }

  private static Window.@Nullable Frame parseFrame(TokenStream tokens) {
    Window.FrameUnit unit = tokens.acceptKeywords(Window.FrameUnit.values());
    if (unit == null) {
      return null;
    }
    Position position = tokens.getPosition();
    boolean hasEnd = tokens.accept("between");
    Bound start = parseBound(tokens);
    Bound end = new Bound(BoundKind.CURRENT_ROW, null);
    if (hasEnd) {
      tokens.expect("and");
      end = parseBound(tokens);
    }
    String problem = findBoundProblem(start.kind(), end.kind());
    if (problem != null) {
      throw position.attachTo(new SqlException(SqlState.WINDOWING_ERROR, problem));
    }
    return new Window.Frame(
        unit,
        start,
        end,
        tokens.accept("exclude")
            ? tokens.expectKeywords(Window.Exclusion.values())
            : Window.Exclusion.NO_OTHERS);
  }

  private static Bound parseBound(TokenStream tokens) {
    if (tokens.accept("current", "row")) {
      return new Bound(BoundKind.CURRENT_ROW, null);
    }
    if (tokens.accept("unbounded")) {
      return new Bound(
          tokens.expectEither("preceding", "following")
              ? BoundKind.UNBOUNDED_PRECEDING
              : BoundKind.UNBOUNDED_FOLLOWING,
          null);
    }
    Expr offset = ExpressionParser.parseExpression(tokens);
    return new Bound(
        tokens.expectEither("preceding", "following") ? BoundKind.PRECEDING : BoundKind.FOLLOWING,
        offset);
  }

  private static @Nullable String findBoundProblem(BoundKind start, BoundKind end) {
    if (start == BoundKind.UNBOUNDED_FOLLOWING) {
      return "frame start cannot be UNBOUNDED FOLLOWING";
    }
    if (end == BoundKind.UNBOUNDED_PRECEDING) {
      return "frame end cannot be UNBOUNDED PRECEDING";
    }
    if (start.compareTo(end) > 0) {
      return "frame starting from "
          + (start == BoundKind.CURRENT_ROW ? "current" : "following")
          + " row cannot have preceding rows";
    }
    return null;
  }
}
