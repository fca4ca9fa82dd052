package dev.quorate.sql.regex;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.regex.RegexNode.Preference;
import dev.quorate.sql.regex.RegexNode.Traits;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions. */
final class RegexParser {
  private static final int MAX_LENGTH = 20_000;
  private static final int MAX_NESTING = 100;
  private static final int MAX_REPETITION = 255;

  private final String source;
  private final Collation collation;
  private int position;
  private int groupCount;
  private boolean ignoresCase;
  private boolean isLiteral;
  private boolean isExpanded;
  private boolean stopsAtNewline;
  private boolean anchorsAtNewline;

  RegexParser(String source, Collation collation) {
    this.collation = collation;
    this.source = source;
  }

  RegexNode parse(String options) {
    require(source.length() + options.length() <= MAX_LENGTH, "regular expression is too complex");
    applyOptions(options);
    isLiteral = isLiteral || accept("***=");
    if (!isLiteral) {
      accept("***:");
      if (source.startsWith("(?", position) && CharacterClass.ALPHA.contains(peek(2), collation)) {
        int end = source.indexOf(')', position);
        String embedded = source.substring(position + 2, Math.max(end, position + 2));
        require(embedded.matches("[bceimnpqstwx]+"), "invalid embedded option");
        applyOptions(embedded);
        position = end + 1;
      }
    }
    if (isLiteral) {
      return new RegexNode.Sequence(
          source.substring(position).codePoints().mapToObj(this::createLiteral).toList(),
          Traits.NONE);
    }
    RegexNode root = parseChoice(0);
    require(position == source.length(), "parentheses () not balanced");
    return root;
  }

  int getGroupCount() {
    return groupCount;
  }

  private void applyOptions(String options) {
    for (int option : options.codePoints().toArray()) {
      switch (option) {
        case 'i', 'c' -> ignoresCase = option == 'i';
        case 'm', 'n', 'p', 's', 'w' -> {
          stopsAtNewline = option != 's' && option != 'w';
          anchorsAtNewline = option != 's' && option != 'p';
        }
        case 'q' -> isLiteral = true;
        case 'x', 't' -> isExpanded = option == 'x';
        case 'b', 'e' ->
            throw SqlException.unsupported(
                "regular expression option " + Character.toString(option));
        default ->
            throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "invalid regular expression option: \"" + Character.toString(option) + "\"");
      }
    }
  }

  private RegexNode parseChoice(int depth) {
    require(depth <= MAX_NESTING, "regular expression is too complex");
    List<RegexNode> branches = new ArrayList<>();
    Traits traits = Traits.of(Preference.LONGEST);
    do {
      branches.add(parseBranch(depth));
      traits = traits.combine(branches.getLast().traits());
    } while (accept("|"));
    return branches.size() == 1 ? branches.getFirst() : new RegexNode.Choice(branches, traits);
  }

  /** Each run of atoms that is plain as a whole becomes one part of the sequence. */
  private RegexNode parseBranch(int depth) {
    List<RegexNode> parts = new ArrayList<>();
    List<RegexNode> run = new ArrayList<>();
    Traits runTraits = Traits.NONE;
    for (skipComments();
        position < source.length() && peek(0) != '|' && peek(0) != ')';
        skipComments()) {
      Anchor anchor = acceptAnchor();
      RegexNode atom =
          anchor != null ? new RegexNode.Constraint(anchor) : parseQuantifier(parseAtom(depth));
      if (runTraits.combine(atom.traits()).isPlain()) {
        run.add(atom);
        runTraits = runTraits.combine(atom.traits());
      } else {
        if (!run.isEmpty()) {
          parts.add(createSequence(run));
        }
        parts.add(atom);
        run = new ArrayList<>();
        runTraits = Traits.NONE;
      }
    }
    if (!run.isEmpty()) {
      parts.add(createSequence(run));
    }
    return createSequence(parts);
  }

  private static RegexNode createSequence(List<RegexNode> parts) {
    return new RegexNode.Sequence(
        parts, parts.stream().map(RegexNode::traits).reduce(Traits.NONE, Traits::combine));
  }

  private @Nullable Anchor acceptAnchor() {
    if (accept("^")) {
      return anchorsAtNewline ? Anchor.LINE_START : Anchor.TEXT_START;
    } else if (accept("$")) {
      return anchorsAtNewline ? Anchor.LINE_END : Anchor.TEXT_END;
    } else if (accept("\\A")) {
      return Anchor.TEXT_START;
    } else if (accept("\\Z")) {
      return Anchor.TEXT_END;
    } else if (accept("\\m") || accept("[[:<:]]")) {
      return Anchor.WORD_START;
    } else if (accept("\\M") || accept("[[:>:]]")) {
      return Anchor.WORD_END;
    } else if (accept("\\y")) {
      return Anchor.WORD_BOUNDARY;
    }
    return accept("\\Y") ? Anchor.NOT_WORD_BOUNDARY : null;
  }

  private RegexNode parseAtom(int depth) {
    require("*+?".indexOf(peek(0)) < 0 && !isAtBounds(), "quantifier operand invalid");
    if (accept("(")) {
      return parseGroup(depth);
    } else if (accept("[")) {
      return parseBracket();
    } else if (accept(".")) {
      return createNegation(new ArrayList<>());
    }
    IntPredicate shorthand = acceptShorthand();
    return shorthand != null
        ? new RegexNode.Characters(new CharacterSet(shorthand))
        : createLiteral(readLiteral());
  }

  private RegexNode parseGroup(int depth) {
    if (accept("?=") || accept("?!") || accept("?<=") || accept("?<!")) {
      throw SqlException.unsupported("lookahead or lookbehind in a regular expression");
    }
    int number = accept("?:") ? 0 : ++groupCount;
    RegexNode body = parseChoice(depth + 1);
    require(accept(")"), "parentheses () not balanced");
    return number == 0
        ? body
        : new RegexNode.Group(
            number, body, body.traits().combine(new Traits(Preference.NONE, false, true)));
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    skipComments();
    if (isAtBounds()) {
      position++;
      int minimum = readCount();
      boolean isRange = accept(",");
      skipSpace();
      int maximum =
          !isRange ? minimum : peek(0) == '}' ? RegexNode.Repetition.UNBOUNDED : readCount();
      require(accept("}") && minimum <= maximum, "invalid repetition count(s)");
      Preference preference = readPreference();
      return createRepetition(atom, minimum, maximum, isRange ? preference : Preference.NONE);
    }
    int symbol = peek(0);
    if (!accept("*") && !accept("+") && !accept("?")) {
      return atom;
    }
    return createRepetition(
        atom,
        symbol == '+' ? 1 : 0,
        symbol == '?' ? 1 : RegexNode.Repetition.UNBOUNDED,
        readPreference());
  }

  /** With groups, x{m,n} becomes x{m-1,n-1}x, so that only the last copy records them. */
  private static RegexNode createRepetition(
      RegexNode atom, int minimum, int maximum, Preference preference) {
    if (maximum == 0) {
      return createSequence(List.of());
    }
    // PostgreSQL discards this quantifier, and so its preference.
    if (minimum == 1 && maximum == 1 && atom.traits().hasGroups() && isEmpty(atom)) {
      return atom;
    }
    Traits traits = Traits.of(preference).combine(atom.traits());
    if (minimum == 0 || !traits.hasGroups()) {
      return new RegexNode.Repetition(atom, minimum, maximum, traits);
    }
    RegexNode prefix =
        new RegexNode.Repetition(
            atom,
            minimum - 1,
            maximum == RegexNode.Repetition.UNBOUNDED ? maximum : maximum - 1,
            Traits.of(traits.preference()));
    return new RegexNode.Sequence(List.of(prefix, atom), traits);
  }

  private static boolean isEmpty(RegexNode node) {
    return switch (node) {
      case RegexNode.Group group -> isEmpty(group.body());
      case RegexNode.Sequence sequence -> sequence.parts().stream().allMatch(RegexParser::isEmpty);
      default -> false;
    };
  }

  private boolean isAtBounds() {
    int start = position;
    boolean isBrace = accept("{");
    skipSpace();
    boolean isBounds = isBrace && Texts.isDigit(peek(0));
    position = start;
    return isBounds;
  }

  private int readCount() {
    skipSpace();
    require(Texts.isDigit(peek(0)), "invalid repetition count(s)");
    int count = 0;
    while (Texts.isDigit(peek(0))) {
      count = 10 * count + readCodePoint() - '0';
      require(count <= MAX_REPETITION, "invalid repetition count(s)");
      skipSpace();
    }
    return count;
  }

  private Preference readPreference() {
    return accept("?") ? Preference.SHORTEST : Preference.LONGEST;
  }

  private RegexNode parseBracket() {
    boolean isNegated = accept("^");
    List<IntPredicate> items = new ArrayList<>();
    do {
      require(position < source.length(), "brackets [] not balanced");
      require(items.isEmpty() || !isAtRangeDash(), "invalid character range");
      items.add(parseBracketItem());
    } while (!accept("]"));
    return isNegated
        ? createNegation(items)
        : new RegexNode.Characters(CharacterSet.unite(items, false));
  }

  private IntPredicate parseBracketItem() {
    if (accept("[:")) {
      int end = source.indexOf(":]", position);
      require(end >= 0, "brackets [] not balanced");
      CharacterClass named = CharacterClass.find(source.substring(position, end));
      if (named == null) {
        throw createError("invalid character class");
      }
      position = end + 2;
      boolean isCased = named == CharacterClass.UPPER || named == CharacterClass.LOWER;
      return matchClass(ignoresCase && isCased ? CharacterClass.ALPHA : named);
    }
    IntPredicate shorthand = acceptShorthand();
    if (shorthand != null) {
      return shorthand;
    }
    int first = readRangeEnd();
    if (!isAtRangeDash()) {
      return matchLiteral(first);
    }
    position++;
    int last = readRangeEnd();
    require(first <= last, "invalid character range");
    int[] variants =
        ignoresCase
            ? CaseVariants.findOutside(first, last, collation).sorted().toArray()
            : new int[0];
    return code -> (code >= first && code <= last) || Arrays.binarySearch(variants, code) >= 0;
  }

  private boolean isAtRangeDash() {
    return peek(0) == '-' && peek(1) != ']';
  }

  private int readRangeEnd() {
    if (accept("[.") || accept("[=")) {
      throw SqlException.unsupported("a collating element in a regular expression");
    }
    require(position < source.length() && !accept("[:"), "invalid character range");
    return readLiteral();
  }

  private RegexNode createNegation(List<IntPredicate> items) {
    if (stopsAtNewline) {
      items.add(code -> code == '\n');
    }
    return new RegexNode.Characters(CharacterSet.unite(items, true));
  }

  private RegexNode createLiteral(int literal) {
    return new RegexNode.Characters(
        new CharacterSet(matchLiteral(literal), ignoresCase ? -1 : literal));
  }

  private IntPredicate matchClass(CharacterClass members) {
    return code -> members.contains(code, collation);
  }

  private IntPredicate matchLiteral(int literal) {
    int lower = ignoresCase ? collation.toLowerCase(literal) : literal;
    int upper = ignoresCase ? collation.toUpperCase(literal) : literal;
    return code -> code == lower || code == upper;
  }

  /** Reads \d, \s, \w or a complement of one. */
  private @Nullable IntPredicate acceptShorthand() {
    int index = peek(0) == '\\' ? "dswDSW".indexOf(peek(1)) : -1;
    if (index < 0) {
      return null;
    }
    position += 2;
    IntPredicate members =
        matchClass(
            List.of(CharacterClass.DIGIT, CharacterClass.SPACE, CharacterClass.WORD)
                .get(index % 3));
    return index < 3 ? members : members.negate();
  }

  private int readLiteral() {
    if (!accept("\\")) {
      return readCodePoint();
    }
    int escape = readCodePoint();
    return switch (escape) {
      case 'a' -> 0x07;
      case 'b' -> '\b';
      case 'B' -> '\\';
      case 'c' -> readCodePoint() & 0x1f;
      case 'e' -> 0x1b;
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case 'u' -> readHexadecimal(4, 4);
      case 'U' -> readHexadecimal(8, 8);
      case 'x' -> readHexadecimal(1, MAX_REPETITION);
      default -> {
        if (Texts.isDigit(escape)) {
          throw SqlException.unsupported(
              "a back reference or octal escape in a regular expression");
        }
        require(escape >= 0x80 || !Character.isLetter(escape), "invalid escape \\ sequence");
        yield escape;
      }
    };
  }

  private int readHexadecimal(int minDigits, int maxDigits) {
    int start = position;
    long code = 0;
    while (position - start < maxDigits && HexFormat.isHexDigit(peek(0))) {
      code = 16 * code + HexFormat.fromHexDigit(readCodePoint());
      require(code < Integer.MAX_VALUE, "invalid escape \\ sequence");
    }
    require(position - start >= minDigits, "invalid escape \\ sequence");
    return (int) code;
  }

  private void skipComments() {
    for (skipSpace(); accept("(?#"); skipSpace()) {
      skipPast(')');
    }
  }

  /** Skips the white space and the # comments of the expanded syntax. */
  private void skipSpace() {
    while (isExpanded && (peek(0) == '#' || CharacterClass.SPACE.contains(peek(0), collation))) {
      if (readCodePoint() == '#') {
        skipPast('\n');
      }
    }
  }

  private void skipPast(char terminator) {
    int index = source.indexOf(terminator, position);
    position = index < 0 ? source.length() : index + 1;
  }

  private int readCodePoint() {
    require(position < source.length(), "invalid escape \\ sequence");
    int code = source.codePointAt(position);
    position += Character.charCount(code);
    return code;
  }

  private int peek(int offset) {
    return position + offset < source.length() ? source.charAt(position + offset) : 0;
  }

  private boolean accept(String expected) {
    boolean isMatch = source.startsWith(expected, position);
    position += isMatch ? expected.length() : 0;
    return isMatch;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw createError(problem);
    }
  }

  private static SqlException createError(String problem) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
  }
}
