package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.MessageCodec;
import dev.quorate.replication.PeerMessage;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class PeerLinksTest implements PeerLinks.Listener {
  private static final long IDLE_TIMEOUT_MILLIS = 200;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

  private final BlockingQueue<PeerMessage> messages = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> disconnectedIds = new LinkedBlockingQueue<>();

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

  @ParameterizedTest
  @CsvSource({
    ",1",
    "a cluster secret of sufficient length,1",
    "," + PeerLinks.MIN_PEERS_TO_COMPRESS
  })
  void deliversLargeAndSmallMessagesInOrder(String secret, int peerCount) throws Exception {
    TestEndpoints endpoints = TestEndpoints.createOnFreePort();
    PeerEndpoint receiver = endpoints.createEndpoint(1, 7, secret);
    eventLoops.submit(new PeerLinks(receiver, eventLoops.next(), 60_000, this)::start).sync();
    receiver.startListening(eventLoops);
    PeerEndpoint sender = endpoints.createEndpoint(2, 7, secret);
    sender.getVersions().setClusterVersion(ClusterVersion.V4);
    PeerLinks links = new PeerLinks(sender, eventLoops.next(), 60_000, this);
    eventLoops.execute(() -> {
      links.start();
      // The IDs other than 1 have no address.
      links.setPeers(Stream.iterate(1, id -> id + 100).limit(peerCount).collect(toSet()));
    });
    PeerMessage probe = createAppend(0);
    do {
      sendMessages(links, List.of(probe));
    } while (messages.poll(50, MILLISECONDS) == null);

    List<PeerMessage> sent =
        Stream.of(1, 5 << 20, 2, 10_000, 10_001, SlicingWriter.SLICE_BYTES + 1, 3 << 20, 3)
            .map(PeerLinksTest::createAppend)
            .toList();
    sendMessages(links, sent);

    for (PeerMessage expected : sent) {
      PeerMessage received;
      do {
        received = messages.take();
      } while (received.equals(probe));
      assertThat(received).isEqualTo(expected);
    }
  }

  @Test
  void sendsFrequentRepliesOnTheChannelsOfTheirRequests() throws Exception {
    TestEndpoints endpoints = TestEndpoints.createOnFreePort();
    PeerEndpoint endpoint = endpoints.createEndpoint(1, 7, null);
    endpoint.getVersions().setClusterVersion(ClusterVersion.V5);
    PeerLinks links = new PeerLinks(endpoint, eventLoops.next(), 60_000, this);
    eventLoops.submit(links::start).sync();
    endpoint.startListening(eventLoops);
    PeerEndpoint peer = endpoints.createEndpoint(2, 7, null);
    BlockingQueue<MessageBody> controlBodies = openReceivingChannel(peer, ChannelKind.CONTROL);
    BlockingQueue<MessageBody> logBodies = openReceivingChannel(peer, ChannelKind.LOG);
    MessageBody acknowledgment = new MessageBody.Acknowledgment(1, 2, 2, 1, true);
    MessageBody report = new MessageBody.CommitReport(5, 6, 2, List.of(1, 2, 3));
    MessageBody confirmation = new MessageBody.TermConfirmation(5, 6);

    eventLoops.execute(() -> {
      Stream.of(new MessageBody.Resignation(0), acknowledgment, report, confirmation)
          .forEach(body -> links.sendMessage(2, createMessage(1, body)));
      links.flushMessages();
    });

    assertThat(logBodies.take()).isEqualTo(acknowledgment);
    assertThat(controlBodies.take()).isEqualTo(report);
    assertThat(controlBodies.take()).isEqualTo(confirmation);
  }

  @Test
  void dropsRepliesOfAPeerWhoseOwnChannelsAreClosed() throws Exception {
    TestEndpoints endpoints = TestEndpoints.createOnFreePort();
    BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
    PeerEndpoint peer = endpoints.createEndpoint(1, 7, null);
    peer.setAcceptor(ChannelKind.LOG, eventLoops, (_, channel) -> acceptedChannels.add(channel));
    peer.startListening(eventLoops);
    PeerLinks links =
        new PeerLinks(endpoints.createEndpoint(2, 7, null), eventLoops.next(), 60_000, this);
    eventLoops.execute(() -> {
      links.start();
      links.setPeers(Set.of(1));
    });
    PeerMessage reply = createMessage(1, new MessageBody.Acknowledgment(1, 2, 2, 1, true));
    ByteBuffer frame = ByteBuffer.allocate(MessageCodec.getEncodedSize(reply));
    MessageCodec.encode(reply, frame.duplicate());
    Channel channel = acceptedChannels.take();
    // The first bytes after the handshake are the opener's.
    CompletableFuture<?> firstRead = new CompletableFuture<>();
    addBodyReader(channel, _ -> firstRead.complete(null));
    while (!firstRead.isDone()) {
      sendMessages(links, List.of(createAppend(0)));
      Thread.sleep(10);
    }

    channel
        .writeAndFlush(
            Unpooled.wrappedBuffer(Unpooled.copyInt(frame.limit()), Unpooled.wrappedBuffer(frame)))
        .addListener(ChannelFutureListener.CLOSE);

    // The next channel is opened only after the first has been read to its end.
    acceptedChannels.take();
    assertThat(messages).isEmpty();
  }

  private BlockingQueue<MessageBody> openReceivingChannel(PeerEndpoint peer, ChannelKind kind) {
    BlockingQueue<MessageBody> bodies = new LinkedBlockingQueue<>();
    peer.openChannel(
            1, kind, eventLoops.next(), (_, channel) -> addBodyReader(channel, bodies::add))
        .join();
    return bodies;
  }

  private static void addBodyReader(Channel channel, Consumer<MessageBody> consumer) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(1 << 20, 0, Integer.BYTES, 0, Integer.BYTES),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                consumer.accept(MessageCodec.decode(frame.nioBuffer()).body());
              }
            });
  }

  private static PeerMessage createMessage(int senderId, MessageBody body) {
    return new PeerMessage(senderId, 1, IncarnationVector.EMPTY, body);
  }

  private void sendMessages(PeerLinks links, List<PeerMessage> sent) {
    eventLoops.execute(() -> {
      sent.forEach(message -> links.sendMessage(1, message));
      links.flushMessages();
    });
  }

  private static PeerMessage createAppend(int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(payloadBytes).nextBytes(payload);
    List<LogEvent> events =
        List.of(
            LogEvent.of(1, 2, 9, EventStatus.ACTIVE, new byte[5]),
            LogEvent.of(1, 3, 9, EventStatus.ACTIVE, payload));
    return new PeerMessage(
        2, 1, IncarnationVector.EMPTY, new MessageBody.Append(1, new LogPosition(1, 1), events, 1));
  }

  @Override
  public void onMessage(PeerMessage message) {
    messages.add(message);
  }

  @Override
  public void onDisconnected(int peerId) {
    disconnectedIds.add(peerId);
  }
}
