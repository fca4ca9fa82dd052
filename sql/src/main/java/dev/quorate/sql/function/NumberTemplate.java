package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A parsed template of {@code to_char} and {@code to_number} for numbers. */
final class NumberTemplate {
  enum Code {
    DIGIT,
    ZERO,
    POINT,
    COMMA,
    CURRENCY,
    MINUS,
    PLUS,
    SIGN,
    ROMAN,
    ORDINAL,
    LITERAL
  }

  /** {@code text} is the pattern as written, or one literal character. */
  record Token(Code code, String text) {}

  /** A pattern precedes those that it starts with. */
  private static final List<String> PATTERNS =
      List.of(
          "9", "0", ".", ",", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG",
          "SP", "S", "TH", "V");

  final List<Token> tokens = new ArrayList<>();
  int integerDigits;
  int fractionDigits;

  /** The index of the first digit position that prints a leading zero, or -1. */
  int firstZero = -1;

  /** The number of digit positions up to the last 0 pattern. */
  int zeroEnd;

  /** The number of digit positions before an S that precedes the decimal point, or -1. */
  int digitsBeforeSign = -1;

  boolean hasPoint;
  boolean hasAnchoredSign;
  boolean hasMinus;
  boolean hasPlus;
  boolean hasBrackets;
  boolean isRoman;
  boolean isFillMode;

  NumberTemplate(String template) {
    TemplateScanner scanner = new TemplateScanner(template);
    while (scanner.hasNext()) {
      String pattern = scanner.acceptAny(PATTERNS);
      if (pattern != null) {
        addPattern(pattern);
      } else {
        scanner.readLiterals().forEach(text -> tokens.add(new Token(Code.LITERAL, text)));
      }
    }
  }

  private void addPattern(String text) {
    String pattern = text.toUpperCase(Locale.ROOT);
    Code code =
        switch (pattern) {
          case "9", "0" -> addDigit(pattern.equals("0"));
          case ".", "D" -> {
            require(!hasPoint, "multiple decimal points");
            hasPoint = true;
            yield Code.POINT;
          }
          case ",", "G" -> Code.COMMA;
          case "L" -> Code.CURRENCY;
          case "TH" -> Code.ORDINAL;
          case "RN" -> Code.ROMAN;
          case "MI" -> Code.MINUS;
          case "PL" -> Code.PLUS;
          case "SG" -> Code.SIGN;
          case "EEEE", "V" -> throw SqlException.unsupported("number template pattern " + pattern);
          default -> null;
        };
    if (Set.of("S", "MI", "PL", "SG", "PR").contains(pattern)) {
      addSign(pattern);
    }
    isFillMode |= pattern.equals("FM");
    isRoman |= code == Code.ROMAN;
    if (code != null) {
      tokens.add(new Token(code, text));
    }
  }

  private Code addDigit(boolean isZero) {
    require(!hasBrackets, "digits must precede \"PR\"");
    if (isZero && firstZero < 0 && !hasPoint) {
      firstZero = integerDigits;
    }
    if (hasPoint) {
      fractionDigits++;
    } else {
      integerDigits++;
    }
    zeroEnd = isZero ? integerDigits + fractionDigits : zeroEnd;
    return isZero ? Code.ZERO : Code.DIGIT;
  }

  private void addSign(String pattern) {
    boolean isCompatible =
        switch (pattern) {
          case "S" -> !hasPlus && !hasMinus && !hasBrackets;
          case "PR" -> !hasPlus && !hasMinus;
          default -> true;
        };
    require(isCompatible && !hasAnchoredSign, "\"" + pattern + "\" follows another sign pattern");
    hasAnchoredSign = pattern.equals("S");
    digitsBeforeSign = hasAnchoredSign && !hasPoint ? integerDigits : -1;
    hasBrackets |= pattern.equals("PR");
    hasMinus |= pattern.equals("MI") || pattern.equals("SG");
    hasPlus |= pattern.equals("PL") || pattern.equals("SG");
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid number template: " + problem);
    }
  }
}
