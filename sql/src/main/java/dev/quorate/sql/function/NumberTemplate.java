package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Texts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The template of {@code to_char} and {@code to_number} for numbers, in the C locale. */
final class NumberTemplate {
  private static final Pattern TOKEN =
      Pattern.compile("(?s)\"([^\"]*)\"?|EEEE|eeee|FM|fm|MI|mi|PL|pl|PR|pr|RN|rn|SG|sg|TH|th|.");
  private static final List<String> ROMAN_SYMBOLS =
      List.of("M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I");
  private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};

  /** An upper-case pattern, or the empty string for a literal, and the text as written. */
  private record Token(String code, String text) {}

  private final List<Token> tokens = new ArrayList<>();
  private final Set<String> codes = new HashSet<>();
  private int integerDigits;
  private int fractionDigits;

  /** Among the digit positions, the first that prints a leading zero and the last 0 pattern. */
  private int firstZero = Integer.MAX_VALUE;

  private int lastZero = -1;
  private boolean isSignLeading;
  private boolean isFillMode;

  NumberTemplate(String template) {
    DateTimeTemplate.checkLength(template);
    for (Matcher matcher = TOKEN.matcher(template); matcher.find(); ) {
      String text = matcher.group(1) != null ? matcher.group(1) : matcher.group();
      String code =
          matcher.group(1) != null
              ? ""
              : text.toUpperCase(Locale.ROOT)
                  .replace('D', '.')
                  .replace('G', ',')
                  .replace("S,", "SG");
      switch (code) {
        case "0", "9" -> addDigit(code.equals("0"));
        case "S" -> isSignLeading = integerDigits == 0 && !codes.contains(".");
        case "FM" -> isFillMode = true;
        case "EEEE", "V" -> throw SqlException.unsupported("number template pattern " + code);
        default -> {}
      }
      if (!codes.add(code) && (code.equals(".") || code.equals("S"))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot use \"" + text + "\" twice in a number template");
      }
      tokens.add(new Token(code, text));
    }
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

  String format(Object value) {
    if (!(value instanceof BigDecimal number)) {
      throw SqlException.unsupported("to_char of a number that is not finite");
    }
    BigDecimal rounded = number.setScale(fractionDigits, RoundingMode.HALF_UP);
    boolean isNegative = rounded.signum() < 0;
    String digits = getDigits(rounded);
    int firstDigit = findFirstDigit(digits);
    int digitEnd = digits.length();
    while (isFillMode
        && digitEnd > Math.max(integerDigits, lastZero + 1)
        && digits.charAt(digitEnd - 1) == '0') {
      digitEnd--;
    }
    StringBuilder output = new StringBuilder();
    int position = 0;
    for (Token token : tokens) {
      switch (token.code()) {
        case "0", "9" -> {
          output.append(
              position == firstDigit && position < integerDigits ? getLeadingSign(isNegative) : "");
          output.append(
              position < firstDigit
                  ? getBlank()
                  : position < digitEnd ? digits.substring(position, position + 1) : "");
          output.append(++position == digits.length() ? getTrailingSign(isNegative) : "");
        }
        case "." ->
            output
                .append(firstDigit == integerDigits ? getLeadingSign(isNegative) : "")
                .append('.');
        case "," -> output.append(position > firstDigit ? "," : getBlank());
        default -> output.append(formatSymbol(token, rounded, digits));
      }
    }
    return output.toString();
  }

  /** Reads the digits, the decimal point and the sign from {@code text}, ignoring the rest. */
  Object parse(String text) {
    StringBuilder number =
        new StringBuilder(
            text.contains("-") || (codes.contains("PR") && text.contains("<")) ? "-" : "");
    int remaining = integerDigits;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next == '.' && codes.contains(".") && number.indexOf(".") < 0) {
        number.append(next);
        remaining = fractionDigits;
      } else if (Texts.isDigit(next) && remaining-- > 0) {
        number.append(next);
      } else if (Texts.isDigit(next) && codes.contains(".") && number.indexOf(".") < 0) {
        throw FunctionErrors.createOutOfRange("numeric field overflow");
      }
    }
    return Numerics.parse(number.toString());
  }

  private void addDigit(boolean isZero) {
    if (isZero) {
      lastZero = integerDigits + fractionDigits;
      firstZero = codes.contains(".") ? firstZero : Math.min(firstZero, lastZero);
    }
    if (codes.contains(".")) {
      fractionDigits++;
    } else {
      integerDigits++;
    }
  }

  /** Returns one character for each digit position: all # if the number does not fit. */
  private String getDigits(BigDecimal rounded) {
    String digits = rounded.signum() == 0 ? "" : rounded.unscaledValue().abs().toString();
    int width = integerDigits + fractionDigits;
    return digits.length() > width
        ? "#".repeat(width)
        : "0".repeat(width - digits.length()) + digits;
  }

  /**
   * A number below 1 has no leading zero before a decimal point, unless FM leaves no other digit.
   */
  private int findFirstDigit(String digits) {
    int first = 0;
    while (first < Math.min(integerDigits, firstZero) && digits.charAt(first) == '0') {
      first++;
    }
    boolean hasFraction =
        fractionDigits > 0
            && (!isFillMode
                || lastZero >= integerDigits
                || digits.chars().anyMatch(digit -> digit != '0'));
    return first == integerDigits && !hasFraction ? Math.max(first - 1, 0) : first;
  }

  private String getLeadingSign(boolean isNegative) {
    if (codes.contains("S")) {
      return !isSignLeading ? "" : isNegative ? "-" : "+";
    }
    return codes.contains("MI") || codes.contains("SG")
        ? ""
        : !isNegative ? getBlank() : codes.contains("PR") ? "<" : "-";
  }

  private String getTrailingSign(boolean isNegative) {
    if (codes.contains("S")) {
      return isSignLeading ? "" : isNegative ? "-" : "+";
    }
    return !codes.contains("PR") ? "" : isNegative ? ">" : getBlank();
  }

  private String formatSymbol(Token token, BigDecimal rounded, String digits) {
    boolean isNegative = rounded.signum() < 0;
    return switch (token.code()) {
      case "FM", "S", "PR" -> "";
      case "L" -> " ";
      case "MI" -> isNegative ? "-" : getBlank();
      case "PL" -> isNegative ? getBlank() : "+";
      case "SG" -> isNegative ? "-" : "+";
      case "TH" ->
          isNegative || digits.startsWith("#") || codes.contains(".")
              ? ""
              : DateTimeTemplate.getOrdinalSuffix(
                  Integer.parseInt("0" + digits.substring(Math.max(0, digits.length() - 2))),
                  token.text());
      case "RN" -> {
        long number = IntegerWidth.INT4.fromNumeric(rounded);
        String numeral = number > 0 && number < 4000 ? formatRoman((int) number) : "#".repeat(15);
        yield getBlank().repeat(15 - numeral.length())
            + DateTimeTemplate.matchCase(numeral, token.text());
      }
      default -> token.text();
    };
  }

  private String getBlank() {
    return isFillMode ? "" : " ";
  }
}
