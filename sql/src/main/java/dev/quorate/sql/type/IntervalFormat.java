package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/**
 * The type interval. Output is in the postgres or the ISO 8601 style. The modifier holds a bit for
 * each field of the qualifier in its high half, and the precision in its low half.
 */
final class IntervalFormat implements TypeFormat {
  private static final List<TimeField> FIELDS =
      List.of(
          TimeField.YEAR,
          TimeField.MONTH,
          TimeField.DAY,
          TimeField.HOUR,
          TimeField.MINUTE,
          TimeField.SECOND);
  private static final List<Integer> FIELD_BITS =
      List.of(1 << 2, 1 << 1, 1 << 3, 1 << 10, 1 << 11, 1 << 12);
  private static final int ALL_FIELDS = 0x7fff;
  private static final int FULL_PRECISION = 0xffff;

  @Override
  public Object parseText(String text, TypeContext context) {
    return parseText(text, Types.INTERVAL, context);
  }

  @Override
  public Object parseText(String text, DataType type, TypeContext context) {
    int typmod = type.getTypmod();
    return new IntervalParser(text, listFields(typmod)).parse();
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    Interval interval = (Interval) value;
    if (context.hasIsoIntervalStyle()) {
      return formatIso(interval);
    }
    StringBuilder output = new StringBuilder();
    int[] counts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    boolean followsNegative = false;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      if (count != 0) {
        output
            .append(output.isEmpty() ? "" : " ")
            .append(followsNegative && count > 0 ? "+" : "")
            .append(count)
            .append(units[index])
            .append(count == 1 ? "" : "s");
        followsNegative = count < 0;
      }
    }
    long time = interval.microseconds();
    if (time != 0 || output.isEmpty()) {
      output
          .append(output.isEmpty() ? "" : " ")
          .append(time < 0 ? "-" : followsNegative ? "+" : "");
      DateTimes.appendTime(output, Math.abs(time));
    }
    return output.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    long microseconds = input.getLong();
    int days = input.getInt();
    return new Interval(input.getInt(), days, microseconds);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    Interval interval = (Interval) value;
    return ByteBuffer.allocate(16)
        .putLong(interval.microseconds())
        .putInt(interval.days())
        .putInt(interval.months())
        .array();
  }

  @Override
  public int encodeTypmod(String typeName, List<Integer> modifiers) {
    int mask = modifiers.getFirst();
    if (mask <= 0 || mask > ALL_FIELDS || listFields(mask << 16).isEmpty()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid INTERVAL type modifier");
    }
    return mask << 16
        | (modifiers.size() == 1
            ? FULL_PRECISION
            : DateTimeFormat.TIME.encodeTypmod(typeName, modifiers.subList(1, modifiers.size())));
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    List<TimeField> fields = listFields(typmod);
    String qualifier =
        fields.size() == FIELDS.size()
            ? ""
            : " " + fields.getFirst() + (fields.size() > 1 ? " to " + fields.getLast() : "");
    int precision = typmod & FULL_PRECISION;
    return displayName
        + qualifier.toLowerCase(Locale.ROOT)
        + (precision == FULL_PRECISION ? "" : "(" + precision + ")");
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    Interval truncated =
        ((Interval) value)
            .truncateTo(
                listFields(typmod).getLast() == TimeField.SECOND
                    ? TimeField.MICROSECOND
                    : listFields(typmod).getLast());
    if (Math.abs((double) truncated.microseconds())
        > Long.MAX_VALUE - (double) DateTimes.MICROSECONDS_PER_SECOND) {
      throw DateTimes.createRangeError("interval");
    }
    return new Interval(
        truncated.months(),
        truncated.days(),
        DateTimes.roundToPrecision(
            truncated.microseconds(), Math.min(typmod & FULL_PRECISION, DateTimes.MAX_PRECISION)));
  }

  private static String formatIso(Interval interval) {
    long time = interval.microseconds();
    String date =
        formatIsoField(interval.months() / 12, 0, "Y")
            + formatIsoField(interval.months() % 12, 0, "M")
            + formatIsoField(interval.days(), 0, "D");
    if (time == 0) {
      return date.isEmpty() ? "PT0S" : "P" + date;
    }
    return "P"
        + date
        + "T"
        + formatIsoField(time / DateTimes.MICROSECONDS_PER_HOUR, 0, "H")
        + formatIsoField(time / DateTimes.MICROSECONDS_PER_MINUTE % 60, 0, "M")
        + formatIsoField(time % DateTimes.MICROSECONDS_PER_MINUTE, DateTimes.MAX_PRECISION, "S");
  }

  private static String formatIsoField(long unscaled, int scale, String unit) {
    return unscaled == 0
        ? ""
        : BigDecimal.valueOf(unscaled, scale).stripTrailingZeros().toPlainString() + unit;
  }

  private static List<TimeField> listFields(int typmod) {
    return typmod < 0
        ? FIELDS
        : FIELDS.stream()
            .filter(field -> (typmod >> 16 & FIELD_BITS.get(FIELDS.indexOf(field))) != 0)
            .toList();
  }
}
