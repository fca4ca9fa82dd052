package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Parses the statements that only name objects: {@code DROP}, {@code TRUNCATE} and {@code COMMENT}.
 */
final class ObjectParser {
  /** The other kinds of object in PostgreSQL, by their first keyword. */
  private static final Map<String, String> UNSUPPORTED_KINDS =
      Stream.of(
              "ACCESS METHOD",
              "CAST",
              "COLLATION",
              "CONSTRAINT TRIGGER",
              "CONVERSION",
              "DEFAULT PRIVILEGES",
              "EVENT TRIGGER",
              "FOREIGN DATA",
              "LANGUAGE",
              "LARGE OBJECT",
              "OPERATOR",
              "PARAMETER",
              "PROCEDURAL LANGUAGE",
              "RECURSIVE VIEW",
              "RULE",
              "SERVER",
              "STATISTICS",
              "SYSTEM",
              "TABLESPACE",
              "TEXT SEARCH",
              "TRANSFORM",
              "TRIGGER",
              "TRUSTED LANGUAGE")
          .collect(
              Collectors.toMap(kind -> kind.split(" ")[0].toLowerCase(Locale.ROOT), kind -> kind));

  private ObjectParser() {}

  static DdlStatement parseReindex(TokenStream tokens) {
    tokens.expect("reindex");
    if (tokens.isAt("(")) {
      OptionParser.parseUtilityOptions(tokens);
    }
    for (String scope : List.of("schema", "database", "system")) {
      tokens.refuse(scope, "REINDEX of more than one table");
    }
    ObjectKind kind = tokens.expectEither("table", "index") ? ObjectKind.TABLE : ObjectKind.INDEX;
    boolean isConcurrent = tokens.accept("concurrently");
    return new DdlStatement.Reindex(kind, tokens.parseQualifiedName(), isConcurrent);
  }

  /** Parses what follows {@code EXTENSION}. */
  static DdlStatement parseCreateExtension(TokenStream tokens) {
    boolean ifNotExists = CreateParser.parseIfNotExists(tokens);
    String name = tokens.parseName();
    String schema = null;
    tokens.accept("with");
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("schema")) {
        schema = tokens.parseName();
      } else if (tokens.expectEither("version", "cascade")) {
        tokens.parseWordOrString();
      }
    }
    return new DdlStatement.CreateExtension(name, ifNotExists, schema);
  }

  /** Parses the kind of the object that {@code command} acts on. */
  static ObjectKind parseKind(TokenStream tokens, String command) {
    refuseUnsupportedKind(tokens, command);
    if (tokens.accept("user") || tokens.accept("group")) {
      if (tokens.isAt("mapping", "for") || tokens.isAt("mapping", "if")) {
        throw tokens.createUnsupportedError(command + " USER MAPPING");
      }
      return ObjectKind.ROLE;
    }
    tokens.require(!tokens.isAt("column"));
    return tokens.expectKeywords(ObjectKind.values());
  }

  static void refuseUnsupportedKind(TokenStream tokens, String command) {
    String kind = UNSUPPORTED_KINDS.get(tokens.peek().getSyntax());
    if (kind != null) {
      throw tokens.createUnsupportedError(command + " " + kind);
    }
  }

  /** Parses a name, which has a schema only if objects of {@code kind} belong to one. */
  static QualifiedName parseObjectName(TokenStream tokens, ObjectKind kind) {
    Position position = tokens.getPosition();
    return switch (kind) {
      case ROLE -> new QualifiedName(null, RoleParser.parseRole(tokens), position);
      case SCHEMA, DATABASE, EXTENSION -> new QualifiedName(null, tokens.parseName(), position);
      default -> tokens.parseQualifiedName();
    };
  }

  static boolean parseCascade(TokenStream tokens) {
    return tokens.acceptEither("cascade", "restrict");
  }

  static DdlStatement parseDrop(TokenStream tokens) {
    tokens.expect("drop");
    if (tokens.accept("trigger")) {
      return TriggerParser.parseDrop(tokens);
    }
    if (tokens.accept("publication")) {
      return PublicationParser.parseDrop(tokens);
    }
    if (tokens.accept("subscription")) {
      return SubscriptionParser.parseDrop(tokens);
    }
    if (tokens.accept("database")) {
      return DatabaseParser.parseDrop(tokens);
    }
    if (tokens.isAt("owned")) {
      return RoleParser.parseDropOwned(tokens);
    }

    if (tokens.accept("policy")) {
      return PolicyParser.parseDrop(tokens);
    }
    ObjectKind kind = parseKind(tokens, "DROP");
    if (kind.isRoutine()) {
      return RoutineParser.parseDrop(tokens, kind);
    }
    boolean concurrently = kind == ObjectKind.INDEX && tokens.accept("concurrently");
    boolean ifExists = tokens.accept("if", "exists");
    List<QualifiedName> names = tokens.parseList(() -> parseObjectName(tokens, kind));
    return new DdlStatement.Drop(kind, names, ifExists, parseCascade(tokens), concurrently);
  }

  static DdlStatement parseCluster(TokenStream tokens) {
    tokens.expect("cluster");
    if (tokens.isAt("(")) {
      OptionParser.parseUtilityOptions(tokens);
    }
    tokens.accept("verbose");
    if (tokens.isAtStatementEnd()) {
      return new DdlStatement.Cluster(null, null);
    }
    QualifiedName name = tokens.parseQualifiedName();
    return tokens.accept("on")
        ? new DdlStatement.Cluster(tokens.parseQualifiedName(), name.name())
        : new DdlStatement.Cluster(name, tokens.accept("using") ? tokens.parseName() : null);
  }

  static DdlStatement parseRefresh(TokenStream tokens) {
    tokens.expect("refresh", "materialized", "view");
    boolean concurrently = tokens.accept("concurrently");
    return new DdlStatement.RefreshMaterializedView(
        tokens.parseQualifiedName(),
        concurrently,
        tokens.accept("with", "data") || !tokens.accept("with", "no", "data"));
  }

  static DdlStatement parseTruncate(TokenStream tokens) {
    tokens.expect("truncate");
    tokens.accept("table");
    List<QualifiedName> tables = tokens.parseList(tokens::parseTableName);
    boolean restartIdentity =
        !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
    return new DdlStatement.Truncate(tables, restartIdentity, parseCascade(tokens));
  }

  static DdlStatement parseComment(TokenStream tokens) {
    tokens.expect("comment", "on");
    if (tokens.accept("trigger")) {
      return TriggerParser.parseComment(tokens);
    }
    if (tokens.accept("publication")) {
      return PublicationParser.parseComment(tokens);
    }
    if (tokens.accept("subscription")) {
      return SubscriptionParser.parseComment(tokens);
    }
    if (tokens.accept("policy")) {
      return PolicyParser.parseComment(tokens);
    }

    ObjectKind kind;
    QualifiedName name;
    String member = null;
    if (tokens.accept("column")) {
      kind = ObjectKind.COLUMN;
      Position position = tokens.getPosition();
      List<String> names = tokens.parseDottedNames();
      member = names.removeLast();
      if (names.isEmpty()) {
        throw tokens.createSyntaxError("column name must be qualified");
      }
      name = Identifiers.toQualifiedName(names, position);
    } else if (tokens.accept("constraint")) {
      member = tokens.parseName();
      tokens.expect("on");
      kind =
          !tokens.peek(1).is("is") && !tokens.peek(1).is(".") && tokens.accept("domain")
              ? ObjectKind.DOMAIN
              : ObjectKind.CONSTRAINT;
      name = tokens.parseQualifiedName();
    } else {
      kind = parseKind(tokens, "COMMENT ON");
      if (kind.isRoutine()) {
        return RoutineParser.parseComment(tokens, kind);
      }
      name = parseObjectName(tokens, kind);
    }
    tokens.expect("is");
    return new DdlStatement.Comment(
        kind, name, member, tokens.accept("null") ? null : tokens.parseString());
  }
}
