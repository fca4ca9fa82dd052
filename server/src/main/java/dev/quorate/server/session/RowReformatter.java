package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.ResultEncoder;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the text values of buffered rows the output settings of their fetch. As in PostgreSQL,
 * those apply when a row is sent, whenever it was computed.
 */
final class RowReformatter {
  private record OutputSettings(
      ZoneId timeZone,
      DateStyle dateStyle,
      Encoding encoding,
      boolean hasIsoIntervalStyle,
      int floatDigits) {
    static OutputSettings of(SessionState state) {
      // Every positive value selects exact output.
      return new OutputSettings(
          state.getTimeZone(),
          state.getDateStyle(),
          state.getClientEncoding(),
          state.hasIsoIntervalStyle(),
          Math.min(state.getExtraFloatDigits(), 1));
    }

    boolean hasInexactText(DataType type) {
      return (type.hasFloats() && floatDigits <= 0)
          || (!dateStyle.isIso() && ResultEncoder.hasDates(type));
    }
  }

  final Formats formats;
  private final SessionState state;
  private final ExecutionServices services;
  private final Map<Integer, DataType> userTypesByOid = new HashMap<>(0);

  /** Those of the rows so far; empty before the first. */
  private final Set<OutputSettings> storedSettings = new HashSet<>(2);

  /** Empty if the client has not asked for the description of its statement. */
  private int[] typeOids;

  RowReformatter(Session session, Formats formats, @Nullable List<Column> columns) {
    state = session.state;
    services = session.services.execution();
    this.formats = formats;
    typeOids = columns == null ? new int[0] : columns.stream().mapToInt(Column::typeOid).toArray();
  }

  /** Takes the column types from the body of the RowDescription that precedes the rows. */
  void readDescription(ByteBuffer body) {
    typeOids = new int[body.getShort()];
    for (int index = 0; index < typeOids.length; index++) {
      while (body.get() != 0) {
        // This skips the name.
      }
      int start = body.position();
      typeOids[index] = body.getInt(start + Integer.BYTES + Short.BYTES);
      body.position(start + 3 * (Integer.BYTES + Short.BYTES));
    }
  }

  /** Follows each reply with rows. */
  void recordSettings() {
    storedSettings.add(OutputSettings.of(state));
  }

  /**
   * Returns the DataRow message {@code row} for the current settings. A value that is {@code
   * requested} as binary keeps its text, which must not be rounded before its conversion.
   */
  ByteBuffer reformat(ByteBuffer row, Formats requested) {
    if (storedSettings.size() == 1 && storedSettings.contains(OutputSettings.of(state))) {
      return row;
    }
    if (storedSettings.stream()
        .anyMatch(stored -> stored.encoding() != state.getClientEncoding())) {
      throw SqlException.unsupported("a change of client_encoding between the fetches of a cursor");
    }
    var values = DataRows.readValues(row);
    boolean hasBothFormats = values.length > typeOids.length;
    for (int index = 0; index < typeOids.length; index++) {
      DataType type = findType(typeOids[index]);
      boolean isBinary = formats.isBinary(index);
      if (type == null
          || type.contains(Types::isOidAlias)
          || !(type.is(Types.RECORD) || ResultEncoder.dependsOnSettings(type))
          || requested.isBinary(index)
          || (isBinary && !hasBothFormats)) {
        continue;
      }
      int otherIndex = typeOids.length + index;
      int textIndex = isBinary ? otherIndex : index;
      byte[] text = values[textIndex];
      if (text != null) {
        values[textIndex] =
            reformatValue(
                type, text, hasBothFormats ? values[isBinary ? index : otherIndex] : null);
      }
    }
    ByteBuf output = Unpooled.buffer(row.remaining());
    DataRows.writeValues(output, values);
    return output.nioBuffer();
  }

  /** Returns null for a type that this node has not applied. */
  private @Nullable DataType findType(int oid) {
    DataType builtIn = Types.findByOid(oid);
    return builtIn != null
        ? builtIn
        : userTypesByOid.computeIfAbsent(
            oid,
            _ ->
                services.<@Nullable DataType>tryReadAppliedData(reader ->
                    services.engine().createContext(state, reader).getCatalog().findType(oid)));
  }

  /** Only the binary format of an anonymous row has the types of its fields. */
  private @Nullable RecordValue decodeRecord(byte[] binary) {
    ByteBuffer input = ByteBuffer.wrap(binary);
    Object[] values = new Object[input.getInt()];
    List<DataType.Field> fields = new ArrayList<>();
    for (int index = 0; index < values.length; index++) {
      DataType type = findType(input.getInt());
      int length = input.getInt();
      // The session cannot resolve the name of an OID.
      if (type == null || type.contains(Types::isOidAlias)) {
        return null;
      }
      if (length >= 0) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        values[index] = type.decodeValue(bytes, true, state);
      }
      fields.add(new DataType.Field("", type));
    }
    return new RecordValue(DataType.createRecord(fields), values);
  }

  private byte[] reformatValue(DataType type, byte[] text, byte @Nullable [] binary) {
    if (binary == null && storedSettings.stream().anyMatch(stored -> stored.hasInexactText(type))) {
      // The digits that were rounded off are lost, and a zone's abbreviation is ambiguous.
      return text;
    }
    try {
      if (type.is(Types.RECORD)) {
        RecordValue row = binary == null ? null : decodeRecord(binary);
        return row == null ? text : row.type().encodeValue(row, false, state);
      }
      Object value = type.decodeValue(binary == null ? text : binary, binary != null, state);
      return type.encodeValue(value, false, state);
    } catch (SqlException _) {
      // At the limits of timestamptz, the local time of a valid instant can be out of range.
      return text;
    }
  }
}
