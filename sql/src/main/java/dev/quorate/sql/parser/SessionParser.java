package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.SessionStatement.FetchDirection;
import dev.quorate.sql.ast.TypeName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the statements about prepared statements and cursors. */
final class SessionParser {
  private SessionParser() {}

  static SessionStatement parseStatement(TokenStream tokens) {
    String keyword = tokens.next().text();
    return switch (keyword) {
      case "prepare" -> parsePrepare(tokens);
      case "execute" ->
          new SessionStatement.Execute(
              tokens.parseName(),
              tokens.isAt("(")
                  ? tokens.parseParenthesized(() -> ExpressionParser.parseExpressions(tokens))
                  : List.of());
      case "deallocate" -> {
        if (tokens.isAt("prepare") && tokens.peek(1).isLabel()) {
          tokens.next();
        }
        yield new SessionStatement.Deallocate(parseNameOrAll(tokens));
      }
      case "discard" ->
          new SessionStatement.Discard(
              tokens.accept("temporary")
                  ? SessionStatement.DiscardTarget.TEMP
                  : tokens.expectKeywords(SessionStatement.DiscardTarget.values()));
      case "declare" -> parseDeclare(tokens);
      case "close" -> new SessionStatement.CloseCursor(parseNameOrAll(tokens));
      case "unlisten" ->
          new SessionStatement.Unlisten(tokens.accept("*") ? null : tokens.parseName());
      default -> parseFetch(tokens, keyword.equals("move"));
    };
  }

  private static @Nullable String parseNameOrAll(TokenStream tokens) {
    return tokens.accept("all") ? null : tokens.parseName();
  }

  private static SessionStatement parsePrepare(TokenStream tokens) {
    if (tokens.isAt("transaction") && tokens.peek(1).kind() == Token.Kind.STRING) {
      throw tokens.createUnsupportedError("two-phase commit");
    }
    String name = tokens.parseName();
    List<TypeName> types =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(() -> TypeParser.parseType(tokens))
            : List.of();
    tokens.expect("as");
    int start = tokens.peek().start();
    DataStatement statement = DmlParser.parseDataStatement(tokens);
    // The parameters belong to the prepared statement, and not to PREPARE.
    tokens.takeParameterCount();
    return new SessionStatement.Prepare(name, types, statement, tokens.getSourceFrom(start));
  }

  private static SessionStatement parseDeclare(TokenStream tokens) {
    String name = tokens.parseName();
    boolean binary = false;
    boolean scroll = false;
    while (!tokens.accept("cursor")) {
      if (tokens.accept("binary")) {
        binary = true;
      } else if (!tokens.accept("insensitive") && !tokens.accept("asensitive")) {
        scroll = !tokens.accept("no");
        tokens.expect("scroll");
      }
    }
    boolean hold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    int start = tokens.peek().start();
    Query query = QueryParser.parseQuery(tokens);
    return new SessionStatement.DeclareCursor(
        name, binary, scroll, hold, query, tokens.getSourceFrom(start));
  }

  private static SessionStatement parseFetch(TokenStream tokens, boolean isMove) {
    FetchDirection direction = FetchDirection.FORWARD;
    long count = 1;
    if (tokens.accept("prior")) {
      direction = FetchDirection.BACKWARD;
    } else if (tokens.isAt("first") || tokens.isAt("last")) {
      direction = FetchDirection.ABSOLUTE;
      count = tokens.next().is("first") ? 1 : -1;
    } else if (!tokens.accept("next")) {
      direction =
          Objects.requireNonNullElse(tokens.acceptKeywords(FetchDirection.values()), direction);
      boolean needsCount =
          direction == FetchDirection.ABSOLUTE || direction == FetchDirection.RELATIVE;
      if (needsCount || !tokens.peek().isLabel()) {
        count = tokens.parseSignedLong();
      } else if (tokens.accept("all")) {
        count = Long.MAX_VALUE;
      }
    }
    tokens.acceptEither("from", "in");
    return new SessionStatement.Fetch(tokens.parseName(), direction, count, isMove);
  }
}
