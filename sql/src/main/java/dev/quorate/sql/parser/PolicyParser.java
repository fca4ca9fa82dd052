package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.PolicyStatement.Command;
import java.util.List;

/** Parses the statements about policies. Each method starts after the keyword {@code POLICY}. */
final class PolicyParser {
  private PolicyParser() {}

  static DdlStatement parseCreate(TokenStream tokens) {
    PolicyStatement.Name name = parseName(tokens);
    boolean isPermissive = !tokens.accept("as") || tokens.expectEither("permissive", "restrictive");
    Command command = tokens.accept("for") ? tokens.expectKeywords(Command.values()) : Command.ALL;
    return new PolicyStatement.Create(name, isPermissive, command, parseClauses(tokens));
  }

  static DdlStatement parseAlter(TokenStream tokens) {
    PolicyStatement.Name name = parseName(tokens);
    return tokens.accept("rename", "to")
        ? new PolicyStatement.Rename(name, tokens.parseName())
        : new PolicyStatement.Alter(name, parseClauses(tokens));
  }

  static DdlStatement parseDrop(TokenStream tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    DdlStatement drop = new PolicyStatement.Drop(parseName(tokens), ifExists);
    ObjectParser.parseCascade(tokens);
    return drop;
  }

  static DdlStatement parseComment(TokenStream tokens) {
    PolicyStatement.Name name = parseName(tokens);
    tokens.expect("is");
    return new PolicyStatement.Comment(name, tokens.accept("null") ? null : tokens.parseString());
  }

  private static PolicyStatement.Name parseName(TokenStream tokens) {
    String name = tokens.parseName();
    tokens.expect("on");
    return new PolicyStatement.Name(name, tokens.parseQualifiedName());
  }

  private static PolicyStatement.Clauses parseClauses(TokenStream tokens) {
    return new PolicyStatement.Clauses(
        tokens.accept("to") ? tokens.parseList(() -> RoleParser.parseRole(tokens)) : List.of(),
        tokens.accept("using") ? ExpressionParser.parseParenthesized(tokens) : null,
        tokens.accept("with", "check") ? ExpressionParser.parseParenthesized(tokens) : null);
  }
}
