package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that all grammar rules share: the upcoming tokens and the height of the tree. */
final class TokenStream {
  /** The table of {@code SELECT INTO}. */
  record SelectTarget(QualifiedName name, DdlStatement.Persistence persistence) {}

  private static final int LOOKAHEAD = 4;
  private static final Set<String> NEGATABLE_OPERATORS =
      Set.of("between", "in", "like", "ilike", "similar");

  /** Whether the text may be a definition that an earlier release accepted. */
  final boolean mayBeStored;

  private final String sql;
  private final Lexer lexer;
  private final Token[] upcoming = new Token[LOOKAHEAD];
  private int consumedCount;
  private int scannedCount;
  private int consumedEnd;
  private int parameterCount;
  private int depth;
  private int height;
  private boolean allowsSelectTarget;
  private @Nullable SelectTarget selectTarget;

  TokenStream(String sql, boolean mayBeStored) {
    this.mayBeStored = mayBeStored;
    this.sql = sql;
    this.lexer = new Lexer(sql);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    while (scannedCount <= consumedCount + distance) {
      upcoming[scannedCount++ % LOOKAHEAD] = lexer.readToken();
    }
    return upcoming[(consumedCount + distance) % LOOKAHEAD];
  }

  Token next() {
    Token token = peek();
    if (++consumedCount > Parser.MAX_TOKEN_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "query text has more than " + Parser.MAX_TOKEN_COUNT + " tokens");
    }
    consumedEnd = token.end();
    return token;
  }

  boolean isAt(String syntax) {
    return peek().is(syntax);
  }

  boolean isAt(String first, String second) {
    return isAt(first) && peek(1).is(second);
  }

  boolean isAt(Kind kind) {
    return peek().kind() == kind;
  }

  /** Returns whether the next token is the {@code NOT} of an operator such as {@code NOT IN}. */
  boolean isAtNegatedOperator() {
    return isAt("not") && NEGATABLE_OPERATORS.contains(peek(1).getSyntax());
  }

  boolean isAtStatementEnd() {
    return isAt(Kind.END) || isAt(";");
  }

  boolean accept(String syntax) {
    if (!isAt(syntax)) {
      return false;
    }
    next();
    return true;
  }

  /** Consumes a phrase that its first two words identify. */
  boolean accept(String first, String second, String... rest) {
    if (!isAt(first, second)) {
      return false;
    }
    next();
    next();
    expect(rest);
    return true;
  }

  /** Consumes the keywords of one of {@code constants}, whose names are their keywords. */
  <E extends Enum<E>> @Nullable E acceptKeywords(E[] constants) {
    E longest = null;
    int longestCount = 0;
    for (E constant : constants) {
      String[] words = constant.name().toLowerCase(Locale.ROOT).split("_");
      int count = 0;
      while (count < words.length && peek(count).is(words[count])) {
        count++;
      }
      if (count == words.length && count > longestCount) {
        longest = constant;
        longestCount = count;
      }
    }
    for (int i = 0; i < longestCount; i++) {
      next();
    }
    return longest;
  }

  <E extends Enum<E>> E expectKeywords(E[] constants) {
    E constant = acceptKeywords(constants);
    if (constant == null) {
      throw createSyntaxError();
    }
    return constant;
  }

  void expect(String... phrase) {
    for (String syntax : phrase) {
      require(accept(syntax));
    }
  }

  Token expect(Kind kind) {
    require(isAt(kind));
    return next();
  }

  /** Consumes one of two keywords and returns whether it was the first. */
  boolean expectEither(String whenTrue, String whenFalse) {
    if (accept(whenTrue)) {
      return true;
    }
    expect(whenFalse);
    return false;
  }

  /** Consumes one of two optional keywords and returns whether it was the first. */
  boolean acceptEither(String whenTrue, String whenFalse) {
    return !accept(whenFalse) && accept(whenTrue);
  }

  /** Reports a syntax error at the next token unless {@code condition} holds. */
  void require(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  /** Reports {@code feature} as unsupported if the next token is {@code keyword}. */
  void refuse(String keyword, String feature) {
    if (isAt(keyword)) {
      throw createUnsupportedError(feature);
    }
  }

  String parseName() {
    require(peek().isName());
    return next().text();
  }

  String parseLabel() {
    require(peek().isLabel() && !isAtNegatedOperator());
    return next().text();
  }

  String parseString() {
    return expect(Kind.STRING).text();
  }

  /** Parses a string, or a word that is not reserved. */
  String parseWordOrString() {
    require(isAt(Kind.STRING) || peek().isName() || peek().isFunctionName());
    return next().text();
  }

  List<String> parseDottedNames() {
    List<String> parts = new ArrayList<>(2);
    parts.add(parseName());
    while (accept(".")) {
      parts.add(parseLabel());
    }
    return parts;
  }

  QualifiedName parseQualifiedName() {
    Position position = getPosition();
    return Identifiers.toQualifiedName(parseDottedNames(), position);
  }

  /** Parses a table name with an optional {@code ONLY}, or a {@code *}, which is the default. */
  QualifiedName parseTableName() {
    if (accept("only")) {
      return (isAt("(") ? parseParenthesized(this::parseQualifiedName) : parseQualifiedName())
          .withOnly(true);
    }
    QualifiedName name = parseQualifiedName();
    accept("*");
    return name;
  }

  List<String> parseNameList() {
    return parseParenthesizedList(this::parseName);
  }

  List<String> parseOptionalNameList() {
    return isAt("(") ? parseNameList() : List.of();
  }

  /** Parses a number with an optional sign, and returns its text. */
  String parseSignedNumber() {
    boolean negative = acceptEither("-", "+");
    require(peek().isNumber());
    return negative ? "-" + next().text() : next().text();
  }

  long parseSignedLong() {
    String text = parseSignedNumber();
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw text.chars().skip(1).allMatch(Character::isDigit)
          ? new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "value \"" + text + "\" is out of range for type bigint")
          : new SqlException(
              SqlState.INVALID_TEXT_REPRESENTATION,
              "invalid input syntax for type bigint: \"" + text + "\"");
    }
  }

  int parseUnsignedInt() {
    require(
        isAt(Kind.INTEGER)
            && peek().text().length() <= 10
            && Long.parseLong(peek().text()) <= Integer.MAX_VALUE);
    return Integer.parseInt(next().text());
  }

  <T> List<T> parseList(Supplier<T> element) {
    return parseListAfter(element.get(), element);
  }

  /** Parses the rest of a comma-separated list whose {@code first} element is already parsed. */
  <T> List<T> parseListAfter(T first, Supplier<T> element) {
    if (!isAt(",")) {
      return List.of(first);
    }
    List<T> elements = new ArrayList<>();
    elements.add(first);
    while (accept(",")) {
      elements.add(element.get());
    }
    return List.copyOf(elements);
  }

  <T> T parseParenthesized(Supplier<T> content) {
    expect("(");
    T result = content.get();
    expect(")");
    return result;
  }

  <T> List<T> parseParenthesizedList(Supplier<T> element) {
    return parseParenthesized(() -> parseList(element));
  }

  /** Starts a recursive rule, and returns the value to pass to {@link #leaveRule}. */
  int enterRule() {
    int outerHeight = height;
    depth += Parser.NESTING_COST;
    height = depth;
    checkHeight();
    return outerHeight;
  }

  void leaveRule(int outerHeight) {
    depth -= Parser.NESTING_COST;
    height = Math.max(height, outerHeight);
  }

  /** Records that everything the current rule has parsed becomes the child of a new node. */
  void addParentNode() {
    height++;
    checkHeight();
  }

  private void checkHeight() {
    if (height > Parser.MAX_TREE_HEIGHT) {
      throw getPosition()
          .attachTo(
              new SqlException(
                  SqlState.STATEMENT_TOO_COMPLEX,
                  "statement nesting exceeds the limit of " + Parser.MAX_TREE_HEIGHT + " levels"));
    }
  }

  /** Lets the first outermost SELECT of the statement have an INTO clause. */
  void allowSelectTarget() {
    allowsSelectTarget = true;
  }

  /** Follows the select list of every SELECT; {@code parser} runs if there is an INTO clause. */
  void acceptSelectTarget(Supplier<SelectTarget> parser) {
    boolean isOutermost = depth == Parser.NESTING_COST;
    if (isAt("into")) {
      if (!allowsSelectTarget || !isOutermost) {
        throw createSyntaxError("SELECT ... INTO is not allowed here");
      }
      next();
      selectTarget = parser.get();
    }
    allowsSelectTarget &= !isOutermost;
  }

  @Nullable SelectTarget takeSelectTarget() {
    SelectTarget target = selectTarget;
    selectTarget = null;
    allowsSelectTarget = false;
    return target;
  }

  void recordParameter(int number) {
    parameterCount = Math.max(parameterCount, number);
  }

  /** Returns the highest parameter number since the previous call. */
  int takeParameterCount() {
    int count = parameterCount;
    parameterCount = 0;
    return count;
  }

  Position getPosition() {
    return peek().getPosition();
  }

  boolean hasTextBefore(int offset, String text) {
    return sql.startsWith(text, offset - text.length());
  }

  /** Returns the source from {@code start} to the end of the last consumed token. */
  String getSourceFrom(int start) {
    return sql.substring(start, consumedEnd);
  }

  SqlException createSyntaxError() {
    Token token = peek();
    return createSyntaxError(
        token.kind() == Kind.END
            ? "syntax error at end of input"
            : "syntax error at or near \"" + sql.substring(token.start(), token.end()) + "\"");
  }

  SqlException createSyntaxError(String message) {
    return getPosition().attachTo(new SqlException(SqlState.SYNTAX_ERROR, message));
  }

  SqlException createUnsupportedError(String feature) {
    return getPosition().attachTo(SqlException.unsupported(feature));
  }
}
