package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.SubscriptionStatement;
import dev.quorate.sql.ast.SubscriptionStatement.ListChange;
import dev.quorate.sql.error.SqlException;
import java.util.List;
import java.util.function.Supplier;

/** Parses the statements about subscriptions. Each method starts after {@code SUBSCRIPTION}. */
final class SubscriptionParser {
  private SubscriptionParser() {}

  static DdlStatement parseCreate(TokenStream tokens) {
    return parseWithoutQuotingStrings(
        tokens,
        () -> {
          String name = tokens.parseName();
          tokens.expect("connection");
          String connection = tokens.parseString();
          return new SubscriptionStatement.Create(
              name, connection, parsePublications(tokens), OptionParser.parseWithOptions(tokens));
        });
  }

  static DdlStatement parseAlter(TokenStream tokens) {
    return parseWithoutQuotingStrings(tokens, () -> parseAction(tokens, tokens.parseName()));
  }

  /** Nothing depends on a subscription. */
  static DdlStatement parseDrop(TokenStream tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    DdlStatement drop = new SubscriptionStatement.Drop(tokens.parseName(), ifExists);
    ObjectParser.parseCascade(tokens);
    return drop;
  }

  static DdlStatement parseComment(TokenStream tokens) {
    String name = tokens.parseName();
    tokens.expect("is");
    return new SubscriptionStatement.Comment(
        name, tokens.accept("null") ? null : tokens.parseString());
  }

  private static DdlStatement parseAction(TokenStream tokens, String name) {
    if (tokens.accept("connection")) {
      return new SubscriptionStatement.SetConnection(name, tokens.parseString());
    }
    if (tokens.accept("refresh", "publication")) {
      return new SubscriptionStatement.Refresh(name, OptionParser.parseWithOptions(tokens));
    }
    if (tokens.isAt("enable") || tokens.isAt("disable")) {
      return new SubscriptionStatement.SetEnabled(name, tokens.expectEither("enable", "disable"));
    }
    if (tokens.accept("skip")) {
      return new SubscriptionStatement.Skip(name, OptionParser.parseStorageOptions(tokens));
    }
    if (tokens.accept("owner", "to")) {
      return new SubscriptionStatement.SetOwner(name, RoleParser.parseRole(tokens));
    }
    if (tokens.accept("rename", "to")) {
      return new SubscriptionStatement.Rename(name, tokens.parseName());
    }
    ListChange change = tokens.expectKeywords(ListChange.values());
    return change == ListChange.SET && tokens.isAt("(")
        ? new SubscriptionStatement.SetOptions(name, OptionParser.parseStorageOptions(tokens))
        : new SubscriptionStatement.ChangePublications(
            name, change, parsePublications(tokens), OptionParser.parseWithOptions(tokens));
  }

  private static List<String> parsePublications(TokenStream tokens) {
    tokens.expect("publication");
    return tokens.parseList(tokens::parseName);
  }

  /** A syntax error quotes its token, which can be a misplaced string with a password. */
  private static DdlStatement parseWithoutQuotingStrings(
      TokenStream tokens, Supplier<DdlStatement> parser) {
    try {
      DdlStatement statement = parser.get();
      tokens.require(tokens.isAtStatementEnd());
      return statement;
    } catch (SqlException e) {
      String message = String.valueOf(e.getMessage());
      int quoteIndex = message.indexOf(" at or near \"");
      if (quoteIndex < 0) {
        throw e;
      }
      SqlException unquoted = new SqlException(e.getState(), message.substring(0, quoteIndex));
      e.getFields().forEach(unquoted::with);
      throw unquoted;
    }
  }
}
