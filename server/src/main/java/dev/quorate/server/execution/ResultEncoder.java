package dev.quorate.server.execution;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.sql.StatementDescription;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.StatementMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a statement's output as the backend messages that its client receives. */
public class ResultEncoder implements ResultSink {
  /** The limit of one encoded row, which must fit in a forwarding frame. */
  private static final int MAX_ROW_BYTES = 128 << 20;

  final ByteBuf output;
  private final Formats formats;
  private List<ResultColumn> columns = List.of();
  private TypeContext context = TypeContext.DEFAULT;
  private boolean includesOtherFormat;

  /** The columns whose values are also written in the other format. */
  private @Nullable BitSet repeatedColumns;

  public ResultEncoder(ByteBuf output, Formats formats) {
    this.output = output;
    this.formats = formats;
  }

  public static Description toDescription(StatementDescription description) {
    int[] parameterTypeOids =
        description.parameterTypes().stream().mapToInt(DataType::getDeclaredOid).toArray();
    return new Description(parameterTypeOids, toWireColumns(description.columns()));
  }

  /**
   * Writes the RowDescription or NoData message that {@code flags} asks for.
   *
   * @param columns null if the statement returns no rows
   * @param flags those of {@link Request.Execute}
   */
  public static void writeDescription(
      ByteBuf output, @Nullable List<Column> columns, Formats formats, int flags) {
    if (columns != null) {
      checkFormats(formats, columns.size());
      if ((flags & Request.Execute.DESCRIBE_ROWS) != 0) {
        BackendEncoder.writeRowDescription(output, columns, formats);
      }
    } else if ((flags & Request.Execute.DESCRIBE_NO_DATA) != 0) {
      BackendEncoder.writeSignal(output, BackendEncoder.Signal.NO_DATA);
    }
  }

  static @Nullable List<Column> toWireColumns(@Nullable List<ResultColumn> columns) {
    if (columns == null) {
      return null;
    }
    List<Column> wireColumns = new ArrayList<>(columns.size());
    for (ResultColumn column : columns) {
      DataType type = column.type();
      wireColumns.add(
          new Column(
              column.name(),
              column.tableOid(),
              column.columnNumber(),
              type.getOid(),
              type.getLength(),
              type.getTypmod()));
    }
    return wireColumns;
  }

  private static void checkFormats(Formats formats, int columnCount) {
    if (!formats.covers(columnCount)) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d result formats but query has %d columns"
              .formatted(formats.getCodeCount(), columnCount));
    }
  }

  @Override
  public final void startRows(List<ResultColumn> newColumns, TypeContext newContext) {
    columns = newColumns;
    context = newContext;
    if (includesOtherFormat) {
      BitSet lossyColumns = new BitSet();
      for (int index = 0; index < columns.size(); index++) {
        lossyColumns.set(index, !isConvertible(columns.get(index).type()));
      }
      repeatedColumns = lossyColumns.isEmpty() ? null : lossyColumns;
    }
  }

  /**
   * If a column cannot be converted between text and binary later, makes each row have a second
   * list of values: the other format of such columns, and NULL for the rest.
   */
  final void includeOtherFormat() {
    includesOtherFormat = true;
  }

  /** Returns whether the text of a value of {@code type} depends on a setting of the session. */
  public static boolean dependsOnSettings(DataType type) {
    return hasDates(type) || type.contains(part -> part.is(Types.INTERVAL) || part.hasFloats());
  }

  public static boolean hasDates(DataType type) {
    return type.contains(
        part -> part.is(Types.DATE) || part.is(Types.TIMESTAMP) || part.is(Types.TIMESTAMPTZ));
  }

  /** Returns whether the text of {@code type} in {@code context} may not identify its value. */
  public static boolean hasInexactText(DataType type, TypeContext context) {
    return (type.hasFloats() && context.getExtraFloatDigits() <= 0)
        || (!context.getDateStyle().isIso() && hasDates(type));
  }

  private boolean isConvertible(DataType type) {
    DataType scalarType = type.isArray() ? type.getElementType() : type;
    return Types.findByOid(type.getOid()) != null
        && !scalarType.is(Types.RECORD)
        && !Types.isOidAlias(scalarType)
        && !hasInexactText(type, context);
  }

  @Override
  public void addRow(Object[] values) {
    int lengthIndex = BackendEncoder.beginMessage(output, BackendEncoder.DATA_ROW);
    output.writeShort(repeatedColumns == null ? columns.size() : 2 * columns.size());
    for (int index = 0; index < columns.size(); index++) {
      writeValue(values[index], index, formats.isBinary(index), lengthIndex);
    }
    if (repeatedColumns != null) {
      for (int index = 0; index < columns.size(); index++) {
        Object value = repeatedColumns.get(index) ? values[index] : null;
        writeValue(value, index, !formats.isBinary(index), lengthIndex);
      }
    }
    BackendEncoder.endMessage(output, lengthIndex);
  }

  private void writeValue(
      @Nullable Object value, int columnIndex, boolean isBinary, int rowStartIndex) {
    if (value == null) {
      output.writeInt(-1);
      return;
    }
    DataType type = columns.get(columnIndex).type();
    byte[] bytes = type.encodeValue(value, isBinary, context);
    checkRowSize((long) output.writerIndex() - rowStartIndex + bytes.length);
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  @Override
  public void addNotice(Notice notice) {
    checkRowSize(ByteBufUtil.utf8Bytes(notice.message()));
    Errors.writeReport(
        output, notice.severity().name(), notice.state(), notice.message(), notice.fields());
  }

  @Override
  public InputStream startCopyInput(boolean binary, int columnCount) {
    throw new IllegalStateException("COPY FROM needs a transaction");
  }

  @Override
  public void startCopyOutput(boolean binary, int columnCount) {
    BackendEncoder.writeCopyResponse(output, BackendEncoder.COPY_OUT_RESPONSE, binary, columnCount);
  }

  @Override
  public void addCopyData(byte[] data, int length) {
    checkRowSize(length);
    int lengthIndex = BackendEncoder.beginMessage(output, BackendEncoder.COPY_DATA);
    output.writeBytes(data, 0, length);
    BackendEncoder.endMessage(output, lengthIndex);
  }

  private static void checkRowSize(long sizeBytes) {
    if (sizeBytes > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a result row or notice exceeds the limit of " + MAX_ROW_BYTES + " bytes");
    }
    StatementMemory.reserveValue(sizeBytes);
  }
}
