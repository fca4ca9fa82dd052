package dev.quorate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.StatementMemory;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Operations on text values. Lengths and positions count code points, as SQL does. */
public final class Texts {
  /** The greatest size that a function may give a text or bytea result. */
  public static final int MAX_LENGTH = Values.MAX_BYTES / 4;

  /** The longest identifier or value of the type name, in UTF-8 bytes. */
  public static final int MAX_NAME_BYTES = 63;

  private static final int MAX_NAIVE_TARGET_LENGTH = 64;

  private Texts() {}

  /** Decodes the rest of {@code input}. Throws 22021 for a zero byte or malformed UTF-8. */
  public static String decodeUtf8(ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return decodeUtf8(bytes, 0, bytes.length);
  }

  /** Is {@link #decodeUtf8(ByteBuffer)} for the bytes from {@code start} up to {@code end}. */
  public static String decodeUtf8(byte[] source, int start, int end) {
    String text = new String(source, start, end - start, UTF_8);
    if (text.indexOf(0) < 0 && text.indexOf(0xfffd) < 0) {
      return text;
    }
    byte[] bytes = Arrays.copyOfRange(source, start, end);
    // The lenient decoder is intrinsic and marks each malformed sequence with U+FFFD.
    if (text.indexOf(0) >= 0 || !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      int offset =
          text.indexOf(0) >= 0
              ? -1
              : Math.min(Arrays.mismatch(text.getBytes(UTF_8), bytes), bytes.length - 1);
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x"
              + HexFormat.of().toHexDigits(offset < 0 ? 0 : bytes[offset]));
    }
    return text;
  }

  /** Returns {@code length}, or throws 54000 if it exceeds {@link #MAX_LENGTH}, or 53200. */
  public static int checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length " + length + " exceeds the maximum " + MAX_LENGTH);
    }
    StatementMemory.reserveValue(length);
    return (int) length;
  }

  public static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  public static int countUtf8Bytes(String text) {
    int count = text.length();
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      count += next < 0x80 ? 0 : next < 0x800 || Character.isSurrogate(next) ? 1 : 2;
    }
    return count;
  }

  /** Returns the longest prefix of {@code name} that has at most {@link #MAX_NAME_BYTES} bytes. */
  public static String truncateName(String name) {
    if (name.length() <= MAX_NAME_BYTES / 3) {
      return name;
    }
    CharBuffer input = CharBuffer.wrap(name);
    UTF_8.newEncoder().encode(input, ByteBuffer.allocate(MAX_NAME_BYTES), true);
    return name.substring(0, input.position());
  }

  /** Returns the string index after {@code characterCount} characters, clamped to the string. */
  public static int findOffset(String text, long characterCount) {
    int count = Math.clamp(characterCount, 0, text.length());
    // At most two UTF-16 units encode a character, so the rest of the string is never read.
    int end = Math.min(2 * count, text.length());
    int available = text.codePointCount(0, end);
    return available == end ? count : text.offsetByCodePoints(0, Math.min(count, available));
  }

  /**
   * Is {@code text.indexOf(target, start)}, in linear time: a long target uses Knuth-Morris-Pratt.
   */
  public static int findIndex(String text, String target, int start) {
    if (target.length() <= MAX_NAIVE_TARGET_LENGTH) {
      return text.indexOf(target, start);
    }
    int[] borders = new int[target.length()];
    for (int index = 1; index < borders.length; index++) {
      borders[index] = extendMatch(target, borders, borders[index - 1], target.charAt(index));
    }
    int matchedCount = 0;
    for (int index = start; index < text.length(); index++) {
      matchedCount = extendMatch(target, borders, matchedCount, text.charAt(index));
      if (matchedCount == borders.length) {
        return index + 1 - matchedCount;
      }
    }
    return -1;
  }

  private static int extendMatch(String target, int[] borders, int matchedCount, char next) {
    int count = matchedCount;
    while (count > 0 && target.charAt(count) != next) {
      count = borders[count - 1];
    }
    return target.charAt(count) == next ? count + 1 : 0;
  }

  /** Removes trailing spaces, which are insignificant in {@code char(n)}. */
  public static String stripPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  /** Returns whether input functions ignore {@code character} around a value. */
  public static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Removes the leading and trailing characters that satisfy {@link #isSpace}. */
  public static String stripSpace(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  /** Appends a non-negative {@code value} with leading zeros up to {@code width} digits. */
  public static StringBuilder appendPadded(StringBuilder output, long value, int width) {
    long bound = 10;
    for (int digitCount = 1; digitCount < width; digitCount++, bound *= 10) {
      if (value < bound) {
        output.append('0');
      }
    }
    return output.append(value);
  }

  static SqlException createSyntaxError(String typeName, String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type " + typeName + ": \"" + text + "\"");
  }

  /** Splits {@code text} at each {@code separator}, or throws 54000 past {@code maxCount} parts. */
  public static List<String> splitList(String text, String separator, int maxCount) {
    String[] parts = text.split(Pattern.quote(separator), maxCount + 1);
    if (parts.length > maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the list cannot have more than " + maxCount + " items");
    }
    return List.of(parts);
  }
}
