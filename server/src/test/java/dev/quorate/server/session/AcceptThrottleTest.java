package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
  private final ConnectionLimit limit = new ConnectionLimit(1);
  private final AcceptThrottle throttle = new AcceptThrottle(limit, 1);
  private final EmbeddedChannel listener = new EmbeddedChannel(throttle);
  private final EmbeddedChannel client = new EmbeddedChannel(false, false);
  private int heldCount;

  @BeforeEach
  void freezeTime() {
    listener.freezeTime();
  }

  private void acceptClientBeyondTheLimit() {
    while (limit.tryAcquireSocket()) {
      heldCount++;
    }
    listener.writeInbound(client);
  }

  @AfterEach
  void releaseSockets() {
    IntStream.range(0, heldCount).forEach(_ -> limit.releaseSocket());
  }

  @Test
  void clientWaitsForASocketInsteadOfARefusalBeforeTls() {
    acceptClientBeyondTheLimit();
    advanceTime(AcceptThrottle.MAX_STALL_MILLIS - 2);
    assertThat(listener.inboundMessages()).isEmpty();
    assertThat(listener.config().isAutoRead()).isFalse();

    limit.releaseSocket();
    advanceTime(1);

    assertThat(listener.inboundMessages()).containsExactly(client);
    assertThat(client.outboundMessages()).isEmpty();
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void clientIsRefusedIfNoSocketIsFreed() {
    acceptClientBeyondTheLimit();
    advanceTime(AcceptThrottle.MAX_STALL_MILLIS);

    assertThat(client.<ByteBuf>readOutbound().toString(UTF_8)).contains("53300");
    assertThat(client.isOpen()).isFalse();
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void listenerPausesWithoutARefusalWhileTheLoopsAreBehind() {
    for (; heldCount <= AcceptThrottle.MAX_UNREGISTERED_PER_LOOP; heldCount++) {
      listener.writeInbound(new EmbeddedChannel(false, false));
    }
    advanceTime(2 * AcceptThrottle.MAX_STALL_MILLIS);
    assertThat(listener.inboundMessages()).hasSize(heldCount - 1);
    assertThat(listener.config().isAutoRead()).isFalse();

    throttle.recordRegistration();
    advanceTime(1);

    assertThat(listener.inboundMessages()).hasSize(heldCount);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  private void advanceTime(long millis) {
    listener.advanceTimeBy(millis, MILLISECONDS);
    listener.runPendingTasks();
  }
}
