package dev.quorate.sql.copy;

import static dev.quorate.sql.copy.RowReader.createFormatError;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns one line of the text or CSV format into values. One thread uses an instance. */
final class LineParser {
  private final CopyOptions options;
  private final List<Column> columns;
  private final TypeContext context;
  private final byte[] nullBytes;
  private final boolean isCsv;
  private final RowBuffer field = new RowBuffer();
  private final List<@Nullable String> fields = new ArrayList<>();
  private byte[] bytes = {};
  private int lineEnd;

  /** The column whose value is being parsed, or -1. */
  private int columnIndex = -1;

  LineParser(CopyOptions options, List<Column> columns, TypeContext context) {
    this.options = options;
    this.columns = columns;
    this.context = context;
    nullBytes = options.nullText.getBytes(UTF_8);
    isCsv = options.format == CopyOptions.Format.CSV;
  }

  /**
   * Sets one of {@code values} for each column, from the first {@code length} bytes of {@code
   * line}. Returns their size on the heap.
   */
  long parseLine(byte[] line, int length, Object[] values) {
    splitLine(line, length);
    if (fields.size() > values.length && (values.length > 0 || length > 0)) {
      throw createFormatError("extra data after last expected column");
    }
    long rowBytes = 0;
    for (int index = 0; index < values.length; index++) {
      if (index == fields.size()) {
        throw createFormatError("missing data for column \"" + columns.get(index).name() + "\"");
      }
      String text = fields.get(index);
      if (text == null
          ? options.forcedNotNulls.get(index)
          : options.forcedNulls.get(index) && text.equals(options.nullText)) {
        text = text == null ? options.nullText : null;
        fields.set(index, text);
      }
      columnIndex = index;
      DataType type = columns.get(index).type();
      values[index] =
          text == null ? type.checkDomain(null, context) : type.parseText(text, context);
      columnIndex = -1;
      rowBytes = Values.reserveParsedRow(rowBytes, values[index]);
    }
    return rowBytes;
  }

  /** Returns the column at which {@link #parseLine} failed and its text, if it was at one. */
  Map.@Nullable Entry<Column, String> findFailedField() {
    return columnIndex < 0
        ? null
        : Map.entry(columns.get(columnIndex), String.valueOf(fields.get(columnIndex)));
  }

  /** Returns at most one field more than there are columns. The next call reuses the list. */
  List<@Nullable String> splitLine(byte[] line, int length) {
    bytes = line;
    lineEnd = length;
    fields.clear();
    reserveDecodedLine(line, length);
    for (int start = 0; start <= lineEnd && fields.size() <= columns.size(); ) {
      start = addField(start) + 1;
    }
    return fields;
  }

  static void reserveDecodedLine(byte[] line, int length) {
    if (length >= StatementMemory.MIN_LARGE_BYTES) {
      boolean isAscii = IntStream.range(0, length).allMatch(index -> line[index] >= 0);
      StatementMemory.reserveValue(isAscii ? length : (long) Character.BYTES * length);
    }
  }

  /** Adds the field at {@code start}, and returns the offset of its end. */
  private int addField(int start) {
    int special = isCsv ? options.quote : '\\';
    int end = ByteSearch.findAny(bytes, start, lineEnd, options.delimiter, special, special);
    boolean isPlain = end == lineEnd || bytes[end] == options.delimiter;
    if (!isPlain) {
      field.length = 0;
      end = isCsv ? unquoteField(start) : unescapeField(start);
    }
    // The null text is matched before unescaping. It cannot contain the quote character.
    if (Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length)) {
      fields.add(null);
    } else {
      fields.add(
          isPlain
              ? Texts.decodeUtf8(bytes, start, end)
              : Texts.decodeUtf8(field.bytes, 0, field.length));
    }
    return end;
  }

  /** Decodes the CSV field at {@code start}, and returns the offset of its end. */
  private int unquoteField(int start) {
    boolean isQuoted = false;
    int position = start;
    for (; position < lineEnd && (isQuoted || bytes[position] != options.delimiter); position++) {
      byte current = bytes[position];
      if (isQuoted
          && current == options.escape
          && position + 1 < lineEnd
          && (bytes[position + 1] == options.quote || bytes[position + 1] == options.escape)) {
        field.add(bytes[++position]);
      } else if (current == options.quote) {
        isQuoted = !isQuoted;
      } else {
        field.add(current);
      }
    }
    if (isQuoted) {
      throw createFormatError("unterminated CSV quoted field");
    }
    return position;
  }

  /** Decodes the text field at {@code start}, and returns the offset of its end. */
  private int unescapeField(int start) {
    int position = start;
    while (position < lineEnd && bytes[position] != options.delimiter) {
      byte current = bytes[position++];
      if (current != '\\') {
        field.add(current);
      } else if (position < lineEnd) {
        position = decodeEscape(position);
      }
    }
    return position;
  }

  /** Decodes what follows a backslash at {@code start}, and returns the offset after it. */
  private int decodeEscape(int start) {
    byte first = bytes[start];
    if (Character.digit(first, 8) >= 0) {
      return decodeDigits(start, 8, 3);
    }
    if (first == 'x' && start + 1 < lineEnd && Character.digit(bytes[start + 1], 16) >= 0) {
      return decodeDigits(start + 1, 16, 2);
    }
    int index = RowWriter.ESCAPE_LETTERS.indexOf(first);
    field.add(index < 0 ? first : RowWriter.ESCAPED_CHARACTERS.charAt(index));
    return start + 1;
  }

  private int decodeDigits(int start, int radix, int maxCount) {
    int value = 0;
    int position = start;
    while (position < Math.min(lineEnd, start + maxCount)
        && Character.digit(bytes[position], radix) >= 0) {
      value = value * radix + Character.digit(bytes[position++], radix);
    }
    field.add(value);
    return position;
  }
}
