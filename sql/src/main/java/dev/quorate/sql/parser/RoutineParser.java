package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.RoutineStatement.Clauses;
import dev.quorate.sql.ast.RoutineStatement.Parameter;
import dev.quorate.sql.ast.RoutineStatement.ParameterMode;
import dev.quorate.sql.ast.RoutineStatement.SettingClause;
import dev.quorate.sql.ast.RoutineStatement.Signature;
import dev.quorate.sql.ast.RoutineStatement.TypeReference;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Parses the statements about functions and procedures. */
final class RoutineParser {
  private static final int MAX_PARAMETER_COUNT = 1600;
  private static final Clauses NO_CLAUSES = new Clauses(List.of(), List.of());

  /** The tokens that can follow the first word of a type, and so never start one. */
  private static final Set<String> TYPE_CONTINUATIONS =
      Set.of(",", ")", "(", "[", ".", "%", "=", "default", "array", "order");

  private RoutineParser() {}

  /**
   * The state type becomes the result type of the statement. BASETYPE is the old parameter list.
   */
  static DdlStatement parseCreateAggregate(TokenStream tokens, boolean orReplace) {
    QualifiedName name = parseName(tokens);
    List<Parameter> parameters =
        new ArrayList<>(tokens.peek(2).is("=") ? List.of() : parseParameters(tokens, false));
    TypeReference stateType = null;
    List<Option> options = new ArrayList<>();
    tokens.expect("(");
    do {
      Position position = tokens.getPosition();
      String key = tokens.parseLabel().replaceFirst("1$", "");
      if (!tokens.accept("=")) {
        options.add(OptionParser.createOption(key, "true", position));
      } else if (key.equals("stype")) {
        stateType = parseType(tokens);
      } else if (key.equals("basetype")) {
        if (tokens.peek().text().equalsIgnoreCase("any")) {
          tokens.next();
        } else {
          parameters.add(new Parameter("", null, parseType(tokens), null));
        }
      } else {
        options.add(parseAggregateOption(tokens, key, position));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return new RoutineStatement.Create(
        ObjectKind.AGGREGATE,
        name,
        orReplace,
        List.copyOf(parameters),
        stateType,
        false,
        new Clauses(List.copyOf(options), List.of()),
        null);
  }

  private static Option parseAggregateOption(TokenStream tokens, String key, Position position) {
    if (key.equals("mstype")) {
      int start = tokens.peek().start();
      TypeParser.parseType(tokens);
      return OptionParser.createOption(key, tokens.getSourceFrom(start), position);
    }
    if (tokens.isAt("operator", "(")) {
      while (!tokens.accept(")")) {
        tokens.require(!tokens.isAtStatementEnd());
        tokens.next();
      }
      return OptionParser.createOption(key, "", position);
    }
    if (tokens.peek(1).isNumber() || tokens.peek().isNumber()) {
      return OptionParser.createOption(key, tokens.parseSignedNumber(), position);
    }
    tokens.require(!tokens.isAtStatementEnd());
    List<String> names =
        tokens.peek(1).is(".") ? tokens.parseDottedNames() : List.of(tokens.next().text());
    if (tokens.accept("(")) {
      // PostgreSQL parses these argument types, and ignores them.
      var _ = tokens.parseList(() -> parseType(tokens));
      tokens.expect(")");
    }
    return new Option(key, names.getLast(), List.copyOf(names), position);
  }

  static Statement parseCall(TokenStream tokens) {
    tokens.expect("call");
    Expr expression = FunctionParser.parseCall(tokens, parseName(tokens));
    if (expression instanceof Expr.FunctionCall call
        && call.over() == null
        && call.filter() == null
        && !call.withinGroup()) {
      return new UtilityStatement.Call(call);
    }
    throw tokens.createSyntaxError();
  }

  /** Parses what follows {@code CREATE kind}. */
  static DdlStatement parseCreate(TokenStream tokens, ObjectKind kind, boolean orReplace) {
    QualifiedName name = parseName(tokens);
    List<Parameter> parameters = new ArrayList<>(parseParameters(tokens, true));
    TypeReference resultType = null;
    boolean returnsSet = false;
    if (kind == ObjectKind.FUNCTION
        && !tokens.isAt("returns", "null")
        && tokens.accept("returns")) {
      returnsSet = tokens.isAt("table") || tokens.accept("setof");
      if (tokens.accept("table")) {
        parameters.addAll(
            tokens.parseParenthesizedList(() ->
                new Parameter(tokens.parseLabel(), ParameterMode.TABLE, parseType(tokens), null)));
      } else {
        resultType = parseType(tokens);
      }
    }
    Clauses clauses = parseClauses(tokens, true);
    String standardBody = null;
    if (!tokens.isAtStatementEnd()) {
      int start = tokens.peek().start();
      parseStandardBody(tokens);
      for (String comment :
          List.of(
              RoutineStatement.BASE_TYPES_COMMENT,
              RoutineStatement.DOMAIN_TYPES_COMMENT,
              RoutineStatement.VERSION_4_COMMENT)) {
        if (tokens.hasTextBefore(start, comment)) {
          start -= comment.length();
        }
      }
      standardBody = tokens.getSourceFrom(start);
      // They are the routine's parameters, not the statement's.
      tokens.takeParameterCount();
    }
    return new RoutineStatement.Create(
        kind,
        name,
        orReplace,
        List.copyOf(parameters),
        resultType,
        returnsSet,
        clauses,
        standardBody);
  }

  /** Parses RETURN or BEGIN ATOMIC. The text of a RETURN statement is the equivalent SELECT. */
  static List<ParsedStatement> parseStandardBody(TokenStream tokens) {
    if (tokens.isAt("return")) {
      return List.of(parseBodyStatement(tokens));
    }
    tokens.expect("begin", "atomic");
    List<ParsedStatement> statements = new ArrayList<>();
    while (!tokens.accept("end")) {
      if (!tokens.accept(";")) {
        statements.add(parseBodyStatement(tokens));
        tokens.expect(";");
      }
    }
    return statements;
  }

  private static ParsedStatement parseBodyStatement(TokenStream tokens) {
    int start = tokens.peek().start();
    if (tokens.accept("return")) {
      ExpressionParser.parseExpression(tokens);
      // Both keywords have six letters, so every position stays as it is.
      String text = "SELECT" + tokens.getSourceFrom(start).substring("return".length());

      return new ParsedStatement(Parser.parseQuery(text), text, start, 0);
    }
    if (!(QueryParser.isAtQuery(tokens)
        || Set.of("(", "insert", "update", "delete", "merge")
            .contains(tokens.peek().getSyntax()))) {
      tokens.require(tokens.peek().isKeyword());
      throw tokens.createUnsupportedError(
          tokens.peek().text().toUpperCase(Locale.ROOT) + " in an unquoted SQL function body");
    }
    Statement statement = DmlParser.parseDataStatement(tokens);
    return new ParsedStatement(statement, tokens.getSourceFrom(start), start, 0);
  }

  /** Parses what follows {@code ALTER kind}. */
  static DdlStatement parseAlter(TokenStream tokens, ObjectKind kind) {
    Signature routine = parseSignature(tokens);
    AlterAction action = null;
    if (tokens.accept("rename", "to")) {
      action = new AlterAction.RenameTo(tokens.parseName());
    } else if (tokens.isAt("set", "schema") && tokens.peek(2).kind() != Token.Kind.STRING) {
      tokens.expect("set", "schema");
      action = new AlterAction.SetSchema(tokens.parseName());
    } else if (tokens.accept("owner", "to")) {
      action = new AlterAction.SetOwner(RoleParser.parseRole(tokens));
    }
    if (action != null) {
      return new RoutineStatement.Alter(kind, routine, action, NO_CLAUSES);
    }
    tokens.refuse("depends", "DEPENDS ON EXTENSION");
    tokens.require(kind != ObjectKind.AGGREGATE && !tokens.isAtStatementEnd());
    Clauses clauses = parseClauses(tokens, false);
    tokens.accept("restrict");
    return new RoutineStatement.Alter(kind, routine, null, clauses);
  }

  /** Parses what follows {@code DROP kind}. */
  static DdlStatement parseDrop(TokenStream tokens, ObjectKind kind) {
    boolean ifExists = tokens.accept("if", "exists");
    List<Signature> routines = tokens.parseList(() -> parseSignature(tokens));
    return new RoutineStatement.Drop(kind, routines, ifExists, ObjectParser.parseCascade(tokens));
  }

  /** Parses what follows {@code COMMENT ON kind}. */
  static DdlStatement parseComment(TokenStream tokens, ObjectKind kind) {
    Signature routine = parseSignature(tokens);
    tokens.expect("is");
    return new RoutineStatement.Comment(
        kind, routine, tokens.accept("null") ? null : tokens.parseString());
  }

  static Signature parseSignature(TokenStream tokens) {
    QualifiedName name = parseName(tokens);
    return new Signature(name, tokens.isAt("(") ? parseParameters(tokens, false) : null);
  }

  static QualifiedName parseName(TokenStream tokens) {
    Position position = tokens.getPosition();
    return tokens.peek().isFunctionName() && !tokens.peek(1).is(".")
        ? new QualifiedName(null, tokens.parseLabel(), position)
        : tokens.parseQualifiedName();
  }

  /** An aggregate without parameters has a star in their place. */
  static List<Parameter> parseParameters(TokenStream tokens, boolean allowsDefaults) {
    return tokens.parseParenthesized(() -> {
      List<Parameter> parameters = new ArrayList<>();
      if (!tokens.isAt(")") && !tokens.isAt("order") && !tokens.accept("*")) {
        do {
          if (parameters.size() == MAX_PARAMETER_COUNT) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a routine can have at most " + MAX_PARAMETER_COUNT + " parameters");
          }
          parameters.add(parseParameter(tokens, allowsDefaults));
        } while (tokens.accept(","));
      }
      tokens.refuse("order", "a user-defined ordered-set aggregate");
      return List.copyOf(parameters);
    });
  }

  private static Parameter parseParameter(TokenStream tokens, boolean allowsDefault) {
    ParameterMode mode = parseMode(tokens);
    boolean hasName =
        tokens.peek().isFunctionName()
            && !tokens.isAt("double", "precision")
            && !TYPE_CONTINUATIONS.contains(tokens.peek(1).getSyntax());
    String name = hasName ? tokens.parseLabel() : "";
    if (mode == null && hasName) {
      mode = parseMode(tokens);
    }
    TypeReference type = parseType(tokens);
    boolean hasDefault = allowsDefault && (tokens.accept("default") || tokens.accept("="));
    return new Parameter(
        name, mode, type, hasDefault ? ExpressionParser.parseExpression(tokens) : null);
  }

  private static @Nullable ParameterMode parseMode(TokenStream tokens) {
    if (tokens.accept("in", "out")) {
      return ParameterMode.INOUT;
    }
    return tokens.isAt("table") ? null : tokens.acceptKeywords(ParameterMode.values());
  }

  static TypeReference parseType(TokenStream tokens) {
    if (!tokens.peek(1).is(".") || !(tokens.peek(3).is("%") || tokens.peek(3).is("."))) {
      return new TypeReference(TypeParser.parseType(tokens), List.of());
    }
    List<String> column = tokens.parseDottedNames();
    tokens.expect("%", "type");
    return new TypeReference(null, List.copyOf(column));
  }

  private static Clauses parseClauses(TokenStream tokens, boolean isCreate) {
    Map<String, Option> options = new LinkedHashMap<>();
    List<SettingClause> settings = new ArrayList<>();
    while (!tokens.isAtStatementEnd()
        && !(isCreate ? tokens.isAt("return") || tokens.isAt("begin") : tokens.isAt("restrict"))) {
      if (tokens.isAt("set") || tokens.isAt("reset")) {
        settings.add(SettingParser.parseRoutineSetting(tokens));
        continue;
      }
      tokens.require(isCreate || !(tokens.isAt("as") || tokens.isAt("language")));
      Option option = parseOption(tokens);
      if (options.put(option.name(), option) != null) {
        throw option
            .position()
            .attachTo(new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options"));
      }
    }
    return new Clauses(List.copyOf(options.values()), List.copyOf(settings));
  }

  private static Option parseOption(TokenStream tokens) {
    Position position = tokens.getPosition();
    String keyword = tokens.peek().getSyntax();
    BiFunction<String, Object, Option> create =
        (name, value) -> OptionParser.createOption(name, value.toString(), position);
    if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
      return create.apply("strict", true);
    }
    if (tokens.accept("called", "on", "null", "input")) {
      return create.apply("strict", false);
    }
    if (tokens.accept("security") || tokens.accept("external", "security")) {
      return create.apply("security", tokens.expectEither("definer", "invoker"));
    }
    if (tokens.accept("leakproof") || tokens.accept("not", "leakproof")) {
      return create.apply("leakproof", keyword.equals("leakproof"));
    }
    if (tokens.accept("immutable") || tokens.accept("stable") || tokens.accept("volatile")) {
      return create.apply("volatility", keyword);
    }
    if (tokens.accept("cost") || tokens.accept("rows")) {
      return create.apply(keyword, tokens.parseSignedNumber());
    }
    if (tokens.accept("language") || tokens.accept("parallel")) {
      return create.apply(keyword, tokens.parseWordOrString());
    }
    for (String clause : List.of("window", "transform", "support")) {
      tokens.refuse(clause, clause.toUpperCase(Locale.ROOT) + " for a function");
    }
    tokens.expect("as");
    List<String> items = tokens.parseList(tokens::parseString);
    return new Option("as", items.getFirst(), items, position);
  }
}
