package dev.quorate.server.forward;

import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.ReplyDigest;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.SequenceRange;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Encodes the requests of local execution. */
final class ReplayCodec {
  // The flags of a replay. The second needs cluster version 4.
  private static final int HAS_LAST_STEP = 1;
  private static final int HAS_GRANTED_STEPS = 2;

  // The flags of a step.
  private static final int HAS_OWN_SETTINGS = 1;
  private static final int HAS_ACCESS_LOG = 2;
  private static final int HAS_EXPECTED_REPLY = 4;
  private static final int WRITES_ROWS = 8;
  private static final int HAS_PROVISIONAL_VALUES = 16;

  private ReplayCodec() {}

  static void writeReplay(ByteBuf output, Request.Replay replay, StateSynchronizer state) {
    output.writeLong(replay.transactionId()).writeInt(replay.answered().size());
    for (ReplayStep step : replay.answered()) {
      writeStep(output, step, state);
    }
    Request.GrantedSteps granted = replay.grantedSteps();
    output.writeByte(
        (replay.last() == null ? 0 : HAS_LAST_STEP) | (granted == null ? 0 : HAS_GRANTED_STEPS));
    if (granted != null) {
      output.writeInt(granted.stepCount()).writeLong(granted.term());
    }
    if (replay.last() != null) {
      writeStep(output, replay.last(), state);
    }
  }

  static Request.Replay readReplay(ByteBuf input, StateSynchronizer state) {
    long transactionId = input.readLong();
    List<ReplayStep> answered = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      answered.add(readStep(input, state));
    }
    int flags = input.readByte();
    return new Request.Replay(
        transactionId,
        answered,
        (flags & HAS_GRANTED_STEPS) != 0
            ? new Request.GrantedSteps(input.readInt(), input.readLong())
            : null,
        (flags & HAS_LAST_STEP) != 0 ? readStep(input, state) : null);
  }

  static void writeDraw(ByteBuf output, Request.AllocateSequenceValues draw) {
    SequenceRange range = draw.demand().range();
    output.writeLong(draw.demand().sequenceId());
    output.writeLong(range.start()).writeLong(range.increment());
    output.writeLong(range.minimum()).writeLong(range.maximum()).writeBoolean(range.cycle());
    output.writeInt(draw.demand().count()).writeLong(draw.term()).writeLong(draw.schemaVersion());
  }

  static Request.AllocateSequenceValues readDraw(ByteBuf input) {
    long sequenceId = input.readLong();
    SequenceRange range =
        new SequenceRange(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readBoolean());
    return new Request.AllocateSequenceValues(
        new LocalTransaction.SequenceDemand(sequenceId, range, input.readInt()),
        input.readLong(),
        input.readLong());
  }

  private static void writeStep(ByteBuf output, ReplayStep step, StateSynchronizer state) {
    boolean hasOwnSettings = !step.settings().equals(state.getState().getSessionSettings());
    byte[] accessLog = step.accessLog();
    ReplyDigest expectedReply = step.expectedReply();
    output.writeByte(
        (hasOwnSettings ? HAS_OWN_SETTINGS : 0)
            | (accessLog == null ? 0 : HAS_ACCESS_LOG)
            | (expectedReply == null ? 0 : HAS_EXPECTED_REPLY)
            | (step.writesRows() ? WRITES_ROWS : 0)
            | (step.hasProvisionalValues() ? HAS_PROVISIONAL_VALUES : 0));
    ForwardingCodec.writeRequest(output, step.request(), state);
    if (hasOwnSettings) {
      StateSynchronizer.writeSettings(output, step.settings());
    }
    RecordingCodec.write(
        output.writeLong(step.statementTimestamp()), step.volatileValues(), step.locks());
    if (accessLog != null) {
      ForwardingCodec.writeBytes(output, accessLog);
    }
    if (expectedReply != null) {
      ForwardingCodec.writeString(output, expectedReply.tag());
      ForwardingCodec.writeBytes(output, expectedReply.output());
    }
  }

  private static ReplayStep readStep(ByteBuf input, StateSynchronizer state) {
    int flags = input.readByte();
    Request request = ForwardingCodec.readRequest(input, state);
    SessionSettings settings =
        (flags & HAS_OWN_SETTINGS) != 0
            ? state.readSettings(input)
            : state.getState().getSessionSettings();
    long statementTimestamp = input.readLong();
    RecordingCodec.Fields fields = RecordingCodec.read(input);
    return new ReplayStep(
        request,
        settings,
        statementTimestamp,
        fields.recording().volatileValues(),
        fields.recording().locks(),
        fields.portalSnapshot(),
        (flags & HAS_ACCESS_LOG) != 0 ? ForwardingCodec.readBytes(input) : null,
        (flags & HAS_EXPECTED_REPLY) != 0
            ? new ReplyDigest(ForwardingCodec.readString(input), ForwardingCodec.readBytes(input))
            : null,
        (flags & WRITES_ROWS) != 0,
        (flags & HAS_PROVISIONAL_VALUES) != 0);
  }
}
