package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReadAllocatorTest {
  @Test
  @SuppressWarnings("deprecation") // Netty's transports still use this handle.
  void shortStatementsLeaveRoomForALongerOne() {
    RecvByteBufAllocator.Handle handle = ClientInput.createReadAllocator().newHandle();
    for (int count = 0; count < 100; count++) {
      handle.reset(new EmbeddedChannel().config());
      handle.attemptedBytesRead(handle.guess());
      handle.lastBytesRead(60);
      handle.readComplete();
    }

    assertThat(handle.guess()).isGreaterThan(1_500);
  }
}
