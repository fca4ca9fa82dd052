package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.NumberTemplate.Code;
import dev.quorate.sql.function.NumberTemplate.Token;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Texts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Implements {@code to_char} for one number, in the C locale. */
final class NumberWriter {
  private static final int ROMAN_WIDTH = 15;
  private static final List<String> ROMAN_SYMBOLS =
      List.of("M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I");
  private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};

  private final NumberTemplate template;
  private final StringBuilder output = new StringBuilder();
  private final boolean isNegative;

  /** The unsigned number, with # for each digit if it does not fit. */
  private final String digits;

  private final int fractionDigits;

  /** The number of digit positions before the first of {@link #digits}. */
  private final int paddingCount;

  /** The index in {@link #digits} after which FM drops zeros, or -1. */
  private final int lastSignificant;

  /** The position of the last digit, which a trailing sign follows. */
  private final int lastPosition;

  private boolean isSignWritten;
  private boolean followsDigit;
  private int position;
  private int digitIndex;

  /** {@code text} is the number, rounded to {@code fractionDigits}. */
  private NumberWriter(NumberTemplate template, String text, int fractionDigits) {
    this.template = template;
    this.fractionDigits = fractionDigits;
    isNegative = text.startsWith("-");
    String unsigned = text.substring(isNegative ? 1 : 0);
    int integerLength = unsigned.contains(".") ? unsigned.indexOf('.') : unsigned.length();
    paddingCount = Math.max(0, template.integerDigits - integerLength);
    digits =
        integerLength > template.integerDigits
            ? "#".repeat(template.integerDigits) + "." + "#".repeat(fractionDigits)
            : unsigned;
    isSignWritten =
        template.hasMinus
            || (!template.hasPlus
                && !template.hasAnchoredSign
                && template.isFillMode
                && !isNegative);
    lastSignificant = findLastSignificant();
    lastPosition =
        template.integerDigits
            + fractionDigits
            + (template.hasPoint ? 1 : 0)
            - (isSignWritten && paddingCount == 0 ? 2 : 1);
  }

  static String formatNumeric(Object value, NumberTemplate template) {
    int scale = template.isRoman ? 0 : template.fractionDigits;
    return format(
        template,
        value instanceof BigDecimal number
            ? number.setScale(scale, RoundingMode.HALF_UP).toPlainString()
            : Numerics.format(value),
        scale);
  }

  /** Prints no fraction digits beyond the {@code precision} significant digits of the type. */
  static String formatFloat(double value, int precision, NumberTemplate template) {
    if (!Double.isFinite(value)) {
      int scale =
          Math.clamp(
              precision - Double.toString(Math.abs(value)).length(), 0, template.fractionDigits);
      return format(template, Double.toString(value), scale);
    }
    BigDecimal magnitude = new BigDecimal(Math.abs(value));
    int integerLength = magnitude.setScale(0, RoundingMode.HALF_EVEN).precision();
    int scale =
        template.isRoman ? 0 : Math.clamp(precision - integerLength, 0, template.fractionDigits);
    String sign = Math.copySign(1, value) < 0 ? "-" : "";
    return format(
        template, sign + magnitude.setScale(scale, RoundingMode.HALF_EVEN).toPlainString(), scale);
  }

  /** Returns the Roman numeral of {@code number}, which is from 1 to 3999. */
  static String formatRoman(int number) {
    StringBuilder output = new StringBuilder();
    int remainder = number;
    for (int index = 0; index < ROMAN_VALUES.length; index++) {
      output.repeat(ROMAN_SYMBOLS.get(index), remainder / ROMAN_VALUES[index]);
      remainder %= ROMAN_VALUES[index];
    }
    return output.toString();
  }

  private static String format(NumberTemplate template, String text, int fractionDigits) {
    return new NumberWriter(template, text, fractionDigits).writeTokens(text);
  }

  private int findLastSignificant() {
    if (!template.isFillMode || !template.hasPoint || !digits.contains(".")) {
      return -1;
    }
    int index = digits.length() - 1;
    while (digits.charAt(index) == '0' && index > template.zeroEnd - paddingCount) {
      index--;
    }
    return index;
  }

  private String writeTokens(String text) {
    for (Token token : template.tokens) {
      switch (token.code()) {
        case DIGIT, ZERO, POINT -> {
          if (!template.isRoman && !writePosition(token.code())) {
            return output.toString();
          }
        }
        case COMMA -> output.append(followsDigit ? "," : getBlank());
        case CURRENCY -> output.append(' ');
        case MINUS -> output.append(isNegative ? "-" : getBlank());
        case PLUS -> output.append(isNegative ? getBlank() : "+");
        case SIGN -> output.append(getSign());
        case ORDINAL -> writeOrdinalSuffix(token.text());
        case ROMAN -> writeRoman(text, token.text());
        case LITERAL -> output.append(token.text());
      }
    }
    return output.toString();
  }

  /** Returns false if the number has no character for the position, which ends the result. */
  private boolean writePosition(Code code) {
    boolean isZeroFilled = template.firstZero >= 0 && position >= template.firstZero;
    // The 0 of 0.5 is blank, unless FM leaves no other digit.
    boolean isOptionalZero =
        template.firstZero < 0 && digitIndex == 0 && digits.startsWith("0") && fractionDigits > 0;
    boolean isBlankZero =
        isOptionalZero && (lastSignificant < 0 || digits.charAt(lastSignificant) != '.');
    if (!isSignWritten && (position >= paddingCount || isZeroFilled) && !isBlankZero) {
      writeLeadingSign();
    }
    followsDigit = false;
    if (position < paddingCount) {
      output.append(isZeroFilled ? "0" : getBlank());
      followsDigit = isZeroFilled;
    } else if (digitIndex == digits.length()) {
      if (!isDropped(code)) {
        return false;
      }
    } else {
      char next = digits.charAt(digitIndex);
      if (!isDropped(code)) {
        output.append(isBlankZero ? getBlank() : Character.toString(next));
        followsDigit = next != '.' && !isOptionalZero;
      }
      digitIndex++;
    }
    // PostgreSQL omits the sign if the template ends just before the last significant character.
    if (position == lastPosition && digitIndex != lastSignificant) {
      writeTrailingSign();
    }
    position++;
    return true;
  }

  private boolean isDropped(Code code) {
    return lastSignificant >= 0 && digitIndex > lastSignificant && code != Code.ZERO;
  }

  private void writeLeadingSign() {
    if (!template.hasAnchoredSign) {
      output.append(hasBrackets() ? (isNegative ? "<" : " ") : isNegative ? "-" : getBlank());
    } else if (isSignLeading()) {
      output.append(getSign());
    }
    isSignWritten = true;
  }

  private void writeTrailingSign() {
    if (isSignWritten && hasBrackets()) {
      output.append(isNegative ? '>' : ' ');
    } else if (template.hasAnchoredSign && !isSignLeading()) {
      output.append(getSign());
    }
  }

  private void writeOrdinalSuffix(String pattern) {
    if (template.isRoman || template.hasPoint || isNegative || digits.startsWith("#")) {
      return;
    }
    if (!Texts.isDigit(digits.charAt(digits.length() - 1))) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "\"" + digits + "\" is not a number");
    }
    output.append(
        DateTimeTemplate.getOrdinalSuffix(
            Integer.parseInt(digits.substring(Math.max(0, digits.length() - 2))), pattern));
  }

  private void writeRoman(String text, String pattern) {
    int number = text.matches("\\d{1,4}") ? Integer.parseInt(text) : 0;
    String numeral = number > 0 && number < 4000 ? formatRoman(number) : "#".repeat(ROMAN_WIDTH);
    output
        .repeat(getBlank(), ROMAN_WIDTH - numeral.length())
        .append(DateTimeTemplate.matchCase(numeral, pattern));
  }

  private boolean hasBrackets() {
    return template.hasBrackets
        && (isNegative || !template.isFillMode || template.hasPlus || template.hasMinus);
  }

  private boolean isSignLeading() {
    return template.digitsBeforeSign >= 0 && template.digitsBeforeSign != template.integerDigits;
  }

  private char getSign() {
    return isNegative ? '-' : '+';
  }

  private String getBlank() {
    return template.isFillMode ? "" : " ";
  }
}
