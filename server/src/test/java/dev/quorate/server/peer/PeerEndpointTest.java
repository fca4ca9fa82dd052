package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerEndpointTest {
  private static final String SECRET = "0123456789abcdef";

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(3, EpollIoHandler.newFactory());
  private final CompletableFuture<ChannelStreams> accepted = new CompletableFuture<>();
  private TestEndpoints endpoints;

  @BeforeEach
  void chooseAddress() throws IOException {
    endpoints = TestEndpoints.createOnFreePort();
  }

  @AfterEach
  void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = SECRET)
  void carriesAStreamInBothDirections(String secret) throws Exception {
    startAcceptor(7, secret);
    ChannelStreams opener = openStreams(endpoints.createEndpoint(2, 0, secret), 1);
    ChannelStreams acceptor = accepted.get(10, SECONDS);
    opener.getOutput().write(42);
    opener.getOutput().flush();
    assertThat(acceptor.getInput().read()).isEqualTo(42);

    byte[] contents = new byte[8 << 20];
    new Random(1).nextBytes(contents);
    Thread.startVirtualThread(() -> {
      try (acceptor) {
        acceptor.getOutput().write(contents);
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    });
    assertThat(opener.getInput().readAllBytes()).isEqualTo(contents);
  }

  @ParameterizedTest
  @CsvSource({SECRET + ", another secret value", SECRET + ",", "," + SECRET})
  void refusesADifferentSecret(String acceptorSecret, String openerSecret) throws IOException {
    startAcceptor(7, acceptorSecret);
    assertThatThrownBy(() -> openStreams(endpoints.createEndpoint(2, 7, openerSecret), 1))
        .isInstanceOf(ExecutionException.class);
    assertThat(accepted).isNotDone();
  }

  @Test
  void refusesAnotherCluster() throws IOException {
    startAcceptor(7, null);
    assertThatThrownBy(() -> openStreams(endpoints.createEndpoint(2, 8, null), 1))
        .hasMessageContaining("node 1 belongs to cluster 0000000000000007");
    assertThat(accepted).isNotDone();
  }

  @Test
  void refusesAnUnexpectedNode() throws IOException {
    startAcceptor(7, null);
    assertThatThrownBy(() -> openStreams(endpoints.createEndpoint(2, 7, null), 3))
        .hasMessageContaining("expected node 3, found node 1");
    assertThat(accepted).isNotDone();
  }

  @Test
  void refusesAnUnknownFormatVersion() {
    ByteBuf hello =
        new Hello(ChannelKind.LOG, 1, 2, 7, 9, endpoints.address(), 80).encode().setShort(4, 99);
    assertThatThrownBy(() -> Hello.decode(hello)).hasMessageContaining("format version 99");
  }

  @Test
  void refusesAnUnknownChannelKind() {
    ByteBuf hello =
        new Hello(ChannelKind.LOG, 1, 2, 7, 9, endpoints.address(), 80).encode().setByte(8, 99);
    assertThatThrownBy(() -> Hello.decode(hello)).hasMessageContaining("channel of kind 99");
  }

  private void startAcceptor(long clusterId, String secret) throws IOException {
    PeerEndpoint endpoint = endpoints.createEndpoint(1, clusterId, secret);
    endpoint.setAcceptor(
        ChannelKind.SNAPSHOT,
        eventLoops,
        (_, channel) -> accepted.complete(new ChannelStreams(channel)));
    endpoint.startListening(eventLoops.next());
  }

  private ChannelStreams openStreams(PeerEndpoint endpoint, int peerId) throws Exception {
    CompletableFuture<ChannelStreams> streams = new CompletableFuture<>();
    endpoint
        .openChannel(
            peerId,
            ChannelKind.SNAPSHOT,
            eventLoops.next(),
            (_, channel) -> streams.complete(new ChannelStreams(channel)))
        .get(20, SECONDS);
    return streams.get();
  }

  /** Sessions learn from the close that their coordinator is lost, within the outage limit. */
  @Test
  void encryptedChannelClosesAtOnceWhenItsPeerStopsReading() throws Exception {
    startAcceptor(7, SECRET);
    Channel channel =
        endpoints
            .createEndpoint(2, 7, SECRET)
            .openChannel(1, ChannelKind.SNAPSHOT, eventLoops.next(), (_, _) -> {})
            .get(20, SECONDS);
    ChannelFuture written = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
    var _ = channel.eventLoop().submit(() -> {}).sync();
    assertThat(written.isDone()).isFalse();

    assertThat(channel.close().await(2, SECONDS)).isTrue();
  }
}
