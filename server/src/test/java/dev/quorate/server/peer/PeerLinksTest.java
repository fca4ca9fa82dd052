package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.PeerMessage;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PeerLinksTest implements PeerLinks.Listener {
  private static final long IDLE_TIMEOUT_MILLIS = 200;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

  @AfterEach
  void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void replacesAChannelWhosePeerIsSilent() throws Exception {
    TestEndpoints endpoints = TestEndpoints.createOnFreePort();
    BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
    PeerEndpoint silentPeer = endpoints.createEndpoint(1, 7, null);
    silentPeer.setAcceptor(
        ChannelKind.CONTROL, eventLoops, (_, channel) -> acceptedChannels.add(channel));
    silentPeer.startListening(eventLoops);
    PeerLinks links =
        new PeerLinks(
            endpoints.createEndpoint(2, 7, null), eventLoops.next(), IDLE_TIMEOUT_MILLIS, this);

    eventLoops.execute(() -> {
      links.start();
      links.setPeers(Set.of(1));
    });

    Channel first = acceptedChannels.take();
    assertThat(first.closeFuture().await(10, SECONDS)).isTrue();
    assertThat(acceptedChannels.poll(10, SECONDS)).isNotNull();
  }

  @Override
  public void onMessage(PeerMessage message) {}

  @Override
  public void onDisconnected(int peerId) {}
}
