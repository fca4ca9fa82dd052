package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.List;

/** The text and binary formats of one type, and the meaning of its type modifier. */
interface TypeFormat {
  Object parseText(String text, TypeContext context);

  /** Parses text whose meaning depends on {@code type}, without applying its modifier. */
  default Object parseText(String text, DataType type, TypeContext context) {
    return parseText(text, context);
  }

  String formatText(Object value, TypeContext context);

  /** Reads a value that extends to the limit of {@code input}. */
  Object parseBinary(ByteBuffer input, TypeContext context);

  /** Reads a value that refers to its {@code type}. */
  default Object parseBinary(ByteBuffer input, DataType type, TypeContext context) {
    return parseBinary(input, context);
  }

  byte[] formatBinary(Object value, Encoding encoding);

  /** Validates the numbers in {@code typeName(n, ...)} and returns them as a type modifier. */
  default int encodeTypmod(String typeName, List<Integer> modifiers) {
    throw new SqlException(
        SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + typeName + "\"");
  }

  /** Returns {@code displayName} with a non-negative {@code typmod} written into it. */
  default String formatTypmod(String displayName, int typmod) {
    return displayName;
  }

  /** Rounds, pads or checks {@code value} for a non-negative {@code typmod}. */
  default Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    return value;
  }
}
