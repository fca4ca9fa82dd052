package dev.quorate.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.PeerMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendCompressorTest {
  private final AppendCompressor compressor = new AppendCompressor();

  @Test
  void keepsEachRecipientsStreamIdAndCommitLsn() {
    for (PeerMessage message :
        List.of(
            createAppend(3, 1, 8_000),
            createAppend(4, 1, 8_000),
            createAppend(4, 2, 8_000),
            createAppend(4, 2, 8_001),
            createAppend(5, 1, 8_000))) {
      ByteBuf frame = Unpooled.wrappedBuffer(encodeFrame(message));

      assertThat(frame.readableBytes()).isLessThan(500);
      assertThat(AppendCompressor.isCompressed(frame)).isTrue();
      assertThat(AppendCompressor.decodeFrame(frame)).isEqualTo(message);
    }
  }

  @Test
  void skipsSmallAndLargeMessages() {
    for (int payloadBytes : new int[] {0, AppendCompressor.MAX_MESSAGE_BYTES}) {
      assertThat(
              compressor.tryEncodeFrame(createAppend(1, 1, payloadBytes), ByteBufAllocator.DEFAULT))
          .isNull();
    }
  }

  @Test
  void rejectsEveryTruncatedFrame() {
    byte[] frame = encodeFrame(createAppend(1, 1, 8_000));
    for (int length = 1; length < frame.length; length++) {
      ByteBuf truncated = Unpooled.wrappedBuffer(frame, 0, length);
      assertThatThrownBy(() -> AppendCompressor.decodeFrame(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private byte[] encodeFrame(PeerMessage message) {
    ByteBuf frame = compressor.tryEncodeFrame(message, ByteBufAllocator.DEFAULT);
    try {
      int length = frame.readInt();
      assertThat(frame.readableBytes()).isEqualTo(length);
      return ByteBufUtil.getBytes(frame);
    } finally {
      frame.release();
    }
  }

  private static PeerMessage createAppend(long streamId, long commitLsn, int payloadBytes) {
    LogEvent event = LogEvent.of(1, 3, 9, EventStatus.ACTIVE, new byte[payloadBytes]);
    return new PeerMessage(
        2,
        1,
        IncarnationVector.EMPTY,
        new MessageBody.Append(streamId, new LogPosition(1, 2), List.of(event), commitLsn));
  }
}
