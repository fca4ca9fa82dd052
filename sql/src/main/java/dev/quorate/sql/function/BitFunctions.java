package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.function.IntBinaryOperator;

/** The operators and functions of bit strings, whose values are strings of binary digits. */
final class BitFunctions {
  private BitFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    defineLogic(registry, "&", "AND", (left, right) -> left & right);
    defineLogic(registry, "|", "OR", (left, right) -> left | right);
    defineLogic(registry, "#", "XOR", (left, right) -> left ^ right);
    registry.define("~(bit) bit").as((String bits) -> combine(bits, bits, "NOT", (bit, _) -> ~bit));
    registry.define("<<(bit, int4) bit").as((String bits, Long count) -> shiftLeft(bits, count));
    registry.define(">>(bit, int4) bit").as((String bits, Long count) -> shiftLeft(bits, -count));
    registry.define("||(varbit, varbit) varbit").as(BitFunctions::concatenate);
    for (String name : List.of("length", "bit_length")) {
      registry.define(name + "(bit) int4").as((String bits) -> (long) bits.length());
    }
    registry.define("octet_length(bit) int4").as((String bits) -> (bits.length() + 7L) / 8);
    registry
        .define("bit_count(bit) int8")
        .as((String bits) -> bits.chars().filter(bit -> bit == '1').count());
    registry
        .define("position(bit, bit) int4")
        .as((String bits, String target) ->
            bits.isEmpty() ? 0L : Texts.findIndex(bits, target, 0) + 1L);
    registry
        .define("substring(bit, int4) bit")
        .as((String bits, Long start) -> getRange(bits, start - 1, bits.length()));
    registry
        .define("substring(bit, int4, int4) bit")
        .as((String bits, Long start, Long length) ->
            getRange(bits, start - 1, start - 1 + TextFunctions.checkSubstringLength(length)));
    registry
        .define("overlay(bit, bit, int4) bit")
        .as((String bits, String part, Long start) -> overlay(bits, part, start, part.length()));
    registry
        .define("overlay(bit, bit, int4, int4) bit")
        .asNary((_, values) ->
            overlay((String) values[0], (String) values[1], (Long) values[2], (Long) values[3]));
    registry
        .define("get_bit(bit, int4) int4")
        .as((String bits, Long index) ->
            bits.charAt(BinaryFunctions.checkIndex(index, bits.length())) & 1L);
    registry
        .define("set_bit(bit, int4, int4) bit")
        .as((String bits, Long index, Long bit) -> {
          BinaryFunctions.checkIndex(index, bits.length());
          return overlay(bits, String.valueOf(BinaryFunctions.checkBit(bit)), index + 1, 1);
        });
  }

  /** Returns the low {@code length} bits of {@code value}, with its sign extended. */
  static String fromInteger(long value, int length) {
    StringBuilder bits = new StringBuilder(Texts.checkLength(length));
    for (int shift = length - 1; shift >= 0; shift--) {
      bits.append(value >> Math.min(shift, Long.SIZE - 1) & 1);
    }
    return bits.toString();
  }

  static long toInteger(String bits, DataType type) {
    if (bits.length() > Byte.SIZE * type.getLength()) {
      throw FunctionErrors.createOutOfRange(type.getDisplayName() + " out of range");
    }
    long value = bits.isEmpty() ? 0 : Long.parseUnsignedLong(bits, 2);
    return type.is(Types.INT4) ? (int) value : value;
  }

  private static void defineLogic(
      FunctionRegistry.Builder registry, String symbol, String name, IntBinaryOperator logic) {
    BinaryOperator<Object> operator =
        (left, right) -> combine((String) left, (String) right, name, logic);
    registry
        .define(symbol + "(bit, bit) bit")
        .asBinary((_, left, right) -> operator.apply(left, right));
    registry
        .define("bit_" + name.toLowerCase(Locale.ROOT) + "(bit) bit")
        .asAggregate(_ -> new FoldingAccumulator(operator));
  }

  private static String combine(String left, String right, String name, IntBinaryOperator logic) {
    if (left.length() != right.length()) {
      throw new SqlException(
          SqlState.STRING_DATA_LENGTH_MISMATCH,
          "cannot " + name + " bit strings of different sizes");
    }
    StringBuilder bits = new StringBuilder(left.length());
    for (int index = 0; index < left.length(); index++) {
      bits.append(logic.applyAsInt(left.charAt(index), right.charAt(index)) & 1);
    }
    return bits.toString();
  }

  private static String shiftLeft(String bits, long count) {
    String kept = getRange(bits, count, bits.length() + count);
    String zeros = "0".repeat(bits.length() - kept.length());
    return count < 0 ? zeros + kept : kept + zeros;
  }

  private static String overlay(String bits, String part, long start, long length) {
    String head = getRange(bits, 0, TextFunctions.checkSubstringLength(start - 1));
    return concatenate(concatenate(head, part), getRange(bits, start - 1 + length, bits.length()));
  }

  private static String concatenate(String left, String right) {
    Texts.checkLength((long) left.length() + right.length());
    return left + right;
  }

  private static String getRange(String bits, long start, long end) {
    return bits.substring(Math.clamp(start, 0, bits.length()), Math.clamp(end, 0, bits.length()));
  }
}
