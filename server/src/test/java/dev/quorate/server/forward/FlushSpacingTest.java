package dev.quorate.server.forward;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.forward.FrameChannel.FrameType;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushSpacingTest {
  private static final int EMPTY_FRAME_BYTES = 9;

  private final FlushSpacing spacing = new FlushSpacing();
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void followsTheMedianLatencyAndIgnoresOutliers() {
    recordLatencies(MILLISECONDS.toNanos(12));
    assertThat(spacing.getIntervalNanos())
        .isBetween(MICROSECONDS.toNanos(2_700), MICROSECONDS.toNanos(3_300));

    recordLatencies(SECONDS.toNanos(10));
    assertThat(spacing.getIntervalNanos()).isEqualTo(FlushSpacing.MAX_INTERVAL_NANOS);

    recordLatencies(MILLISECONDS.toNanos(6));
    assertThat(spacing.getIntervalNanos()).isZero();
  }

  @Test
  void combinesTheFramesOfAnInterval() {
    ForwardingClient client = createIdleClient();
    sendDeferrableFrame(client);
    assertThat(takeFrameCounts()).containsExactly(1);

    sendDeferrableFrame(client);
    channel.advanceTimeBy(3, MILLISECONDS);
    sendDeferrableFrame(client);
    assertThat(takeFrameCounts()).isEmpty();
    channel.advanceTimeBy(1, MILLISECONDS);
    assertThat(takeFrameCounts()).containsExactly(2);
  }

  @Test
  void sendsAnyOtherFrameAtOnceWithThoseThatWait() {
    ForwardingClient client = createIdleClient();
    sendDeferrableFrame(client);
    sendDeferrableFrame(client);
    client.sendEmptyFrame(FrameType.CLOSE_SESSION, 1);
    assertThat(takeFrameCounts()).containsExactly(1, 2);

    channel.advanceTimeBy(10, MILLISECONDS);
    assertThat(takeFrameCounts()).isEmpty();
  }

  /** Every tenth sample is a long lock wait. */
  private void recordLatencies(long latencyNanos) {
    for (int index = 0; index < 200; index++) {
      spacing.recordLatency(index % 10 == 0 ? SECONDS.toNanos(1) : latencyNanos);
    }
  }

  private ForwardingClient createIdleClient() {
    channel.freezeTime();
    ForwardingClient client = new ForwardingClient(channel, 1, _ -> {}, _ -> {});
    channel.advanceTimeBy(10, MILLISECONDS);
    return client;
  }

  private void sendDeferrableFrame(ForwardingClient client) {
    client.endFrame(client.beginFrame(FrameType.REQUEST, 1, MILLISECONDS.toNanos(4)));
    channel.runPendingTasks();
  }

  private List<Integer> takeFrameCounts() {
    channel.runPendingTasks();
    List<Integer> frameCounts = new ArrayList<>();
    for (ByteBuf frames; (frames = channel.readOutbound()) != null; frames.release()) {
      frameCounts.add(frames.readableBytes() / EMPTY_FRAME_BYTES);
    }
    return frameCounts;
  }
}
