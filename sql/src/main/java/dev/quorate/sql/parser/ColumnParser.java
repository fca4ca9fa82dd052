package dev.quorate.sql.parser;

import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses one column definition, and rejects clauses that contradict each other. */
final class ColumnParser {
  private final TokenStream tokens;
  private final String name;
  private final List<TableConstraint> constraints = new ArrayList<>();
  private @Nullable QualifiedName collation;
  private @Nullable Boolean notNull;
  private @Nullable Expr defaultValue;
  private ColumnDefinition.@Nullable Identity identity;
  private @Nullable Expr generatedAs;

  private ColumnParser(TokenStream tokens, String name) {
    this.tokens = tokens;
    this.name = name;
  }

  static ColumnDefinition parseColumn(TokenStream tokens) {
    Position position = tokens.getPosition();
    return parseTypeAndClauses(tokens, tokens.parseName(), position);
  }

  static ColumnDefinition parseTypeAndClauses(TokenStream tokens, String name, Position position) {
    return parseClauses(tokens, name, TypeParser.parseType(tokens), position);
  }

  /** Parses the options of a column of {@code PARTITION OF}, whose type is {@code unknown}. */
  static ColumnDefinition parseOptions(TokenStream tokens) {
    Position position = tokens.getPosition();
    String name = tokens.parseName();
    tokens.accept("with", "options");
    return parseClauses(
        tokens, name, new TypeName(QualifiedName.of("unknown"), List.of(), false), position);
  }

  private static ColumnDefinition parseClauses(
      TokenStream tokens, String name, TypeName type, Position position) {
    ColumnParser column = new ColumnParser(tokens, name);
    tokens.refuse("compression", "column compression");
    while (tokens.isAt(Token.Kind.WORD)) {
      column.parseClause();
    }
    return new ColumnDefinition(
        column.name,
        type,
        column.collation,
        Objects.requireNonNullElse(column.notNull, false),
        column.defaultValue,
        column.identity,
        column.generatedAs,
        List.copyOf(column.constraints),
        position);
  }

  /** Parses {@code ALWAYS} or {@code BY DEFAULT}, and returns whether it was the former. */
  static boolean parseAlways(TokenStream tokens) {
    boolean always = tokens.expectEither("always", "by");
    if (!always) {
      tokens.expect("default");
    }
    return always;
  }

  /** Parses what follows {@code GENERATED}. */
  static ColumnDefinition.Identity parseIdentity(TokenStream tokens) {
    boolean always = parseAlways(tokens);
    tokens.expect("as", "identity");
    return new ColumnDefinition.Identity(
        always,
        tokens.isAt("(")
            ? tokens.parseParenthesized(() -> OptionParser.parseSequenceOptions(tokens))
            : List.of());
  }

  private void parseClause() {
    if (tokens.accept("collate")) {
      collation = tokens.parseQualifiedName();
      return;
    }
    String constraintName = tokens.accept("constraint") ? tokens.parseName() : null;
    if (tokens.accept("not", "null")) {
      setNotNull(true);
    } else if (tokens.accept("null")) {
      setNotNull(false);
    } else if (tokens.accept("default")) {
      checkNoDefault();
      defaultValue = ExpressionParser.parseRestricted(tokens);
    } else if (tokens.accept("generated")) {
      checkNoDefault();
      parseGenerated();
    } else {
      constraints.add(ConstraintParser.parseColumnConstraint(tokens, constraintName, name));
    }
  }

  private void parseGenerated() {
    if (tokens.isAt("always", "as") && tokens.peek(2).is("(")) {
      tokens.expect("always", "as");
      generatedAs = ExpressionParser.parseParenthesized(tokens);
      tokens.expect("stored");
    } else {
      identity = parseIdentity(tokens);
      setNotNull(true);
    }
  }

  private void setNotNull(boolean value) {
    if (notNull != null && notNull != value) {
      throw tokens.createSyntaxError(
          "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    notNull = value;
  }

  private void checkNoDefault() {
    if (defaultValue != null || identity != null || generatedAs != null) {
      throw tokens.createSyntaxError(
          "multiple default values specified for column \"" + name + "\"");
    }
  }
}
