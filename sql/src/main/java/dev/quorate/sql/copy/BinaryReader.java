package dev.quorate.sql.copy;

import static dev.quorate.sql.copy.RowReader.createFormatError;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Reads the binary format. */
final class BinaryReader implements RowReader {
  /** A reader must refuse the flags in the upper half that it does not know. */
  private static final int CRITICAL_FLAGS = 0xffff_0000;

  private final DataInputStream input;
  private final List<Column> columns;
  private final TypeContext context;
  private long rowNumber;
  private int columnIndex = -1;

  BinaryReader(InputStream input, List<Column> columns, TypeContext context) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.columns = columns;
    this.context = context;
  }

  @Override
  public boolean readRow(Object[] values) throws IOException {
    try {
      if (rowNumber++ == 0) {
        readHeader();
      }
      int highByte = input.read();
      int fieldCount =
          highByte < 0 ? -1 : (short) (highByte << Byte.SIZE | input.readUnsignedByte());
      if (fieldCount == -1) {
        if (input.read() >= 0) {
          throw createFormatError("received copy data after EOF marker");
        }
        return false;
      }
      if (fieldCount != values.length) {
        throw createFormatError("row field count is " + fieldCount + ", expected " + values.length);
      }
      readFields(values);
      return true;
    } catch (EOFException e) {
      throw createFormatError("unexpected EOF in COPY data");
    }
  }

  @Override
  public long getLineNumber() {
    return rowNumber;
  }

  @Override
  public String describePosition() {
    return columnIndex < 0 ? "" : ", column " + columns.get(columnIndex).name();
  }

  private void readHeader() throws IOException {
    if (!Arrays.equals(
        input.readNBytes(CopyOptions.BINARY_SIGNATURE.length), CopyOptions.BINARY_SIGNATURE)) {
      throw createFormatError("COPY file signature not recognized");
    }
    if ((input.readInt() & CRITICAL_FLAGS) != 0) {
      throw createFormatError("unrecognized critical flags in COPY file header");
    }
    int extensionLength = input.readInt();
    if (extensionLength < 0) {
      throw createFormatError("invalid COPY file header (wrong length)");
    }
    input.skipNBytes(extensionLength);
  }

  private void readFields(Object[] values) throws IOException {
    long rowLength = 0;
    long decodedBytes = 0;
    long parsedBytes = 0;
    for (columnIndex = 0; columnIndex < values.length; columnIndex++) {
      int length = input.readInt();
      if (length < -1) {
        throw createFormatError("invalid field size");
      }
      values[columnIndex] = null;
      if (length >= 0) {
        rowLength += length;
        RowBuffer.checkLength(rowLength);
        // Any type but bytea can contain text, which doubles in size as UTF-16.
        decodedBytes += columns.get(columnIndex).type().equals(Types.BYTEA) ? length : 2L * length;
        StatementMemory.reserveValue(decodedBytes);
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
          throw new EOFException();
        }
        values[columnIndex] =
            columns.get(columnIndex).type().parseBinary(ByteBuffer.wrap(bytes), context);
        parsedBytes = Values.reserveParsedRow(parsedBytes, values[columnIndex]);
      } else {
        columns.get(columnIndex).type().checkDomain(null, context);
      }
    }
    columnIndex = -1;
  }
}
