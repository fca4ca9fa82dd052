package dev.quorate.sql.copy;

import static dev.quorate.sql.copy.RowReader.createFormatError;

import dev.quorate.sql.error.SqlException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits text or CSV input into rows. The first row's terminator must end every row, so that a bare
 * line break inside a value is an error instead of a shifted row.
 */
final class LineReader {
  private enum Terminator {
    LINE_FEED,
    CARRIAGE_RETURN,
    BOTH
  }

  private static final int END = -1;

  /** The last row, without its terminator. */
  final RowBuffer line = new RowBuffer();

  private final InputStream input;
  private final CopyOptions options;
  private final boolean isCsv;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;
  private long lineNumber;
  private @Nullable Terminator terminator;

  LineReader(InputStream input, CopyOptions options) {
    this.input = input;
    this.options = options;
    isCsv = options.format == CopyOptions.Format.CSV;
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the start of the next row needs no wait for the client. */
  boolean hasBufferedInput() throws IOException {
    return position < limit || input.available() > 0;
  }

  /** Reads the next row; returns false at the end of the input or at the {@code \.} marker. */
  boolean readLine() throws IOException {
    line.length = 0;
    lineNumber++;
    int special = isCsv ? options.quote : '\\';
    while (true) {
      int start = position;
      position = ByteSearch.findAny(buffer, start, limit, special, '\n', '\r');
      line.add(buffer, start, position);
      int next = read();
      if (next == END) {
        return line.length > 0 && !isEndMarker();
      }
      if (next == '\n' || next == '\r') {
        checkTerminator(next);
        return !isEndMarker();
      }
      line.add(next);
      if (next == special) {
        if (isCsv) {
          readQuoted();
        } else {
          readEscaped();
        }
      }
    }
  }

  private void readQuoted() throws IOException {
    for (int next = read(); next != END; next = read()) {
      line.add(next);
      if (next == options.quote) {
        return;
      }
      if (next == options.escape && (peek() == options.quote || peek() == options.escape)) {
        line.add(read());
      } else if (next == (terminator == Terminator.CARRIAGE_RETURN ? '\r' : '\n')) {
        lineNumber++;
      }
    }
  }

  private void readEscaped() throws IOException {
    int next = read();
    if (next == '.' && (line.length > 1 || (peek() != END && peek() != '\n' && peek() != '\r'))) {
      throw createFormatError("end-of-copy marker corrupt");
    }
    if (next != END) {
      line.add(next);
    }
  }

  private boolean isEndMarker() {
    return line.length == 2 && line.bytes[0] == '\\' && line.bytes[1] == '.';
  }

  private void checkTerminator(int first) throws IOException {
    Terminator found = first == '\n' ? Terminator.LINE_FEED : Terminator.CARRIAGE_RETURN;
    if (first == '\r' && peek() == '\n') {
      read();
      found = Terminator.BOTH;
    }
    if (terminator != null && terminator != found) {
      boolean isNewline = first == '\n' || terminator == Terminator.CARRIAGE_RETURN;
      String name = isNewline ? "newline" : "carriage return";
      String remedy = isCsv ? "quoted CSV field" : isNewline ? "\"\\n\"" : "\"\\r\"";
      throw createFormatError((isCsv ? "unquoted " : "literal ") + name + " found in data")
          .with(SqlException.Field.HINT, "Use " + remedy + " to represent " + name + ".");
    }
    terminator = found;
  }

  private int read() throws IOException {
    int next = peek();
    if (next != END) {
      position++;
    }
    return next;
  }

  private int peek() throws IOException {
    while (position == limit) {
      int count = input.read(buffer);
      if (count < 0) {
        return END;
      }
      position = 0;
      limit = count;
    }
    return buffer[position] & 0xff;
  }
}
