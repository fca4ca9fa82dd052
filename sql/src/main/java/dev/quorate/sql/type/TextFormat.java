package dev.quorate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.StatementMemory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The string types. The modifier of varchar and char is the length plus 4. */
enum TextFormat implements TypeFormat {
  TEXT,
  VARCHAR,
  BPCHAR,
  NAME,
  CHAR;

  private static final int TYPMOD_OFFSET = 4;
  private static final int MAX_DECLARED_LENGTH = 10_485_760;

  @Override
  public Object parseText(String text, TypeContext context) {
    return switch (this) {
      case TEXT, VARCHAR, BPCHAR -> text;
      case NAME -> Texts.truncateName(text);
      case CHAR ->
          text.isEmpty()
              ? text
              : formatByte(
                  (text.matches("\\\\[0-3][0-7]{2}")
                          ? ByteStrings.parseEscaped(text)
                          : text.getBytes(UTF_8))
                      [0]);
    };
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return (String) value;
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    if (this == CHAR) {
      return formatByte(input.get());
    }
    return parseText(context.getClientEncoding().decode(input), context);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    String text = (String) value;
    if (this != CHAR) {
      return encoding.encode(text);
    }
    return text.length() > 1
        ? ByteStrings.parseEscaped(text)
        : Arrays.copyOf(text.getBytes(UTF_8), 1);
  }

  @Override
  public int encodeTypmod(String typeName, List<Integer> modifiers) {
    if (this != VARCHAR && this != BPCHAR) {
      return TypeFormat.super.encodeTypmod(typeName, modifiers);
    }
    int length = modifiers.getFirst();
    if (modifiers.size() != 1 || length < 1 || length > MAX_DECLARED_LENGTH) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "length for type "
              + (this == VARCHAR ? "varchar" : "char")
              + " must be one number between 1 and "
              + MAX_DECLARED_LENGTH);
    }
    return length + TYPMOD_OFFSET;
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    return displayName + "(" + (typmod - TYPMOD_OFFSET) + ")";
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    String text = (String) value;
    int maxLength = typmod - TYPMOD_OFFSET;
    int length = Texts.countCharacters(text);
    if (length <= maxLength) {
      StatementMemory.countNewValue(this == BPCHAR ? maxLength : 0);
      return this == BPCHAR && length < maxLength ? text + " ".repeat(maxLength - length) : text;
    }
    int end = Texts.findOffset(text, maxLength);
    if (!isExplicitCast && Texts.stripPadding(text).length() > end) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for type "
              + formatTypmod(this == VARCHAR ? "character varying" : "character", typmod));
    }
    return text.substring(0, end);
  }

  /** Returns the value of a {@code "char"}: an octal escape for a byte that is not ASCII. */
  private static String formatByte(byte code) {
    return code < 0
        ? ByteStrings.formatEscaped(new byte[] {code})
        : code == 0 ? "" : Character.toString(code);
  }
}
