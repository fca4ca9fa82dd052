package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits the template of {@code to_char}, {@code to_date} or {@code to_timestamp} into tokens. */
final class DateTimeTemplate {
  /** The template patterns. At any position the first one that matches is the longest. */
  enum Code {
    AD_DOTTED("A.D."),
    BC_DOTTED("B.C."),
    AM_DOTTED("A.M."),
    PM_DOTTED("P.M."),
    AD,
    BC,
    AM,
    PM,
    CC,
    DAY,
    DDD,
    DD,
    DY,
    D,
    FF1,
    FF2,
    FF3,
    FF4,
    FF5,
    FF6,
    FX,
    HH24,
    HH12,
    HH,
    IDDD,
    ID,
    IW,
    IYYY,
    IYY,
    IY,
    I,
    J,
    MI,
    MM,
    MONTH,
    MON,
    MS,
    OF,
    Q,
    RM,
    SSSSS,
    SSSS,
    SS,
    TZH,
    TZM,
    TZ,
    US,
    WW,
    W,
    Y_YYY("Y,YYY"),
    YYYY,
    YYY,
    YY,
    Y;

    private final String spelling;

    Code() {
      this.spelling = name();
    }

    Code(String spelling) {
      this.spelling = spelling;
    }
  }

  /**
   * A pattern, or one literal character if {@code code} is null.
   *
   * @param text as written; its case selects the case of a name
   * @param ordinalSuffix "TH", "th" or empty
   */
  record Token(@Nullable Code code, String text, boolean isFillMode, String ordinalSuffix) {}

  private static final int MAX_LENGTH = 10_000;
  private static final List<Code> CODES = List.of(Code.values());
  private static final Set<String> CAPITALIZED = Set.of("Day", "Dy", "Month", "Mon");

  private static final PatternCache<String, List<Token>> CACHE =
      new PatternCache<>(DateTimeTemplate::tokenize);

  private DateTimeTemplate() {}

  static List<Token> parse(String template) {
    return CACHE.get(template);
  }

  private static List<Token> tokenize(String template) {
    checkLength(template);
    List<Token> tokens = new ArrayList<>();
    boolean isQuoted = false;
    int position = 0;
    while (position < template.length()) {
      boolean isFillMode =
          !isQuoted
              && (startsWithWord(template, position, "FM")
                  || startsWithWord(template, position, "TM"));
      position += isFillMode ? 2 : 0;
      Code code = isQuoted ? null : findCode(template, position);
      if (code != null) {
        int end = position + code.spelling.length();
        String suffix = startsWithWord(template, end, "TH") ? template.substring(end, end + 2) : "";
        tokens.add(new Token(code, template.substring(position, end), isFillMode, suffix));
        position = end + suffix.length();
      } else if (template.startsWith("\"", position)) {
        isQuoted = !isQuoted;
        position++;
      } else if (position < template.length()) {
        position +=
            template.startsWith("\\\"", position)
                    || (isQuoted
                        && template.charAt(position) == '\\'
                        && position + 1 < template.length())
                ? 1
                : 0;
        String literal = Character.toString(template.codePointAt(position));
        tokens.add(new Token(null, literal, false, ""));
        position += literal.length();
      }
    }
    return tokens;
  }

  static void checkLength(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "format template is longer than " + MAX_LENGTH + " characters");
    }
  }

  /** Returns "st", "nd", "rd" or "th" in the case of {@code pattern}, or nothing if it is empty. */
  static String getOrdinalSuffix(long number, String pattern) {
    if (pattern.isEmpty()) {
      return "";
    }
    long lastDigits = Math.abs(number % 100);
    String suffix =
        lastDigits / 10 == 1 || lastDigits % 10 > 3
            ? "TH"
            : List.of("TH", "ST", "ND", "RD").get((int) lastDigits % 10);
    return matchCase(suffix, pattern);
  }

  /** Returns the upper-case {@code name} in upper, lower or title case, like {@code pattern}. */
  static String matchCase(String name, String pattern) {
    if (Character.isLowerCase(pattern.charAt(0))) {
      return name.toLowerCase(Locale.ROOT);
    }
    return CAPITALIZED.contains(pattern)
        ? name.charAt(0) + name.substring(1).toLowerCase(Locale.ROOT)
        : name;
  }

  private static @Nullable Code findCode(String template, int position) {
    for (Code code : CODES) {
      if (startsWithWord(template, position, code.spelling)) {
        return code;
      }
    }
    return null;
  }

  /** Patterns are in upper or in lower case; only the names of days and months may be mixed. */
  private static boolean startsWithWord(String template, int position, String word) {
    if (position >= template.length()
        || (template.charAt(position) & ~0x20) != word.charAt(0)
        || !template.regionMatches(true, position, word, 0, word.length())) {
      return false;
    }
    String text = template.substring(position, position + word.length());
    return text.equals(word)
        || text.equals(word.toLowerCase(Locale.ROOT))
        || CAPITALIZED.contains(text);
  }
}
