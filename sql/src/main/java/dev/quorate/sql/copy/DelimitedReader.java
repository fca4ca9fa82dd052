package dev.quorate.sql.copy;

import static dev.quorate.sql.copy.RowReader.createFormatError;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.Texts;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the text and CSV formats. */
final class DelimitedReader implements RowReader {
  private static final int MAX_SHOWN_LENGTH = 100;

  /** Holds more than {@link #MAX_SHOWN_LENGTH} characters. */
  private static final int MAX_SHOWN_BYTES = 4 * (MAX_SHOWN_LENGTH + 1);

  private final ParallelLines lines;
  private final LineParser parser;
  private final CopyOptions options;
  private final List<Column> columns;
  private boolean expectsHeader;

  /** Null unless the last line was read whole. */
  private ParallelLines.@Nullable Line line;

  /** {@code rowEncoder} computes {@link #getEncodedRow} from the values, on any thread. */
  DelimitedReader(
      InputStream input,
      CopyOptions options,
      List<Column> columns,
      ExecutionContext context,
      @Nullable RowEncoder rowEncoder) {
    Encoding encoding = options.getEncoding(context);
    InputStream text = encoding == Encoding.UTF8 ? input : new TranscodingInput(input, encoding);
    lines = new ParallelLines(new LineReader(text, options), options, columns, context, rowEncoder);
    parser = new LineParser(options, columns, context);
    this.options = options;
    this.columns = columns;
    expectsHeader = options.header != CopyOptions.Header.NONE;
  }

  @Override
  public boolean readRow(Object[] values) throws IOException {
    if (expectsHeader) {
      expectsHeader = false;
      ParallelLines.Line header = readLine();
      if (header == null) {
        if (options.header == CopyOptions.Header.MATCH) {
          throw createFormatError("the input has no header line");
        }
        return false;
      }
      checkHeader(header);
    }
    ParallelLines.Line next = readLine();
    if (next == null) {
      return false;
    }
    if (next.values == null) {
      parser.parseLine(next.bytes, next.length, values);
    } else {
      System.arraycopy(next.values, 0, values, 0, values.length);
    }
    return true;
  }

  @Override
  public byte @Nullable [] getEncodedRow() {
    return line == null ? null : line.encodedRow;
  }

  @Override
  public long getLineNumber() {
    return line == null ? lines.getLastReadLineNumber() : line.number;
  }

  @Override
  public String describePosition() {
    Map.Entry<Column, String> field = parser.findFailedField();
    if (field != null) {
      return ", column " + field.getKey().name() + quote(field.getValue());
    }
    return line == null
        ? ""
        : quote(
            new String(line.bytes, 0, Math.min(line.length, MAX_SHOWN_BYTES), UTF_8)
                .replace('\0', '\uFFFD'));
  }

  private static String quote(String text) {
    return ": \"" + Violations.abbreviate(text, MAX_SHOWN_LENGTH) + "\"";
  }

  private ParallelLines.@Nullable Line readLine() throws IOException {
    line = null;
    line = lines.takeLine();
    return line;
  }

  private void checkHeader(ParallelLines.Line header) {
    if (options.header != CopyOptions.Header.MATCH) {
      // A file in another encoding should fail here, with an error that names the cause.
      LineParser.reserveDecodedLine(header.bytes, header.length);
      var _ = Texts.decodeUtf8(header.bytes, 0, header.length);
      return;
    }
    List<@Nullable String> fields = parser.splitLine(header.bytes, header.length);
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
}
