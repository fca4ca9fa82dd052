package dev.quorate.sql.parser;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Texts;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Decodes the escapes of {@code E'...'} and {@code U&'...'} strings. */
final class StringEscapes {
  private StringEscapes() {}

  /** Decodes backslash escapes. Octal and hexadecimal ones denote bytes, which must form UTF-8. */
  static String decodeBackslashes(String body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(body.length());
    StringBuilder pending = new StringBuilder();
    int index = 0;
    while (index < body.length()) {
      char c = body.charAt(index++);
      if (c != '\\') {
        pending.append(c);
        continue;
      }
      char escape = body.charAt(index++);
      int radix = escape == 'x' ? 16 : 8;
      int start = escape == 'x' ? index : index - 1;
      int end = skipDigits(body, start, radix, escape == 'x' ? 2 : 3);
      if (end > start) {
        flushCharacters(pending, bytes);
        bytes.write(Integer.parseInt(body, start, end, radix));
        index = end;
      } else if (escape == 'u' || escape == 'U') {
        index =
            appendCodePoint(
                body, index, escape == 'u' ? 4 : 8, pending, SqlState.INVALID_ESCAPE_SEQUENCE);
      } else {
        int control = "bfnrt".indexOf(escape);
        pending.append(control < 0 ? escape : "\b\f\n\r\t".charAt(control));
      }
    }
    flushCharacters(pending, bytes);
    return Texts.decodeUtf8(ByteBuffer.wrap(bytes.toByteArray()));
  }

  /**
   * Decodes {@code \XXXX}, {@code \+XXXXXX} and a doubled {@code escape}, which replaces the
   * backslash.
   */
  static String decodeUnicode(String body, char escape) {
    StringBuilder decoded = new StringBuilder();
    int index = 0;
    while (index < body.length()) {
      char c = body.charAt(index++);
      if (c != escape) {
        decoded.append(c);
      } else if (index < body.length() && body.charAt(index) == escape) {
        decoded.append(body.charAt(index++));
      } else if (body.startsWith("+", index)) {
        index = appendCodePoint(body, index + 1, 6, decoded, SqlState.SYNTAX_ERROR);
      } else {
        index = appendCodePoint(body, index, 4, decoded, SqlState.SYNTAX_ERROR);
      }
    }
    checkSurrogates(decoded);
    return decoded.toString();
  }

  private static int appendCodePoint(
      String body, int start, int digitCount, StringBuilder output, SqlState malformed) {
    int end = skipDigits(body, start, 16, digitCount);
    if (end - start != digitCount) {
      throw new SqlException(malformed, "invalid Unicode escape");
    }
    long codePoint = Long.parseLong(body, start, end, 16);
    if (codePoint == 0 || codePoint > Character.MAX_CODE_POINT) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
    }
    output.appendCodePoint((int) codePoint);
    return end;
  }

  private static int skipDigits(String body, int start, int radix, int maxCount) {
    int end = start;
    while (end < body.length()
        && end - start < maxCount
        && body.charAt(end) < 0x80
        && Character.digit(body.charAt(end), radix) >= 0) {
      end++;
    }
    return end;
  }

  private static void flushCharacters(StringBuilder pending, ByteArrayOutputStream bytes) {
    checkSurrogates(pending);
    bytes.writeBytes(pending.toString().getBytes(StandardCharsets.UTF_8));
    pending.setLength(0);
  }

  private static void checkSurrogates(CharSequence text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
    }
  }
}
