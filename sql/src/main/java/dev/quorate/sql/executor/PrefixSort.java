package dev.quorate.sql.executor;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.Texts;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * A stable in-memory sort. It packs an order-preserving prefix of each row's first key and the
 * row's position into a {@code long}, and sorts those; so most comparisons touch no row. Only rows
 * with equal prefixes are compared in full.
 */
final class PrefixSort {
  private static final int MIN_ROW_COUNT = 32;

  private PrefixSort() {}

  static void sortRows(List<Object[]> rows, RowOrder order) {
    if (rows.size() < MIN_ROW_COUNT || order.getKeyCount() == 0) {
      rows.sort(order);
      return;
    }
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size());
    long[] packed = computePrefixes(rows, order.getKeys().getFirst(), Long.SIZE - 2 - positionBits);
    Arrays.setAll(packed, position -> packed[position] << positionBits | position);
    Arrays.sort(packed);
    Object[][] sorted = new Object[packed.length][];
    Arrays.setAll(sorted, i -> rows.get((int) (packed[i] & ((1L << positionBits) - 1))));
    int tieStart = 0;
    for (int i = 1; i <= packed.length; i++) {
      if (i == packed.length || packed[i] >> positionBits != packed[tieStart] >> positionBits) {
        Arrays.sort(sorted, tieStart, i, order);
        tieStart = i;
      }
    }
    for (int i = 0; i < sorted.length; i++) {
      rows.set(i, sorted[i]);
    }
  }

  /** Returns prefixes in [0, 2^{@code bitCount}). A null ties with the least or greatest value. */
  private static long[] computePrefixes(List<Object[]> rows, OrderKey key, int bitCount) {
    Representation representation = key.value().type().getRepresentation();
    long[] prefixes = new long[rows.size()];
    int commonLength = representation == Representation.BYTES ? findCommonLength(rows) : 0;
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = 0; i < prefixes.length; i++) {
      Object value = rows.get(i)[0];
      if (value != null) {
        long prefix =
            value instanceof byte[] bytes
                ? abbreviateBytes(bytes, commonLength)
                : abbreviateValue(value, representation);
        prefixes[i] = key.isDescending() ? ~prefix : prefix;
        least = Math.min(least, prefixes[i]);
        greatest = Math.max(greatest, prefixes[i]);
      }
    }
    int shift = Math.max(Long.SIZE - Long.numberOfLeadingZeros(greatest - least) - bitCount, 0);
    long nullPrefix = key.isNullsFirst() ? 0 : (1L << bitCount) - 1;
    for (int i = 0; i < prefixes.length; i++) {
      prefixes[i] = rows.get(i)[0] == null ? nullPrefix : (prefixes[i] - least) >>> shift;
    }
    return prefixes;
  }

  /** Returns a number that is smaller only if the value is smaller. */
  private static long abbreviateValue(Object value, Representation representation) {
    return switch (representation) {
      case LONG -> (Long) value;
      case DOUBLE -> abbreviateDouble((Double) value);
      case NUMERIC ->
          abbreviateDouble(
              value instanceof BigDecimal number
                  ? number.doubleValue()
                  : ((NonFiniteNumeric) value).toDouble());
      case STRING -> abbreviateText((String) value);
      case PADDED_STRING -> abbreviateText(Texts.stripPadding((String) value));
      case UUID -> ((UUID) value).getMostSignificantBits() ^ Long.MIN_VALUE;
      default -> 0;
    };
  }

  /** Returns the length of the prefix that the byte strings of the first key share. */
  private static int findCommonLength(List<Object[]> rows) {
    byte[] first = null;
    int length = Integer.MAX_VALUE;
    for (Object[] row : rows) {
      if (row[0] instanceof byte[] bytes) {
        first = first == null ? bytes : first;
        int mismatch = Arrays.mismatch(first, bytes);
        length = Math.min(length, mismatch < 0 ? bytes.length : mismatch);
      }
    }
    return length;
  }

  private static long abbreviateBytes(byte[] bytes, int offset) {
    long prefix = 0;
    for (int i = offset; i < offset + Long.BYTES; i++) {
      prefix = prefix << Byte.SIZE | (i < bytes.length ? bytes[i] & 0xff : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }

  private static long abbreviateDouble(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  /** Takes seven bits of each of nine characters, and stops at the first that is not ASCII. */
  private static long abbreviateText(String text) {
    long prefix = 0;
    int length = text.length();
    for (int i = 0; i < 9; i++) {
      int code = i < length ? Math.min(text.charAt(i), 127) : 0;
      length = code == 127 ? i : length;
      prefix = prefix << 7 | code;
    }
    return prefix;
  }
}
