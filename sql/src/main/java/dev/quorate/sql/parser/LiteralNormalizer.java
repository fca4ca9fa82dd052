package dev.quorate.sql.parser;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.NormalizedSql.LiteralType;
import dev.quorate.sql.parser.Token.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces literals by parameters in one lexical pass, so that a cached plan can serve a statement
 * that is never parsed.
 *
 * <p>It does not know the grammar, so the result is only a candidate. A parameter where the grammar
 * has no expression, such as a type modifier, makes the template invalid, and {@link
 * ReplaceableLiterals} decides on the others. Limits and {@code LIKE} patterns are kept because the
 * plan depends on them.
 */
public final class LiteralNormalizer {
  /** Longer statements are mostly bulk inserts, which seldom repeat their shape. */
  private static final int MAX_LENGTH = 4096;

  private final String sql;
  private final IntPredicate isReplaced;
  private final Lexer lexer;
  private final StringBuilder template;
  private final List<LiteralType> types = new ArrayList<>();
  private final List<String> values = new ArrayList<>();
  private int copiedEnd;
  private int candidateCount;

  private boolean expectsOperand;

  /** The index of a prefix minus sign that is the previous token, or -1. */
  private int signStart = -1;

  private LiteralNormalizer(String sql, IntPredicate isReplaced) {
    this.isReplaced = isReplaced;
    this.sql = sql;
    this.lexer = new Lexer(sql);
    this.template = new StringBuilder(sql.length() + 16);
  }

  /**
   * Returns null unless {@code sql} is one short query or DML statement with a replaceable literal
   * and no parameter.
   *
   * @param isReplaced selects among the candidate literals, by their zero-based index
   */
  public static @Nullable NormalizedSql normalize(String sql, IntPredicate isReplaced) {
    try {
      return sql.length() > MAX_LENGTH
          ? null
          : new LiteralNormalizer(sql, isReplaced).scanStatement();
    } catch (SqlException e) {
      // The parser reports the first error of the text, which may precede this lexical one.
      return null;
    }
  }

  /** Returns the text that {@code template} was made from, given the literal of each index. */
  public static String restoreLiterals(String template, IntFunction<String> literals) {
    Lexer lexer = new Lexer(template);
    StringBuilder sql = new StringBuilder();
    int copiedEnd = 0;
    int index = 0;
    for (Kind kind = lexer.advance(); kind != Kind.END; kind = lexer.advance()) {
      if (kind == Kind.PARAMETER) {
        // Each parameter has a space on both sides, unless it ends the statement.
        sql.append(template, copiedEnd, lexer.getStart() - 1).append(literals.apply(index++));
        copiedEnd = Math.min(lexer.getEnd() + 1, template.length());
      }
    }
    return sql.append(template, copiedEnd, template.length()).toString();
  }

  private @Nullable NormalizedSql scanStatement() {
    if (lexer.advance() != Kind.WORD
        || !(isWord("select")
            || isWord("insert")
            || isWord("update")
            || isWord("delete")
            || isWord("merge")
            || isWord("with"))) {
      return null;
    }
    expectsOperand = true;
    boolean allowsInto = isWord("insert") || isWord("merge");
    Kind kind = lexer.advance();
    while (kind != Kind.END && !isCharacter(';')) {
      // SELECT INTO creates a table, and so takes no parameters.
      if (kind == Kind.PARAMETER || (!allowsInto && isWord("into"))) {
        return null;
      }
      allowsInto = isWord("insert") || isWord("merge");
      if (kind == Kind.INTEGER || kind == Kind.DECIMAL || kind == Kind.STRING) {
        kind = scanLiteral(kind);
      } else {
        trackContext(kind);
        kind = lexer.advance();
      }
    }
    if (values.isEmpty() || lexer.advance() != Kind.END) {
      return null;
    }
    return new NormalizedSql(
        new NormalizedSql.Template(template.append(sql, copiedEnd, sql.length()).toString(), types),
        values);
  }

  /** Replaces the current literal if its context allows, and returns the kind of the next token. */
  private Kind scanLiteral(Kind kind) {
    boolean isReplaceable = expectsOperand && isReplaced.test(candidateCount++);
    int start = lexer.getStart();
    int end = lexer.getEnd();
    String value = lexer.getText();
    Kind next = lexer.advance();
    // The parser folds a sign into its number, unless a cast binds the number first.
    if (signStart >= 0 && kind != Kind.STRING && !sql.startsWith("::", lexer.getStart())) {
      start = signStart;
      value = "-" + value;
    }
    if (isReplaceable) {
      values.add(value);
      types.add(getLiteralType(kind, value));
      template.append(sql, copiedEnd, start).append(" $").append(values.size()).append(' ');
      copiedEnd = end;
    }
    expectsOperand = false;
    signStart = -1;
    return next;
  }

  private void trackContext(Kind kind) {
    signStart = expectsOperand && isCharacter('-') ? lexer.getStart() : -1;
    expectsOperand =
        kind == Kind.WORD
            ? isWord("and")
                || isWord("between")
                || isWord("then")
                || isWord("else")
                || isWord("select")
            : kind == Kind.OPERATOR || isCharacter('(') || isCharacter(',') || isCharacter('[');
  }

  private static LiteralType getLiteralType(Kind kind, String value) {
    if (kind != Kind.INTEGER) {
      return kind == Kind.STRING ? LiteralType.UNKNOWN : LiteralType.NUMERIC;
    }
    if (value.length() < 10) {
      return LiteralType.INT4;
    }
    int bitLength = new BigInteger(value).bitLength();
    return bitLength < Integer.SIZE
        ? LiteralType.INT4
        : bitLength < Long.SIZE ? LiteralType.INT8 : LiteralType.NUMERIC;
  }

  private boolean isWord(String word) {
    return lexer.getEnd() - lexer.getStart() == word.length()
        && sql.regionMatches(true, lexer.getStart(), word, 0, word.length());
  }

  private boolean isCharacter(char character) {
    return lexer.getEnd() - lexer.getStart() == 1 && sql.charAt(lexer.getStart()) == character;
  }
}
