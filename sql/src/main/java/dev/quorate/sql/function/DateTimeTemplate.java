package dev.quorate.sql.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
   * @param prefix "FM", "TM" or empty
   * @param ordinalSuffix "TH", "th" or empty
   * @param isQuoted whether a literal character was in double quotes
   */
  record Token(
      @Nullable Code code, String text, String prefix, String ordinalSuffix, boolean isQuoted) {
    boolean isFillMode() {
      return prefix.equals("FM");
    }
  }

  private static final List<String> CAPITALIZED = List.of("Day", "Dy", "Month", "Mon");
  private static final Map<String, Code> CODES =
      Stream.of(Code.values()).collect(Collectors.toMap(code -> code.spelling, code -> code));
  private static final List<String> PATTERNS =
      Stream.concat(CAPITALIZED.stream(), Stream.of(Code.values()).map(code -> code.spelling))
          .toList();
  private static final PatternCache<String, List<Token>> CACHE =
      new PatternCache<>(DateTimeTemplate::tokenize);

  private DateTimeTemplate() {}

  static List<Token> parse(String template) {
    return CACHE.get(template);
  }

  private static List<Token> tokenize(String template) {
    TemplateScanner scanner = new TemplateScanner(template);
    List<Token> tokens = new ArrayList<>();
    while (scanner.hasNext()) {
      String prefix = Objects.requireNonNullElse(scanner.acceptAny(List.of("FM", "TM")), "");
      String pattern = scanner.acceptAny(PATTERNS);
      if (pattern != null) {
        String suffix = Objects.requireNonNullElse(scanner.acceptAny(List.of("TH")), "");
        if (suffix.isEmpty()) {
          scanner.skipText("SP");
        }
        Code code = CODES.get(pattern.toUpperCase(Locale.ROOT));
        tokens.add(new Token(code, pattern, prefix.toUpperCase(Locale.ROOT), suffix, false));
      } else if (scanner.hasNext()) {
        boolean isQuoted = scanner.isAtQuote();
        scanner.readLiterals().forEach(text -> tokens.add(new Token(null, text, "", "", isQuoted)));
      }
    }
    return tokens;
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
}
