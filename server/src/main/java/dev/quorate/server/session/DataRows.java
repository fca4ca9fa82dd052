package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads DataRow messages that were buffered. */
final class DataRows {
  static final int HEADER_BYTES = 1 + Integer.BYTES;

  private DataRows() {}

  static byte[] @Nullable [] readValues(ByteBuffer row) {
    return FrontendDecoder.readValues(Unpooled.wrappedBuffer(row).skipBytes(HEADER_BYTES));
  }

  /** Writes {@code row} in the formats of a FETCH, which are unknown when its cursor starts. */
  static void writeConverted(
      ByteBuf output,
      ByteBuffer row,
      List<Column> columns,
      Formats stored,
      Formats requested,
      TypeContext context) {
    boolean hasBothFormats = row.getShort(row.position() + HEADER_BYTES) > columns.size();
    if (stored == requested && !hasBothFormats) {
      output.writeBytes(row);
      return;
    }
    var storedValues = readValues(row);
    var values = Arrays.copyOf(storedValues, columns.size());
    for (int index = 0; index < values.length; index++) {
      if (values[index] != null && stored.isBinary(index) != requested.isBinary(index)) {
        byte[] otherFormat = hasBothFormats ? storedValues[values.length + index] : null;
        values[index] =
            otherFormat != null
                ? otherFormat
                : convertValue(
                    values[index], columns.get(index), requested.isBinary(index), context);
      }
    }
    writeValues(output, values);
  }

  static void writeValues(ByteBuf output, byte[] @Nullable [] values) {
    int lengthIndex = BackendEncoder.beginMessage(output, BackendEncoder.DATA_ROW);
    BackendEncoder.writeValues(output, values);
    BackendEncoder.endMessage(output, lengthIndex);
  }

  private static byte[] convertValue(
      byte[] value, Column column, boolean toBinary, TypeContext context) {
    DataType type = Types.findByOid(column.typeOid());
    if (type == null) {
      // Only enums and their arrays are not built in, and an enum's two formats are the same.
      if (column.typeSize() < 0) {
        throw SqlException.unsupported(
            "FETCH of an array of enums in another format than its cursor's");
      }
      return value;
    }
    return type.encodeValue(type.decodeValue(value, !toBinary, context), toBinary, context);
  }
}
