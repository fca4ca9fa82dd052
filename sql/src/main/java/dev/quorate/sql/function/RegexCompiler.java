package dev.quorate.sql.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Texts;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Translates PostgreSQL's regular expressions for RE2, which matches in linear time. Back
 * references and lookaround constraints have no linear-time algorithm and are refused.
 */
final class RegexCompiler {
  /** The greatest number of atoms after counted repetitions are expanded. */
  private static final int MAX_SIZE = 10_000;

  private static final int NOT_A_LITERAL = -1;
  private static final int MAX_NESTING = 100;
  private static final int MAX_REPETITION = 255;
  private static final Map<String, String> CLASSES =
      Map.of(
          "alpha",
          "\\pL",
          "alnum",
          "\\pL0-9",
          "word",
          "\\pL0-9_",
          "upper",
          "\\p{Lu}",
          "lower",
          "\\p{Ll}");

  /** RE2's own \W includes the letters outside ASCII, and a class cannot nest a negated one. */
  private static final String NON_WORD_ITEMS =
      "\\pC\\pM\\pS\\pZ\\p{No}\\p{Pd}\\p{Pe}\\p{Pf}\\p{Pi}\\p{Po}\\p{Ps}";

  private static final PatternCache<List<String>, Regex> CACHE =
      new PatternCache<>(key -> new RegexCompiler(key.getFirst()).translate(key.getLast()));

  /** A compiled expression. Matching costs at most {@code size} steps for each character. */
  record Regex(Pattern pattern, int size) {}

  private final String source;
  private final StringBuilder output = new StringBuilder();
  private int position;
  private int flags = Pattern.DOTALL;
  private boolean ignoresCase;
  private boolean isLiteral;
  private boolean isExpanded;
  private boolean hasLazyQuantifier;

  private RegexCompiler(String source) {
    this.source = source;
  }

  /** Compiles {@code source} with PostgreSQL's option letters, such as "i". */
  static Regex compile(String source, String options) {
    require(
        source.length() <= 10 * MAX_SIZE && options.length() <= MAX_SIZE,
        "regular expression is too complex");
    return CACHE.get(List.of(source, options));
  }

  private Regex translate(String options) {
    applyOptions(options);
    if (!isLiteral && accept("***=")) {
      isLiteral = true;
    } else if (!isLiteral
        && source.startsWith("(?")
        && source.length() > 2
        && Character.isLetter(source.charAt(2))
        && source.contains(")")) {
      position = source.indexOf(')') + 1;
      applyOptions(source.substring(2, position - 1));
    }
    int size = isLiteral ? translateLiterals() : translateAlternatives(0);
    require(position == source.length(), "parentheses () not balanced");
    try {
      return new Regex(
          Pattern.compile(
              output.toString(), flags | (hasLazyQuantifier ? 0 : Pattern.LONGEST_MATCH)),
          size);
    } catch (PatternSyntaxException e) {
      throw createError(e.getDescription());
    }
  }

  private void applyOptions(String options) {
    for (int index = 0; index < options.length(); index++) {
      switch (options.charAt(index)) {
        case 'i' -> ignoresCase = true;
        case 'c' -> ignoresCase = false;
        case 'm', 'n' -> flags = (flags & ~Pattern.DOTALL) | Pattern.MULTILINE;
        case 'p' -> flags &= ~(Pattern.DOTALL | Pattern.MULTILINE);
        case 's' -> flags = (flags & ~Pattern.MULTILINE) | Pattern.DOTALL;
        case 'w' -> flags |= Pattern.DOTALL | Pattern.MULTILINE;
        case 'q' -> isLiteral = true;
        case 'x' -> isExpanded = true;
        case 't' -> isExpanded = false;
        case 'b', 'e' ->
            throw SqlException.unsupported("regular expression option " + options.charAt(index));
        default ->
            throw FunctionErrors.createInvalidParameter(
                "invalid regular expression option: \"" + options.charAt(index) + "\"");
      }
    }
  }

  private int translateLiterals() {
    int size = checkSize(source.length());
    while (position < source.length()) {
      appendLiteral(readCodePoint());
    }
    return size;
  }

  /** Translates up to an unmatched closing parenthesis, and returns the expanded size. */
  private int translateAlternatives(int depth) {
    require(depth <= MAX_NESTING, "regular expression is too complex");
    int size = 1;
    while (position < source.length() && !source.startsWith(")", position)) {
      int next = readCodePoint();
      if (isExpanded && next == '#') {
        position =
            source.indexOf('\n', position) < 0 ? source.length() : source.indexOf('\n', position);
      } else if (next == '|' || next == '^' || next == '$') {
        output.appendCodePoint(next);
        size = checkSize(size + 1);
      } else if (!isExpanded || !Texts.isSpace(next)) {
        size = checkSize(size + translateAtom(next, depth) * translateQuantifier());
      }
    }
    return size;
  }

  private int translateAtom(int first, int depth) {
    switch (first) {
      case '(' -> {
        if (accept("?=") || accept("?!") || accept("?<=") || accept("?<!")) {
          throw SqlException.unsupported("lookahead or lookbehind in a regular expression");
        }
        if (accept("?#")) {
          throw SqlException.unsupported("a (?# comment in a regular expression");
        }
        output.append(accept("?:") ? "(?:" : "(");
        int size = translateAlternatives(depth + 1);
        require(accept(")"), "parentheses () not balanced");
        output.append(')');
        return size;
      }
      case '*', '+', '?' -> throw createError("quantifier operand invalid");
      case '[' -> {
        if (accept("[:<:]]")) {
          appendWordEdge(position);
        } else if (accept("[:>:]]")) {
          appendWordEdge(position - "[[:>:]]".length() - 1);
        } else {
          translateBracket();
        }
      }
      case '.' -> output.append('.');
      case '\\' -> {
        int literal = translateEscape(false);
        if (literal != NOT_A_LITERAL) {
          appendLiteral(literal);
        }
      }
      default -> appendLiteral(first);
    }
    return 1;
  }

  /** Returns how many copies of the preceding atom the quantifier, if any, expands to. */
  private int translateQuantifier() {
    int start = position;
    int count = 1;
    if (position + 1 < source.length()
        && source.charAt(position) == '{'
        && Texts.isDigit(source.charAt(position + 1))) {
      position = source.indexOf('}', position) + 1;
      require(position > 0, "braces {} not balanced");
      String bounds = source.substring(start + 1, position - 1);
      require(bounds.matches("\\d{1,3}(,\\d{0,3})?"), "invalid repetition count(s)");
      count = Arrays.stream(bounds.split(",")).mapToInt(Integer::parseInt).max().orElseThrow();
      require(count <= MAX_REPETITION, "invalid repetition count(s)");
    } else if (!accept("*") && !accept("+") && !accept("?")) {
      return 1;
    }
    hasLazyQuantifier |= accept("?");
    output.append(source, start, position);
    return Math.max(count, 1);
  }

  private void translateBracket() {
    output.append(!accept("^") ? "[" : (flags & Pattern.DOTALL) != 0 ? "[^" : "[^\\n");
    do {
      require(position < source.length(), "brackets [] not balanced");
      if (accept("[:")) {
        int end = source.indexOf(":]", position);
        require(end >= 0, "brackets [] not balanced");
        String name = source.substring(position, end);
        boolean isCased = name.equals("upper") || name.equals("lower");
        output.append(
            CLASSES.getOrDefault(ignoresCase && isCased ? "alpha" : name, "[:" + name + ":]"));
        position = end + 2;
      } else if (accept("[.") || accept("[=")) {
        throw SqlException.unsupported("a collating element in a regular expression");
      } else {
        translateRange();
      }
      checkSize(output.length() / 32);
    } while (!accept("]"));
    output.append(']');
  }

  /** Translates one character, range or class escape of a bracket expression. */
  private void translateRange() {
    int first = readBracketItem();
    int last = first;
    if (position + 1 < source.length() && !source.startsWith("-]", position) && accept("-")) {
      last = readBracketItem();
      require(first != NOT_A_LITERAL && last >= first, "invalid character range");
    }
    if (first != NOT_A_LITERAL) {
      appendRange(first, last);
    }
  }

  private int readBracketItem() {
    return accept("\\") ? translateEscape(true) : readCodePoint();
  }

  /** Returns the character that an escape denotes, or translates it and returns NOT_A_LITERAL. */
  private int translateEscape(boolean isInBracket) {
    require(position < source.length(), "invalid escape \\ sequence");
    int next = readCodePoint();
    switch (next) {
      case 'w' -> output.append(isInBracket ? "\\pL0-9_" : "[\\pL0-9_]");
      case 'W' -> output.append(isInBracket ? NON_WORD_ITEMS : "[^\\pL0-9_]");
      case 'd', 'D', 's', 'S', 'A' -> output.append('\\').appendCodePoint(next);
      case 'Z' -> output.append("\\z");
      case 'y' -> output.append("\\b");
      case 'Y' -> output.append("\\B");
      case 'm', 'M' -> appendWordEdge(next == 'm' ? position : position - 3);
      default -> {
        return readEscapedLiteral(next);
      }
    }
    return NOT_A_LITERAL;
  }

  private int readEscapedLiteral(int escape) {
    return switch (escape) {
      case 'a' -> 0x07;
      case 'b' -> '\b';
      case 'B' -> '\\';
      case 'e' -> 0x1b;
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case 'u' -> readHexadecimal(4, 4);
      case 'U' -> readHexadecimal(8, 8);
      case 'x' -> readHexadecimal(1, 6);
      default -> {
        if (Texts.isDigit(escape)) {
          throw SqlException.unsupported(
              "a back reference or octal escape in a regular expression");
        }
        require(!Character.isLetter(escape), "invalid escape \\ sequence");
        yield escape;
      }
    };
  }

  /** RE2 has one word boundary. It is a start or an end only beside a literal word character. */
  private void appendWordEdge(int neighborIndex) {
    if (neighborIndex < 0
        || neighborIndex >= source.length()
        || !Character.isLetterOrDigit(source.charAt(neighborIndex))) {
      throw SqlException.unsupported("\\m or \\M that is not beside a letter or digit");
    }
    output.append("\\b");
  }

  /** RE2 turns a class of one character back into a literal. */
  private void appendLiteral(int codePoint) {
    output.append('[');
    appendRange(codePoint, codePoint);
    output.append(']');
  }

  private void appendRange(int first, int last) {
    appendCodePoint(first);
    if (last > first) {
      output.append('-');
      appendCodePoint(last);
    }
    if (ignoresCase) {
      CaseVariants.findOutside(first, last).forEach(this::appendCodePoint);
    }
  }

  private void appendCodePoint(int codePoint) {
    output.append("\\x{").append(Integer.toHexString(codePoint)).append('}');
  }

  private int readHexadecimal(int minDigits, int maxDigits) {
    int start = position;
    while (position < Math.min(source.length(), start + maxDigits)
        && HexFormat.isHexDigit(source.charAt(position))) {
      position++;
    }
    require(position - start >= minDigits, "invalid escape \\ sequence");
    int codePoint = HexFormat.fromHexDigits(source, start, position);
    require(Character.isValidCodePoint(codePoint), "invalid escape \\ sequence");
    return codePoint;
  }

  private int readCodePoint() {
    int codePoint = source.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }

  private boolean accept(String expected) {
    boolean isMatch = source.startsWith(expected, position);
    position += isMatch ? expected.length() : 0;
    return isMatch;
  }

  private static int checkSize(int size) {
    require(size <= MAX_SIZE, "regular expression is too complex");
    return size;
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw createError(problem);
    }
  }

  private static SqlException createError(String problem) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
  }
}
