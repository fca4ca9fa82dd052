package dev.quorate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Arrays;
import java.util.HexFormat;

/** The text encodings of bytea values. */
public final class ByteStrings {
  private ByteStrings() {}

  /** Parses pairs of hexadecimal digits, with optional white space between pairs. */
  public static byte[] parseHex(String text) {
    byte[] bytes = new byte[text.length() / 2];
    int count = 0;
    int index = 0;
    while (index < text.length()) {
      char first = text.charAt(index++);
      if (!Texts.isSpace(first)) {
        int high = parseHexDigit(first);
        if (index == text.length()) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
        }
        bytes[count++] = (byte) (high << 4 | parseHexDigit(text.charAt(index++)));
      }
    }
    return Arrays.copyOf(bytes, count);
  }

  /** Parses text in which a backslash starts a second backslash or three octal digits. */
  public static byte[] parseEscaped(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int count = 0;
    int index = 0;
    while (index < bytes.length) {
      int next = bytes[index++];
      if (next == '\\') {
        if (index < bytes.length && bytes[index] == '\\') {
          index++;
        } else if (index + 2 < bytes.length
            && (bytes[index] & ~3) == '0'
            && (bytes[index + 1] & ~7) == '0'
            && (bytes[index + 2] & ~7) == '0') {
          next = (bytes[index] & 3) << 6 | (bytes[index + 1] & 7) << 3 | (bytes[index + 2] & 7);
          index += 3;
        } else {
          throw new SqlException(
              SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
        }
      }
      bytes[count++] = (byte) next;
    }
    return Arrays.copyOf(bytes, count);
  }

  /** Returns {@code encode(bytes, 'escape')}. */
  public static String formatEscaped(byte[] bytes) {
    StringBuilder output = new StringBuilder();
    for (byte next : bytes) {
      if (next <= 0) {
        output.append('\\').append(next >> 6 & 3).append(next >> 3 & 7).append(next & 7);
      } else {
        output.repeat(next, next == '\\' ? 2 : 1);
      }
    }
    return output.toString();
  }

  private static int parseHexDigit(char digit) {
    if (!HexFormat.isHexDigit(digit)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"" + digit + "\"");
    }
    return HexFormat.fromHexDigit(digit);
  }
}
