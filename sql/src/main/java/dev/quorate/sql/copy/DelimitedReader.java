package dev.quorate.sql.copy;

import static dev.quorate.sql.copy.RowReader.createFormatError;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.transaction.StatementMemory;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the text and CSV formats. */
final class DelimitedReader implements RowReader {
  private static final int MAX_SHOWN_LENGTH = 100;

  /** Holds more than {@link #MAX_SHOWN_LENGTH} characters in any encoding. */
  private static final int MAX_SHOWN_BYTES = 4 * (MAX_SHOWN_LENGTH + 1);

  private final LineReader lines;
  private final RowBuffer line;
  private final CopyOptions options;
  private final List<Column> columns;
  private final TypeContext context;
  private final byte[] nullBytes;
  private final RowBuffer field = new RowBuffer();
  private final List<@Nullable String> fields = new ArrayList<>();
  private boolean expectsHeader;
  private boolean hasLine;

  /** The column whose value is being parsed, or -1. */
  private int columnIndex = -1;

  DelimitedReader(
      InputStream input, CopyOptions options, List<Column> columns, TypeContext context) {
    lines = new LineReader(input, options);
    line = lines.line;
    this.options = options;
    this.columns = columns;
    this.context = context;
    nullBytes = options.encode(options.nullText);
    expectsHeader = options.header != CopyOptions.Header.NONE;
  }

  @Override
  public boolean readRow(Object[] values) throws IOException {
    if (expectsHeader) {
      expectsHeader = false;
      if (!readLine()) {
        if (options.header == CopyOptions.Header.MATCH) {
          throw createFormatError("the input has no header line");
        }
        return false;
      }
      checkHeader();
    }
    if (!readLine()) {
      return false;
    }
    splitLine();
    if (fields.size() > values.length && (values.length > 0 || line.length > 0)) {
      throw createFormatError("extra data after last expected column");
    }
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
    }
    return true;
  }

  @Override
  public long getLineNumber() {
    return lines.getLineNumber();
  }

  @Override
  public String describePosition() {
    if (columnIndex >= 0) {
      return ", column "
          + columns.get(columnIndex).name()
          + quote(String.valueOf(fields.get(columnIndex)));
    }
    int shownBytes = Math.min(line.length, MAX_SHOWN_BYTES);
    return hasLine ? quote(options.decodeLeniently(line.bytes, shownBytes)) : "";
  }

  private static String quote(String text) {
    return ": \"" + Violations.abbreviate(text, MAX_SHOWN_LENGTH) + "\"";
  }

  private boolean readLine() throws IOException {
    hasLine = false;
    hasLine = lines.readLine();
    return hasLine;
  }

  private void checkHeader() {
    if (options.header != CopyOptions.Header.MATCH) {
      // A file in another encoding should fail here, with an error that names the cause.
      reserveDecodedLine();
      var _ = options.decode(line.bytes, 0, line.length);
      return;
    }
    splitLine();
    if (fields.size() != columns.size()) {
      throw createFormatError("wrong number of fields in header line: expected " + columns.size());
    }
    for (int index = 0; index < fields.size(); index++) {
      if (!columns.get(index).name().equals(fields.get(index))) {
        throw createFormatError(
            "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                .formatted(index + 1, fields.get(index), columns.get(index).name()));
      }
    }
  }

  /** Splits the line into at most one field more than there are columns. */
  private void splitLine() {
    fields.clear();
    reserveDecodedLine();
    for (int start = 0; start <= line.length && fields.size() <= columns.size(); ) {
      field.length = 0;
      int end =
          options.format == CopyOptions.Format.CSV ? unquoteField(start) : unescapeField(start);
      // The null text is matched before unescaping. It cannot contain the quote character.
      boolean isNull = Arrays.equals(line.bytes, start, end, nullBytes, 0, nullBytes.length);
      fields.add(isNull ? null : options.decode(field.bytes, 0, field.length));
      start = end + 1;
    }
  }

  private void reserveDecodedLine() {
    if (line.length >= StatementMemory.MIN_LARGE_BYTES) {
      StatementMemory.reserveValue(options.estimateDecodedBytes(line.bytes, line.length));
    }
  }

  /** Decodes the CSV field at {@code start}, and returns the offset of its end. */
  private int unquoteField(int start) {
    byte[] bytes = line.bytes;
    boolean isQuoted = false;
    int position = start;
    for (;
        position < line.length && (isQuoted || bytes[position] != options.delimiter);
        position++) {
      byte current = bytes[position];
      if (isQuoted
          && current == options.escape
          && position + 1 < line.length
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
    byte[] bytes = line.bytes;
    int position = start;
    while (position < line.length && bytes[position] != options.delimiter) {
      byte current = bytes[position++];
      if (current != '\\') {
        field.add(current);
      } else if (position < line.length) {
        position = decodeEscape(position);
      }
    }
    return position;
  }

  /** Decodes what follows a backslash at {@code start}, and returns the offset after it. */
  private int decodeEscape(int start) {
    byte first = line.bytes[start];
    if (Character.digit(first, 8) >= 0) {
      return decodeDigits(start, 8, 3);
    }
    if (first == 'x'
        && start + 1 < line.length
        && Character.digit(line.bytes[start + 1], 16) >= 0) {
      return decodeDigits(start + 1, 16, 2);
    }
    int index = RowWriter.ESCAPE_LETTERS.indexOf(first);
    field.add(index < 0 ? first : RowWriter.ESCAPED_CHARACTERS.charAt(index));
    return start + 1;
  }

  private int decodeDigits(int start, int radix, int maxCount) {
    int value = 0;
    int position = start;
    while (position < Math.min(line.length, start + maxCount)
        && Character.digit(line.bytes[position], radix) >= 0) {
      value = value * radix + Character.digit(line.bytes[position++], radix);
    }
    field.add(value);
    return position;
  }
}
