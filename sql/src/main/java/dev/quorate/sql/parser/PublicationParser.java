package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.PublicationStatement;
import java.util.ArrayList;
import java.util.List;

/** Parses what follows the keyword {@code PUBLICATION} in each statement about publications. */
final class PublicationParser {
  private PublicationParser() {}

  static PublicationStatement parseCreate(TokenStream tokens) {
    String name = tokens.parseName();
    boolean allTables = tokens.accept("for", "all", "tables");
    List<PublicationStatement.Target> targets =
        !allTables && tokens.accept("for") ? parseTargets(tokens) : List.of();
    return new PublicationStatement.Create(
        name, allTables, targets, OptionParser.parseWithOptions(tokens));
  }

  static PublicationStatement parseAlter(TokenStream tokens) {
    String name = tokens.parseName();
    if (tokens.accept("rename", "to")) {
      return new PublicationStatement.Rename(name, tokens.parseName());
    }
    if (tokens.accept("owner", "to")) {
      return new PublicationStatement.SetOwner(name, RoleParser.parseRole(tokens));
    }
    if (tokens.isAt("set", "(")) {
      tokens.next();
      return new PublicationStatement.SetOptions(name, OptionParser.parseStorageOptions(tokens));
    }
    return new PublicationStatement.ChangeTargets(
        name,
        tokens.expectKeywords(PublicationStatement.TargetChange.values()),
        parseTargets(tokens));
  }

  static PublicationStatement parseDrop(TokenStream tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    List<String> names = tokens.parseList(tokens::parseName);
    ObjectParser.parseCascade(tokens);
    return new PublicationStatement.Drop(names, ifExists);
  }

  static PublicationStatement parseComment(TokenStream tokens) {
    String name = tokens.parseName();
    tokens.expect("is");
    return new PublicationStatement.Comment(
        name, tokens.accept("null") ? null : tokens.parseString());
  }

  /** A name without a keyword is of the same kind as the one before it. */
  private static List<PublicationStatement.Target> parseTargets(TokenStream tokens) {
    tokens.require(tokens.isAt("table") || tokens.isAt("tables", "in"));
    List<PublicationStatement.Target> targets = new ArrayList<>();
    boolean isSchema = false;
    do {
      isSchema = tokens.accept("tables", "in", "schema") || (!tokens.accept("table") && isSchema);
      targets.add(
          isSchema
              ? new PublicationStatement.SchemaTarget(
                  tokens.accept("current_schema") ? null : tokens.parseName())
              : new PublicationStatement.TableTarget(
                  tokens.parseTableName(),
                  tokens.parseOptionalNameList(),
                  tokens.accept("where")
                      ? tokens.parseParenthesized(() -> ExpressionParser.parseExpression(tokens))
                      : null));
    } while (tokens.accept(","));
    return List.copyOf(targets);
  }

  /** Parses what follows {@code REPLICA IDENTITY}. */
  static AlterAction parseReplicaIdentity(TokenStream tokens) {
    if (tokens.accept("using", "index")) {
      return new AlterAction.SetReplicaIdentity(
          AlterAction.SetReplicaIdentity.Kind.INDEX, tokens.parseName());
    }
    tokens.require(!tokens.isAt("index"));
    return new AlterAction.SetReplicaIdentity(
        tokens.expectKeywords(AlterAction.SetReplicaIdentity.Kind.values()), null);
  }
}
