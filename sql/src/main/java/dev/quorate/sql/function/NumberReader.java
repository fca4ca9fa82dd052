package dev.quorate.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.NumberTemplate.Code;
import dev.quorate.sql.function.NumberTemplate.Token;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Texts;
import java.math.BigDecimal;

/**
 * Implements {@code to_number} for one text, in the C locale. Each digit position of the template
 * consumes one byte, whether or not it is a digit, so '1,234' read by '9999' is 123.
 */
final class NumberReader {
  private final NumberTemplate template;
  private final byte[] text;
  private final StringBuilder digits = new StringBuilder();
  private int position;
  private String sign = "";
  private int digitCount;

  /** The number of digits read after the decimal point, or -1 before it. */
  private int fractionCount = -1;

  private NumberReader(String text, NumberTemplate template) {
    this.template = template;
    this.text = text.getBytes(UTF_8);
  }

  static Object parse(String text, NumberTemplate template) {
    if (template.isRoman) {
      throw SqlException.unsupported("number template pattern RN in input");
    }
    return new NumberReader(text, template).readTokens();
  }

  private Object readTokens() {
    for (Token token : template.tokens) {
      if (position >= text.length) {
        break;
      }
      switch (token.code()) {
        case DIGIT, ZERO, POINT -> {
          readPosition(token.code());
          position++;
        }
        case COMMA -> position += !template.isFillMode && peek(0) == ',' ? 1 : 0;
        case CURRENCY -> skipSymbols(1);
        case ORDINAL -> skipSymbols(template.hasPoint ? 0 : 2);
        case MINUS -> readSignPattern("-");
        case PLUS -> readSignPattern("+");
        case SIGN -> readSignPattern("+-");
        case LITERAL, ROMAN -> skipCharacter();
      }
    }
    Object number = Numerics.parse(sign + digits);
    if (number instanceof BigDecimal decimal
        && decimal.abs().compareTo(BigDecimal.TEN.pow(template.integerDigits)) >= 0) {
      throw FunctionErrors.createOutOfRange("numeric field overflow");
    }
    return number;
  }

  private void readPosition(Code code) {
    position += peek(0) == ' ' ? 1 : 0;
    if (sign.isEmpty() && code != Code.POINT && digitCount == 0) {
      if (template.hasBrackets && peek(0) == '<') {
        sign = "-";
        position++;
      } else if (tryReadSign(0, "+-")) {
        position++;
      }
    }
    boolean isRead = true;
    if (Texts.isDigit(peek(0))) {
      if (fractionCount == template.fractionDigits) {
        return;
      }
      digits.append(peek(0));
      digitCount++;
      fractionCount += fractionCount >= 0 ? 1 : 0;
    } else if (template.hasPoint && fractionCount < 0 && peek(0) == '.') {
      digits.append('.');
      fractionCount = 0;
    } else {
      isRead = false;
    }
    if (sign.isEmpty() && digitCount > 0) {
      if (template.hasAnchoredSign) {
        position += isRead && tryReadSign(1, "+-") ? 1 : 0;
      } else if (template.hasPlus || template.hasMinus) {
        tryReadSign(0, "+-");
      }
    }
  }

  private void readSignPattern(String signs) {
    if (tryReadSign(0, signs)) {
      position++;
    } else {
      skipSymbols(1);
    }
  }

  /** Takes the sign from the byte at {@code offset}, if that is one of {@code signs}. */
  private boolean tryReadSign(int offset, String signs) {
    boolean isSign = signs.indexOf(peek(offset)) >= 0;
    sign = isSign ? Character.toString(peek(offset)) : sign;
    return isSign;
  }

  /** Skips up to {@code count} characters that cannot be part of a number. */
  private void skipSymbols(int count) {
    for (int i = 0; i < count && "0123456789.,+-".indexOf(peek(0)) < 0; i++) {
      skipCharacter();
    }
  }

  private void skipCharacter() {
    // The leading ones of a character's first byte give its length in UTF-8.
    position += Math.max(1, Integer.numberOfLeadingZeros(~(peek(0) << 24)));
  }

  /** Returns the byte {@code offset} after the current one, or 0 beyond the end. */
  private char peek(int offset) {
    return position + offset < text.length ? (char) (text[position + offset] & 0xff) : 0;
  }
}
