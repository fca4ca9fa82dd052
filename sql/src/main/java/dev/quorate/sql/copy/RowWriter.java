package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.copy.CopyOptions.Format;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.RowConsumer;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TypeContext;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes the output of COPY TO, one message for each row. */
final class RowWriter implements RowConsumer {
  /** The text format's backslash sequences, and at the same index what each stands for. */
  static final String ESCAPE_LETTERS = "bfnrtv";

  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

  private final CopyOptions options;
  private final List<ResultColumn> columns;
  private final TypeContext context;
  private final ResultSink sink;
  private final ProgressRegistry.Task progress;
  private final byte[] nullBytes;

  /** That of whole lines. They are built in UTF-8, where no other character has an ASCII byte. */
  private final Encoding encoding;

  private final RowBuffer row = new RowBuffer();

  RowWriter(
      CopyOptions options,
      List<ResultColumn> columns,
      TypeContext context,
      ResultSink sink,
      ProgressRegistry.Task progress) {
    this.progress = progress;
    this.options = options;
    this.columns = columns;
    this.context = context;
    this.sink = sink;
    nullBytes = options.nullText.getBytes(UTF_8);
    encoding = options.format == Format.BINARY ? Encoding.UTF8 : options.getEncoding(context);
  }

  void start() {
    sink.startCopyOutput(options.format == Format.BINARY, columns.size());
    if (options.format == Format.BINARY) {
      // The flags and the length of the header extension are both zero.
      row.add(CopyOptions.BINARY_SIGNATURE);
      row.add(new byte[2 * Integer.BYTES]);
    } else if (options.header != CopyOptions.Header.NONE) {
      for (int index = 0; index < columns.size(); index++) {
        addDelimiter(index);
        addText(columns.get(index).name(), false);
      }
      row.add('\n');
      send();
    }
  }

  @Override
  public void addRow(Object[] values) {
    if (options.format == Format.BINARY) {
      addBinaryRow(values);
    } else {
      for (int index = 0; index < values.length; index++) {
        addDelimiter(index);
        if (values[index] == null) {
          row.add(nullBytes);
        } else {
          addText(
              columns.get(index).type().formatText(values[index], context),
              options.forcedQuotes.get(index));
        }
      }
      row.add('\n');
    }
    send();
    progress.addRows(1);
  }

  void finish() {
    if (options.format == Format.BINARY) {
      row.addInteger(-1, Short.BYTES);
      send();
    }
  }

  private void send() {
    if (encoding == Encoding.UTF8) {
      sink.addCopyData(row.bytes, row.length);
      progress.addBytes(row.length);
    } else {
      byte[] line = encoding.encode(new String(row.bytes, 0, row.length, UTF_8));
      sink.addCopyData(line, line.length);
    }
    row.length = 0;
  }

  private void addBinaryRow(Object[] values) {
    row.addInteger(values.length, Short.BYTES);
    for (int index = 0; index < values.length; index++) {
      if (values[index] == null) {
        row.addInteger(-1, Integer.BYTES);
      } else {
        byte[] bytes = columns.get(index).type().encodeValue(values[index], true, context);
        row.addInteger(bytes.length, Integer.BYTES);
        row.add(bytes);
      }
    }
  }

  private void addDelimiter(int columnIndex) {
    if (columnIndex > 0) {
      row.add(options.delimiter);
    }
  }

  private void addText(String value, boolean forcesQuotes) {
    // An encoding can map another character to an ASCII one, such as the yen sign to a backslash.
    String text =
        encoding == Encoding.UTF8
            ? value
            : encoding.decode(ByteBuffer.wrap(encoding.encode(value)));
    byte[] bytes = text.getBytes(UTF_8);
    if (options.format == Format.TEXT) {
      addEscaped(bytes);
    } else if (forcesQuotes || needsQuotes(text, bytes)) {
      addQuoted(bytes);
    } else {
      row.add(bytes);
    }
  }

  private void addEscaped(byte[] bytes) {
    int start = 0;
    for (int position = 0; position < bytes.length; position++) {
      byte current = bytes[position];
      int escapeIndex = current >= 0 && current < ' ' ? ESCAPED_CHARACTERS.indexOf(current) : -1;
      if (escapeIndex >= 0 || current == '\\' || current == options.delimiter) {
        row.add(bytes, start, position);
        row.add('\\');
        row.add(escapeIndex >= 0 ? ESCAPE_LETTERS.charAt(escapeIndex) : current);
        start = position + 1;
      }
    }
    row.add(bytes, start, bytes.length);
  }

  private boolean needsQuotes(String text, byte[] bytes) {
    for (byte current : bytes) {
      if (current == options.delimiter
          || current == options.quote
          || current == '\n'
          || current == '\r') {
        return true;
      }
    }
    return text.equals(options.nullText) || (columns.size() == 1 && text.equals("\\."));
  }

  private void addQuoted(byte[] bytes) {
    row.add(options.quote);
    for (byte current : bytes) {
      if (current == options.quote || current == options.escape) {
        row.add(options.escape);
      }
      row.add(current);
    }
    row.add(options.quote);
  }
}
