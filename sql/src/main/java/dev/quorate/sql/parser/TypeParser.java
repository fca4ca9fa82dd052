package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Parses type names, and reduces the SQL-standard spellings to catalog names. */
final class TypeParser {
  /** The mask of an interval that restricts no field. */
  static final int ALL_INTERVAL_FIELDS = 0x7fff;

  /** The fields of an interval from the largest to the smallest, with PostgreSQL's mask bits. */
  enum IntervalField {
    YEAR(1 << 2),
    MONTH(1 << 1),
    DAY(1 << 3),
    HOUR(1 << 10),
    MINUTE(1 << 11),
    SECOND(1 << 12);

    final int mask;

    IntervalField(int mask) {
      this.mask = mask;
    }
  }

  private TypeParser() {}

  static TypeName parseType(TokenStream tokens) {
    tokens.refuse("setof", "SETOF");
    TypeName type = parseElementType(tokens, false);
    boolean isArray = tokens.accept("array");
    tokens.require(!isArray || !tokens.isAt("[", "]"));
    while (tokens.accept("[")) {
      if (!tokens.isAt("]")) {
        tokens.parseUnsignedInt();
      }
      tokens.expect("]");
      isArray = true;
    }
    return isArray ? new TypeName(type.name(), type.modifiers(), true) : type;
  }

  /** Returns whether the next tokens are a type keyword that begins a literal, and not a column. */
  static boolean isAtKeywordLiteral(TokenStream tokens) {
    return switch (tokens.peek().getSyntax()) {
      case "int", "integer", "smallint", "bigint", "real", "boolean" ->
          tokens.peek(1).kind() == Token.Kind.STRING;
      case "float", "decimal", "dec", "numeric", "varchar", "interval" ->
          isModifierOrString(tokens.peek(1));
      case "char", "character", "nchar", "bit" ->
          isModifierOrString(tokens.peek(1)) || tokens.peek(1).is("varying");
      case "national" -> tokens.peek(1).is("character") || tokens.peek(1).is("char");
      case "double" -> tokens.peek(1).is("precision");
      case "time", "timestamp" ->
          isModifierOrString(tokens.peek(1))
              || ((tokens.peek(1).is("with") || tokens.peek(1).is("without"))
                  && tokens.peek(2).is("time"));
      default -> false;
    };
  }

  /** Parses a literal for which {@link #isAtKeywordLiteral} holds. */
  static Expr.Cast parseKeywordLiteral(TokenStream tokens) {
    Position position = tokens.getPosition();
    boolean hasFieldsAfter = tokens.isAt("interval") && !tokens.peek(1).is("(");
    TypeName type = parseElementType(tokens, true);
    Expr literal = PrimaryParser.parseStringLiteral(tokens);
    return new Expr.Cast(
        literal,
        hasFieldsAfter ? createBuiltin("interval", parseIntervalFields(tokens), position) : type,
        position);
  }

  /** Parses an optional {@code (precision)}; returns -1 if it is absent. */
  static int parsePrecision(TokenStream tokens) {
    return tokens.isAt("(") ? tokens.parseParenthesized(tokens::parseUnsignedInt) : -1;
  }

  private static boolean isModifierOrString(Token token) {
    return token.is("(") || token.kind() == Token.Kind.STRING;
  }

  private static TypeName parseElementType(TokenStream tokens, boolean isLiteral) {
    Position position = tokens.getPosition();
    if (tokens.accept("double", "precision")) {
      return createBuiltin("float8", List.of(), position);
    }
    if (tokens.peek().isFunctionName()) {
      List<String> parts = new ArrayList<>();
      do {
        parts.add(tokens.parseLabel());
      } while (tokens.accept("."));
      return new TypeName(
          Identifiers.toQualifiedName(parts, position), parseModifiers(tokens), false);
    }
    String keyword = tokens.peek().getSyntax();
    Supplier<TypeName> rule =
        switch (keyword) {
          case "int", "integer" -> () -> createBuiltin("int4", List.of(), position);
          case "smallint" -> () -> createBuiltin("int2", List.of(), position);
          case "bigint" -> () -> createBuiltin("int8", List.of(), position);
          case "real" -> () -> createBuiltin("float4", List.of(), position);
          case "boolean" -> () -> createBuiltin("bool", List.of(), position);
          case "float" -> () -> createBuiltin(parseFloatPrecision(tokens), List.of(), position);
          case "decimal", "dec", "numeric" ->
              () -> createBuiltin("numeric", parseModifiers(tokens), position);
          case "char", "character", "nchar", "national", "varchar", "bit" ->
              () -> parseCharacterType(tokens, keyword, isLiteral, position);
          case "time", "timestamp" -> () -> parseTimeType(tokens, keyword, position);
          case "interval" ->
              () ->
                  createBuiltin(
                      "interval",
                      tokens.isAt("(")
                          ? List.of(ALL_INTERVAL_FIELDS, parsePrecision(tokens))
                          : parseIntervalFields(tokens),
                      position);

          default -> throw tokens.createSyntaxError();
        };
    tokens.next();
    return rule.get();
  }

  private static List<Integer> parseModifiers(TokenStream tokens) {
    if (!tokens.isAt("(")) {
      return List.of();
    }
    return tokens.parseParenthesizedList(
        () -> tokens.accept("-") ? -tokens.parseUnsignedInt() : tokens.parseUnsignedInt());
  }

  private static String parseFloatPrecision(TokenStream tokens) {
    int bitCount = parsePrecision(tokens);
    if (bitCount == 0 || bitCount > 53) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision for type float must be "
              + (bitCount == 0 ? "at least 1 bit" : "less than 54 bits"));
    }
    return bitCount > 0 && bitCount <= 24 ? "float4" : "float8";
  }

  private static TypeName parseCharacterType(
      TokenStream tokens, String keyword, boolean isLiteral, Position position) {
    if (keyword.equals("national")) {
      tokens.expectEither("character", "char");
    }
    boolean varying = keyword.equals("varchar") || tokens.accept("varying");
    int length = parsePrecision(tokens);
    if (length < 0 && !varying && !isLiteral) {
      length = 1;
    }
    String name =
        keyword.equals("bit") ? (varying ? "varbit" : "bit") : varying ? "varchar" : "bpchar";
    return createBuiltin(name, length < 0 ? List.of() : List.of(length), position);
  }

  private static TypeName parseTimeType(TokenStream tokens, String keyword, Position position) {
    int precision = parsePrecision(tokens);
    boolean hasZone =
        !tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone");
    return createBuiltin(
        hasZone ? keyword + "tz" : keyword,
        precision < 0 ? List.of() : List.of(precision),
        position);
  }

  private static List<Integer> parseIntervalFields(TokenStream tokens) {
    IntervalField[] fields = IntervalField.values();
    IntervalField first = tokens.acceptKeywords(fields);
    if (first == null) {
      return List.of();
    }
    IntervalField last = first;
    if (first != IntervalField.MONTH && first != IntervalField.SECOND && tokens.accept("to")) {
      int end = first == IntervalField.YEAR ? IntervalField.DAY.ordinal() : fields.length;
      last = tokens.expectKeywords(Arrays.copyOfRange(fields, first.ordinal() + 1, end));
    }
    int mask = 0;
    for (int i = first.ordinal(); i <= last.ordinal(); i++) {
      mask |= fields[i].mask;
    }
    int precision = last == IntervalField.SECOND ? parsePrecision(tokens) : -1;
    return precision < 0 ? List.of(mask) : List.of(mask, precision);
  }

  private static TypeName createBuiltin(String name, List<Integer> modifiers, Position position) {
    return new TypeName(new QualifiedName("pg_catalog", name, position), modifiers, false);
  }
}
