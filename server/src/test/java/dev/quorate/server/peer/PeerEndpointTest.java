package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.NodeConfig;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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

  @Test
  void reachesAPeerThatHasMovedFromItsLoggedAddress() throws Exception {
    PeerEndpoint moved = endpoints.createEndpoint(1, 7, null);
    moved.setAcceptor(ChannelKind.CONTROL, eventLoops, (_, _) -> {});
    moved.startListening(eventLoops);
    PeerEndpoint laggard = endpoints.createEndpoint(2, 7, null);
    Supplier<CompletableFuture<Channel>> connect =
        () ->
            laggard.openChannel(
                1,
                ChannelKind.CONTROL,
                eventLoops.next(),
                (hello, _) -> laggard.getDirectory().recordHello(hello));
    connect.get().get(10, SECONDS);

    laggard
        .getDirectory()
        .setLoggedAddresses(Map.of(1, TestEndpoints.createOnFreePort().address()));
    assertThat(connect.get()).failsWithin(10, SECONDS);
    // The failure may be recorded just after it is reported.
    Executor delayed = CompletableFuture.delayedExecutor(1, SECONDS);
    assertThat(connect.get().exceptionallyComposeAsync(_ -> connect.get(), delayed))
        .succeedsWithin(10, SECONDS);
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
  @Timeout(60)
  void followsARotationOfTheSecretFile(@TempDir Path directory) throws Exception {
    String newSecret = "the new cluster secret";
    Path file = Files.writeString(directory.resolve("secret"), SECRET + "\n" + newSecret + "\n");
    PeerEndpoint rotating = createEndpointFromFile(2, file);
    PeerEndpoint acceptor =
        createEndpointFromFile(
            1, Files.writeString(directory.resolve("other"), newSecret + "\naccept " + SECRET));
    try {
      startAcceptor(acceptor);
      // A line without the prefix is no secret.
      assertThat(canConnect(rotating)).isFalse();
      Files.writeString(file, SECRET + "\naccept " + newSecret + "\n");
      waitUntilConnects(rotating, true);

      Files.writeString(directory.resolve("other"), newSecret);
      waitUntilConnects(rotating, false);
      Files.writeString(file, newSecret);
      waitUntilConnects(rotating, true);
    } finally {
      rotating.stopReloading();
      acceptor.stopReloading();
    }
  }

  private PeerEndpoint createEndpointFromFile(int nodeId, Path file) {
    return endpoints.createEndpointWith(
        nodeId,
        7,
        NodeConfig.Secrets.readFrom(Map.of("QUORATE_CLUSTER_SECRET_FILE", file.toString())));
  }

  private void waitUntilConnects(PeerEndpoint opener, boolean expected) throws Exception {
    while (canConnect(opener) != expected) {
      Thread.sleep(50);
    }
  }

  private boolean canConnect(PeerEndpoint opener) throws Exception {
    try (ChannelStreams _ = openStreams(opener, 1)) {
      return true;
    } catch (ExecutionException _) {
      return false;
    }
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
        new Hello(ChannelKind.LOG, 1, 2, 7, 9, endpoints.address(), 80, 2, 2)
            .encode()
            .setShort(4, 99);
    assertThatThrownBy(() -> Hello.decode(hello)).hasMessageContaining("format version 99");
  }

  @Test
  void refusesAnUnknownChannelKind() {
    ByteBuf hello =
        new Hello(ChannelKind.LOG, 1, 2, 7, 9, endpoints.address(), 80, 2, 2)
            .encode()
            .setByte(8, 99);
    assertThatThrownBy(() -> Hello.decode(hello)).hasMessageContaining("channel of kind 99");
  }

  @Test
  void disconnectsAndRefusesAnOlderReleaseOnceTheVersionIsRaised() throws Exception {
    PeerVersions versions = startAcceptor(7, null).getVersions();
    try (Socket socket = sendHello(encodeHello(9, 3))) {
      accepted.get(10, SECONDS);
      while (socket.getInputStream().available() == 0) {
        Thread.sleep(1);
      }
      versions.setClusterVersion(ClusterVersion.V4);
      assertThat(readReplyUntilClosed(socket).clusterVersion()).isEqualTo(3);
    }
    try (Socket socket = sendHello(encodeHello(9, 3))) {
      assertThat(readReplyUntilClosed(socket).clusterVersion()).isEqualTo(4);
    }
    // A node of this release that has applied nothing yet is accepted.
    PeerEndpoint emptyNode = endpoints.createEndpoint(3, 0, null);
    openStreams(emptyNode, 1);
    assertThat(emptyNode.getVersions().findSupportedVersion(1))
        .isEqualTo(ClusterVersion.NEWEST.getNumber());
  }

  @Test
  void refusesAReleaseBeforeVersion3WhateverItsOwnData() throws Exception {
    PeerVersions versions = startAcceptor(7, null).getVersions();
    for (ByteBuf hello : List.of(encodeUnversionedHello(9), encodeHello(9, 2))) {
      try (Socket socket = sendHello(hello)) {
        assertThat(readReplyUntilClosed(socket).clusterVersion()).isEqualTo(3);
      }
      assertThat(versions.findMismatch(Hello.decode(hello))).contains("stop all nodes");
    }
    assertThat(accepted).isNotDone();
  }

  @Test
  void acceptsTheTaggedHelloOfAnEmptyNodeOfVersion3() throws Exception {
    startAcceptor(7, null);
    try (Socket _ = sendHello(encodeUnversionedHello(0x5143_5632_0000_0009L))) {
      assertThat(accepted).succeedsWithin(10, SECONDS);
    }
  }

  @Test
  void refusesALaterClusterVersion() {
    Hello hello = new Hello(ChannelKind.LOG, 2, 1, 7, 9, endpoints.address(), 80, 99, 99);
    assertThat(new PeerVersions().findMismatch(Hello.decode(hello.encode())))
        .contains("the cluster has version 99", "upgrade this node");
  }

  private ByteBuf encodeHello(long processId, int version) {
    return new Hello(
            ChannelKind.SNAPSHOT, 2, 1, 7, processId, endpoints.address(), 80, version, version)
        .encode();
  }

  /** That format lacks the two versions before the host name. */
  private ByteBuf encodeUnversionedHello(long processId) {
    ByteBuf hello = encodeHello(processId, 1);
    int hostLength = endpoints.address().getHostString().length();
    int hostOffset = hello.readableBytes() - hostLength;
    int versionBytes = 2 * Short.BYTES;
    hello.setShort(4, 1).setShort(6, hello.getShort(6) - versionBytes);
    return Unpooled.copiedBuffer(
        hello.slice(0, hostOffset - versionBytes), hello.slice(hostOffset, hostLength));
  }

  private Socket sendHello(ByteBuf hello) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), endpoints.address().getPort());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
    return socket;
  }

  private static Hello readReplyUntilClosed(Socket socket) throws IOException {
    return Hello.decode(Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes()));
  }

  private PeerEndpoint startAcceptor(long clusterId, String secret) throws IOException {
    return startAcceptor(endpoints.createEndpoint(1, clusterId, secret));
  }

  private PeerEndpoint startAcceptor(PeerEndpoint endpoint) throws IOException {
    endpoint.setAcceptor(
        ChannelKind.SNAPSHOT,
        eventLoops,
        (_, channel) -> accepted.complete(new ChannelStreams(channel)));
    endpoint.startListening(eventLoops.next());
    return endpoint;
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
