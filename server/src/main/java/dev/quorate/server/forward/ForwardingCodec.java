package dev.quorate.server.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.PortalCall;
import dev.quorate.server.execution.ResultSignature;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.error.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes requests, replies and errors. A statement travels as its text, which is the key of the
 * coordinator's plan cache, so there is no table of statement handles to keep in step.
 */
final class ForwardingCodec {
  private static final int EXECUTE = 0;
  private static final int STEP = 1;
  private static final int DESCRIBE = 2;
  private static final int COPY_DATA = 3;
  private static final int ROLLBACK_TO_SAVEPOINT = 4;
  private static final int SETTLE = 5;
  private static final int REPLAY = 6;
  private static final int ALLOCATE_SEQUENCE_VALUES = 7;

  /** An EXECUTE request with a portal call follows. It needs cluster version 4. */
  private static final int PORTAL_CALL = 16;

  private static final int NO_DETAIL = 0;
  private static final int DESCRIPTION = 1;
  private static final int RECORDING = 2;
  private static final int CONFIRMATION = 3;
  private static final int MISMATCH = 4;
  private static final int DRAWN_VALUES = 5;
  private static final int NO_SIGNATURE = 0;
  private static final int TYPE_AND_NAME_SIGNATURE = 2;

  private static final Request.Step[] STEPS = Request.Step.values();
  private static final PortalCall.Action[] PORTAL_ACTIONS = PortalCall.Action.values();
  private static final Reply.Status[] STATUSES = Reply.Status.values();

  private ForwardingCodec() {}

  static void writeRequest(ByteBuf output, Request request, StateSynchronizer state) {
    switch (request) {
      case Request.Execute execute -> writeExecute(output, execute);
      case Request.Step step -> output.writeByte(STEP).writeByte(step.ordinal());
      case Request.Describe describe -> writeSource(output.writeByte(DESCRIBE), describe.source());
      case Request.CopyData copyData -> writeBytes(output.writeByte(COPY_DATA), copyData.data());
      case Request.RollbackToSavepoint rollback ->
          output.writeByte(ROLLBACK_TO_SAVEPOINT).writeInt(rollback.savepoint());
      case Request.Replay replay ->
          ReplayCodec.writeReplay(output.writeByte(REPLAY), replay, state);
      case Request.AllocateSequenceValues draw ->
          ReplayCodec.writeDraw(output.writeByte(ALLOCATE_SEQUENCE_VALUES), draw);
      case Request.Settle settle -> output.writeByte(SETTLE).writeLong(settle.transactionId());
    }
  }

  static Request readRequest(ByteBuf input, StateSynchronizer state) {
    int type = input.readByte();
    return switch (type) {
      case EXECUTE -> readExecute(input);
      case PORTAL_CALL -> {
        PortalCall call = new PortalCall(PORTAL_ACTIONS[input.readByte()], input.readInt());
        yield readExecute(input).withPortalCall(call);
      }
      case STEP -> STEPS[input.readByte()];
      case DESCRIBE -> new Request.Describe(readSource(input));
      case COPY_DATA -> new Request.CopyData(readBytes(input));
      case ROLLBACK_TO_SAVEPOINT -> new Request.RollbackToSavepoint(input.readInt());
      case REPLAY -> ReplayCodec.readReplay(input, state);
      case ALLOCATE_SEQUENCE_VALUES -> ReplayCodec.readDraw(input);
      case SETTLE -> new Request.Settle(input.readLong());
      default -> throw new CorruptedFrameException("invalid request type " + type);
    };
  }

  static void writeReply(ByteBuf output, Reply reply) {
    output.writeByte(reply.status().ordinal());
    // A description has no output and no tag, and earlier releases can read no other field.
    writeBytes(
        output,
        reply.detail() instanceof Reply.Analysis analysis
            ? encodeTraits(analysis)
            : reply.output());
    writeString(
        output,
        reply.detail() instanceof Reply.Analysis analysis ? analysis.resolvedSql() : reply.tag());
    output.writeLong(reply.value());
    switch (reply.detail()) {
      case null -> output.writeByte(NO_DETAIL);
      case Reply.Analysis analysis ->
          writeDescription(output.writeByte(DESCRIPTION), analysis.description());
      case Reply.Recording(long[] values, LockSummary locks) ->
          RecordingCodec.write(output.writeByte(RECORDING), values, locks);
      case Reply.Confirmation(boolean hasOtherWrites) ->
          output.writeByte(CONFIRMATION).writeBoolean(hasOtherWrites);
      case Reply.Mismatch(int stepIndex) -> output.writeByte(MISMATCH).writeInt(stepIndex);
      case Reply.DrawnValues(long[] values) -> writeLongs(output.writeByte(DRAWN_VALUES), values);
    }
    output.writeBoolean(reply.error() != null);
    if (reply.error() != null) {
      writeError(output, reply.error());
    }
  }

  static Reply readReply(ByteBuf input) {
    Reply.Status status = STATUSES[input.readByte()];
    byte[] output = readBytes(input);
    String tagOrSql = readString(input);
    long value = input.readLong();
    Reply.Detail detail = readDetail(input, output, tagOrSql);
    return new Reply(
        status,
        output,
        detail instanceof Reply.Analysis ? "" : tagOrSql,
        value,
        detail,
        input.readBoolean() ? readError(input) : null);
  }

  private static Reply.@Nullable Detail readDetail(
      ByteBuf input, byte[] traits, String resolvedSql) {
    int type = input.readByte();
    return switch (type) {
      case NO_DETAIL -> null;
      case DESCRIPTION -> readAnalysis(input, traits, resolvedSql);
      case RECORDING -> RecordingCodec.read(input).recording();
      case CONFIRMATION -> new Reply.Confirmation(input.readBoolean());
      case MISMATCH -> new Reply.Mismatch(input.readInt());
      case DRAWN_VALUES -> new Reply.DrawnValues(readLongs(input));
      default -> throw new CorruptedFrameException("invalid reply detail type " + type);
    };
  }

  private static byte[] encodeTraits(Reply.Analysis analysis) {
    return ByteBuffer.allocate(Long.BYTES + 1)
        .putLong(analysis.tableDigest())
        .put((byte) (analysis.isPureQuery() ? 1 : 0))
        .array();
  }

  /** An earlier release sends no {@code traits}, which reads as zeros. */
  private static Reply.Analysis readAnalysis(ByteBuf input, byte[] traits, String resolvedSql) {
    ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(traits, Long.BYTES + 1));
    return new Reply.Analysis(
        readDescription(input), resolvedSql, fields.getLong(), fields.get() != 0);
  }

  static void writeLongs(ByteBuf output, long[] values) {
    output.writeInt(values.length);
    for (long value : values) {
      output.writeLong(value);
    }
  }

  static long[] readLongs(ByteBuf input) {
    long[] values = new long[input.readInt()];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readLong();
    }
    return values;
  }

  static void writeError(ByteBuf output, SqlException error) {
    writeString(output, error.getState().getCode());
    writeString(output, String.valueOf(error.getMessage()));
    output.writeByte(error.getFields().size());
    error
        .getFields()
        .forEach((field, value) -> writeString(output.writeByte(field.getCode()), value));
  }

  static SqlException readError(ByteBuf input) {
    SqlException error = new SqlException(Errors.getState(readString(input)), readString(input));
    for (int count = input.readByte(); count > 0; count--) {
      int code = input.readByte();
      String value = readString(input);
      for (SqlException.Field field : SqlException.Field.values()) {
        if (field.getCode() == code) {
          error.with(field, value);
        }
      }
    }
    return error;
  }

  static void writeString(ByteBuf output, String value) {
    writeBytes(output, value.getBytes(UTF_8));
  }

  static String readString(ByteBuf input) {
    return input.readString(input.readInt(), UTF_8);
  }

  private static void writeExecute(ByteBuf output, Request.Execute execute) {
    PortalCall call = execute.portalCall();
    if (call == null) {
      output.writeByte(EXECUTE);
    } else {
      output.writeByte(PORTAL_CALL).writeByte(call.action().ordinal()).writeInt(call.portalId());
    }
    writeSource(output, execute.source());
    execute.parameters().formats().write(output);
    BackendEncoder.writeValues(output, execute.parameters().values());
    execute.resultFormats().write(output);
    writeSignature(output, execute.expectedResult());
    output.writeInt(execute.rowLimit()).writeByte(execute.flags());
  }

  private static Request.Execute readExecute(ByteBuf input) {
    return new Request.Execute(
        readSource(input),
        new Request.Parameters(Formats.read(input), FrontendDecoder.readValues(input)),
        Formats.read(input),
        readSignature(input),
        input.readInt(),
        input.readUnsignedByte());
  }

  private static void writeSignature(ByteBuf output, @Nullable ResultSignature signature) {
    if (signature == null) {
      output.writeByte(NO_SIGNATURE);
    } else {
      writeOids(output.writeByte(TYPE_AND_NAME_SIGNATURE), signature.typeOids());
      output.writeLong(signature.nameDigest());
    }
  }

  private static @Nullable ResultSignature readSignature(ByteBuf input) {
    int type = input.readByte();
    return switch (type) {
      case NO_SIGNATURE -> null;
      case TYPE_AND_NAME_SIGNATURE -> new ResultSignature(readOids(input), input.readLong());
      default -> throw new CorruptedFrameException("invalid result signature type " + type);
    };
  }

  private static void writeSource(ByteBuf output, StatementSource source) {
    writeString(output, source.text());
    writeOids(output, source.parameterTypeOids());
    output.writeInt(source.offset());
  }

  private static StatementSource readSource(ByteBuf input) {
    return new StatementSource(readString(input), readOids(input), input.readInt(), null);
  }

  private static void writeDescription(ByteBuf output, Description description) {
    writeOids(output, description.parameterTypeOids());
    List<Column> columns = description.columns();
    output.writeInt(columns == null ? -1 : columns.size());
    for (Column column : columns == null ? List.<Column>of() : columns) {
      writeString(output, column.name());
      output.writeInt(column.tableOid()).writeInt(column.columnNumber());
      output.writeInt(column.typeOid()).writeInt(column.typeSize()).writeInt(column.typeModifier());
    }
  }

  private static Description readDescription(ByteBuf input) {
    int[] parameterTypeOids = readOids(input);
    int columnCount = input.readInt();
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      columns.add(
          new Column(
              readString(input),
              input.readInt(),
              input.readInt(),
              input.readInt(),
              input.readInt(),
              input.readInt()));
    }
    return new Description(parameterTypeOids, columnCount < 0 ? null : columns);
  }

  private static void writeOids(ByteBuf output, int[] oids) {
    output.writeShort(oids.length);
    for (int oid : oids) {
      output.writeInt(oid);
    }
  }

  private static int[] readOids(ByteBuf input) {
    int[] oids = new int[input.readUnsignedShort()];
    for (int index = 0; index < oids.length; index++) {
      oids[index] = input.readInt();
    }
    return oids;
  }

  static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input) {
    return FrontendDecoder.readBytes(input, input.readInt());
  }
}
