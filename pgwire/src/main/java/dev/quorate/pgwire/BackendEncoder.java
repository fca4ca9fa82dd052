package dev.quorate.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends backend messages to a buffer. */
public final class BackendEncoder {
  /** The messages that have no body. */
  public enum Signal {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    NO_DATA('n'),
    EMPTY_QUERY('I'),
    PORTAL_SUSPENDED('s'),
    COPY_DONE('c');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  /** The transaction status that ReadyForQuery reports. */
  public enum TransactionStatus {
    IDLE('I'),
    IN_TRANSACTION('T'),
    FAILED('E');

    private final char code;

    TransactionStatus(char code) {
      this.code = code;
    }
  }

  /** One column of a RowDescription. The table OID and column number are zero for expressions. */
  public record Column(
      String name, int tableOid, int columnNumber, int typeOid, int typeSize, int typeModifier) {}

  public static final char DATA_ROW = 'D';
  public static final char ROW_DESCRIPTION = 'T';
  public static final char PARAMETER_STATUS = 'S';
  public static final char COPY_DATA = 'd';
  public static final char COPY_IN_RESPONSE = 'G';
  public static final char COPY_OUT_RESPONSE = 'H';
  public static final char COPY_BOTH_RESPONSE = 'W';

  private BackendEncoder() {}

  /** Starts a message, and returns the index to pass to {@link #endMessage}. */
  public static int beginMessage(ByteBuf output, char type) {
    output.writeByte(type);
    int lengthIndex = output.writerIndex();
    output.writeInt(0);
    return lengthIndex;
  }

  public static void endMessage(ByteBuf output, int lengthIndex) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  /** Writes a 16-bit count and the length-prefixed values, as in DataRow and Bind. */
  public static void writeValues(ByteBuf output, byte[] @Nullable [] values) {
    output.writeShort(values.length);
    for (byte[] value : values) {
      if (value == null) {
        output.writeInt(-1);
      } else {
        output.writeInt(value.length).writeBytes(value);
      }
    }
  }

  public static void writeSignal(ByteBuf output, Signal signal) {
    output.writeByte(signal.type).writeInt(Integer.BYTES);
  }

  public static void writeReadyForQuery(ByteBuf output, TransactionStatus status) {
    output.writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(status.code);
  }

  public static void writeCommandComplete(ByteBuf output, String tag) {
    int lengthIndex = beginMessage(output, 'C');
    WireStrings.write(output, tag);
    endMessage(output, lengthIndex);
  }

  public static void writeParameterStatus(ByteBuf output, String name, String value) {
    int lengthIndex = beginMessage(output, PARAMETER_STATUS);
    WireStrings.write(output, name);
    WireStrings.write(output, value);
    endMessage(output, lengthIndex);
  }

  public static void writeNotification(
      ByteBuf output, int processId, String channel, String payload) {
    int lengthIndex = beginMessage(output, 'A');
    output.writeInt(processId);
    WireStrings.write(output, channel);
    WireStrings.write(output, payload);
    endMessage(output, lengthIndex);
  }

  public static void writeBackendKeyData(ByteBuf output, int processId, int secretKey) {
    output.writeByte('K').writeInt(3 * Integer.BYTES).writeInt(processId).writeInt(secretKey);
  }

  public static void writeParameterDescription(ByteBuf output, int[] typeOids) {
    int lengthIndex = beginMessage(output, 't');
    output.writeShort(typeOids.length);
    for (int typeOid : typeOids) {
      output.writeInt(typeOid);
    }
    endMessage(output, lengthIndex);
  }

  public static void writeRowDescription(ByteBuf output, List<Column> columns, Formats formats) {
    int lengthIndex = beginMessage(output, ROW_DESCRIPTION);
    output.writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      WireStrings.write(output, column.name());
      output.writeInt(column.tableOid()).writeShort(column.columnNumber());
      output.writeInt(column.typeOid()).writeShort(column.typeSize());
      output.writeInt(column.typeModifier()).writeShort(formats.isBinary(index) ? 1 : 0);
    }
    endMessage(output, lengthIndex);
  }

  /** Writes the message of {@code type} that starts a COPY in, out or in both directions. */
  public static void writeCopyResponse(ByteBuf output, char type, boolean binary, int columnCount) {
    int lengthIndex = beginMessage(output, type);
    int formatCode = binary ? 1 : 0;
    output.writeByte(formatCode).writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      output.writeShort(formatCode);
    }
    endMessage(output, lengthIndex);
  }

  /**
   * Writes an ErrorResponse if {@code severity} is ERROR or FATAL, and a NoticeResponse otherwise.
   *
   * @param fields optional fields by their type byte
   */
  public static void writeReport(
      ByteBuf output,
      String severity,
      String sqlState,
      String message,
      Map<Character, String> fields) {
    boolean isError = severity.equals("ERROR") || severity.equals("FATAL");
    int lengthIndex = beginMessage(output, isError ? 'E' : 'N');
    WireStrings.write(output.writeByte('S'), severity);
    WireStrings.write(output.writeByte('V'), severity);
    WireStrings.write(output.writeByte('C'), sqlState);
    WireStrings.write(output.writeByte('M'), message);
    fields.forEach((type, value) -> WireStrings.write(output.writeByte(type), value));
    output.writeByte(0);
    endMessage(output, lengthIndex);
  }
}
