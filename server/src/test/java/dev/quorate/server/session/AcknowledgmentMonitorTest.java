package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcknowledgmentMonitorTest {
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

  /** Its kernel completes the handshake, and nothing ever reads. */
  private ServerSocket peer;

  private EpollSocketChannel channel;

  @BeforeEach
  void connect() throws Exception {
    peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    channel =
        (EpollSocketChannel)
            new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(peer.getLocalSocketAddress())
                .sync()
                .channel();
  }

  @AfterEach
  void disconnect() throws Exception {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    peer.close();
  }

  private void write(int sizeBytes) {
    channel
        .eventLoop()
        .execute(() -> {
          var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[sizeBytes]));
          new AcknowledgmentMonitor(channel, TIMEOUT).handleWrite();
        });
  }

  @Test
  void peerThatAcknowledgesNothingIsDisconnected() throws Exception {
    PacketFilter.setDropping(channel, true);
    write(1);
    assertThat(channel.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void livePeerWithAClosedWindowStaysConnected() throws Exception {
    write(32 << 20);
    assertThat(channel.closeFuture().await(6 * TIMEOUT.toMillis())).isFalse();
    assertThat(channel.tcpInfo().backoff()).isPositive();
  }
}
