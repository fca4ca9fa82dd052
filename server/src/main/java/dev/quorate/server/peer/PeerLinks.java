package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.MessageCodec;
import dev.quorate.replication.PeerMessage;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replication protocol's channels: to each peer, one of kind CONTROL and one of kind LOG. A
 * node sends on channels that it opened, except for the frequent replies. Messages are framed by a
 * 4-byte length. All methods, and all calls to the listener, run on one event loop.
 *
 * <p>Each side of an idle channel sends empty frames, and a silent channel is replaced. Otherwise
 * TCP's backoff could keep a link down for minutes after a partition has healed.
 */
// A failed write closes the channel, which is then reopened.
@SuppressWarnings("FutureReturnValueIgnored")
public final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final List<ChannelKind> KINDS = List.of(ChannelKind.CONTROL, ChannelKind.LOG);
  private static final int RECONNECT_MILLIS = 100;

  /** For fewer, the compression costs about as much CPU as the smaller messages save. */
  static final int MIN_PEERS_TO_COMPRESS = 7;

  private static final WriteBufferWaterMark CONTROL_BUFFER_BYTES =
      new WriteBufferWaterMark(512 << 10, 1 << 20);
  private static final WriteBufferWaterMark LOG_BUFFER_BYTES =
      new WriteBufferWaterMark(32 << 20, 64 << 20);

  /** Receives messages and connection events. */
  public interface Listener {
    void onMessage(PeerMessage message);

    /** A channel from the peer closed, which usually means that its process has ended. */
    void onDisconnected(int peerId);
  }

  /** An open channel and the hello that the peer sent on it. */
  private record Connection(Channel channel, Hello hello, SlicingWriter writer) {
    boolean isFull() {
      return !channel.isWritable() || writer.getQueuedBytes() > LOG_BUFFER_BYTES.high();
    }
  }

  private static final class Link {
    final Map<ChannelKind, Connection> outbound = new EnumMap<>(ChannelKind.class);
    final Map<ChannelKind, Connection> inbound = new EnumMap<>(ChannelKind.class);
    final List<ChannelKind> connecting = new ArrayList<>();

    List<Connection> listConnections() {
      return Stream.concat(outbound.values().stream(), inbound.values().stream()).toList();
    }
  }

  private final PeerEndpoint endpoint;
  private final EventLoop eventLoop;
  private final long idleTimeoutMillis;
  private final Listener listener;
  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Channel> unflushedChannels = new ArrayList<>();
  private final AppendCompressor compressor = new AppendCompressor();
  private Set<Integer> memberIds = Set.of();

  public PeerLinks(
      PeerEndpoint endpoint, EventLoop eventLoop, long idleTimeoutMillis, Listener listener) {
    this.idleTimeoutMillis = idleTimeoutMillis;
    this.endpoint = endpoint;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  /** Accepts channels, and from now on reopens closed ones. */
  public void start() {
    KINDS.forEach(kind -> endpoint.setAcceptor(kind, eventLoop, this::acceptChannel));
    eventLoop.scheduleWithFixedDelay(this::connectPeers, 0, RECONNECT_MILLIS, MILLISECONDS);
  }

  /** Sets the peers to connect to. Any other node is connected to while it connects to this one. */
  public void setPeers(Set<Integer> peerIds) {
    memberIds = Set.copyOf(peerIds);
    memberIds.forEach(peerId -> connectPeer(peerId, getLink(peerId)));
  }

  public boolean isConnected(int peerId) {
    Link link = links.get(peerId);
    return link != null && link.outbound.size() == KINDS.size() && !link.inbound.isEmpty();
  }

  /** Queues a message until {@link #flushMessages}; a closed or full channel drops it. */
  public void sendMessage(int peerId, PeerMessage message) {
    Connection connection = chooseConnection(getLink(peerId), message);
    if (connection == null || connection.isFull()) {
      return;
    }
    Channel channel = connection.channel();
    ByteBuf frame =
        compressesAppends() ? compressor.tryEncodeFrame(message, channel.alloc()) : null;
    channel.write(frame != null ? frame : encodeFrame(channel, message));
    if (!unflushedChannels.contains(channel)) {
      unflushedChannels.add(channel);
    }
  }

  /**
   * A reply returns on the channel of its request, so that each carries TCP's acknowledgment of the
   * other. On a one-way channel, every message costs a second packet.
   */
  private @Nullable Connection chooseConnection(Link link, PeerMessage message) {
    Connection inbound =
        switch (message.body()) {
          case Acknowledgment _ -> link.inbound.get(ChannelKind.LOG);
          case CommitReport _, TermConfirmation _ -> link.inbound.get(ChannelKind.CONTROL);
          default -> null;
        };
    return inbound != null
            && endpoint.getVersions().getClusterVersion().isAtLeast(ClusterVersion.V5)
        ? inbound
        : link.outbound.get(message.isBulk() ? ChannelKind.LOG : ChannelKind.CONTROL);
  }

  private boolean compressesAppends() {
    return memberIds.size() >= MIN_PEERS_TO_COMPRESS
        && endpoint.getVersions().getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  private static ByteBuf encodeFrame(Channel channel, PeerMessage message) {
    int size = MessageCodec.getEncodedSize(message);
    if (size >= SlicingWriter.MIN_LARGE_FRAME_BYTES) {
      return Unpooled.wrappedBuffer(
          Unpooled.copyInt(size),
          Unpooled.wrappedBuffer(MessageCodec.encodeInParts(message).toArray(ByteBuffer[]::new)));
    }
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + size).writeInt(size);
    MessageCodec.encode(message, frame.internalNioBuffer(Integer.BYTES, size));
    return frame.writerIndex(Integer.BYTES + size);
  }

  public void flushMessages() {
    for (int index = 0; index < unflushedChannels.size(); index++) {
      unflushedChannels.get(index).flush();
    }
    unflushedChannels.clear();
    compressor.discardBlocks();
  }

  /** Closes the channels of peers of another cluster, after this node has joined one. */
  public void closeForeignChannels() {
    for (Link link : List.copyOf(links.values())) {
      if (link.listConnections().stream()
          .map(Connection::hello)
          .anyMatch(endpoint::mayBeForeignCluster)) {
        closeLink(link);
      }
    }
  }

  private static void closeLink(Link link) {
    link.listConnections().forEach(connection -> connection.channel().close());
  }

  private Link getLink(int peerId) {
    return links.computeIfAbsent(peerId, _ -> new Link());
  }

  private void connectPeers() {
    for (int peerId : List.copyOf(links.keySet())) {
      Link link = Objects.requireNonNull(links.get(peerId));
      if (memberIds.contains(peerId) || !link.inbound.isEmpty()) {
        connectPeer(peerId, link);
      } else if (link.connecting.isEmpty()) {
        links.remove(peerId);
        closeLink(link);
      }
    }
  }

  private void connectPeer(int peerId, Link link) {
    for (ChannelKind kind : KINDS) {
      if (!link.outbound.containsKey(kind) && !link.connecting.contains(kind)) {
        link.connecting.add(kind);
        endpoint
            .openChannel(
                peerId, kind, eventLoop, (hello, channel) -> addOutbound(link, hello, channel))
            .whenCompleteAsync((_, _) -> link.connecting.remove(kind), eventLoop);
      }
    }
  }

  private void addOutbound(Link link, Hello hello, Channel channel) {
    channel
        .config()
        .setWriteBufferWaterMark(
            hello.kind() == ChannelKind.LOG ? LOG_BUFFER_BYTES : CONTROL_BUFFER_BYTES);
    Connection connection = openConnection(channel, hello);
    link.outbound.put(hello.kind(), connection);
    channel.closeFuture().addListener(_ -> link.outbound.remove(hello.kind(), connection));
  }

  private void acceptChannel(Hello hello, Channel channel) {
    int peerId = hello.senderId();
    Link link = getLink(peerId);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65536, 1 << 20));
    channel.config().setMaxMessagesPerRead(1);
    Connection connection = openConnection(channel, hello);
    Connection replaced = link.inbound.put(hello.kind(), connection);
    if (replaced != null) {
      replaced.channel().close();
    }
    channel
        .closeFuture()
        .addListener(_ -> {
          if (link.inbound.remove(hello.kind(), connection)) {
            listener.onDisconnected(peerId);
          }
        });
    // A machine that lost power closed nothing, so a channel to its previous process looks open.
    for (Connection outbound : List.copyOf(link.outbound.values())) {
      if (outbound.hello().processId() != hello.processId()) {
        outbound.channel().close();
      }
    }
    connectPeer(peerId, link);
  }

  private Connection openConnection(Channel channel, Hello hello) {
    SlicingWriter writer = new SlicingWriter();
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(idleTimeoutMillis, idleTimeoutMillis / 4, 0, MILLISECONDS),
            new FrameDecoder(),
            writer,
            new MessageReader(hello.senderId()));
    return new Connection(channel, hello, writer);
  }

  private static final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    FrameDecoder() {
      super(MessageCodec.MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    @Override
    protected long getUnadjustedFrameLength(
        ByteBuf input, int offset, int length, ByteOrder order) {
      long messageBytes = super.getUnadjustedFrameLength(input, offset, length, order);
      if (messageBytes <= MessageCodec.MAX_MESSAGE_BYTES) {
        FrameBuffers.expandForFrame(input, length + messageBytes);
      }
      return messageBytes;
    }
  }

  private final class MessageReader extends SimpleChannelInboundHandler<ByteBuf> {
    private final int peerId;

    MessageReader(int peerId) {
      this.peerId = peerId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
      // A reply that follows the last disconnection would make a dead peer seem alive.
      if (!message.isReadable() || getLink(peerId).inbound.isEmpty()) {
        return;
      }
      PeerMessage decoded =
          AppendCompressor.isCompressed(message)
              ? AppendCompressor.decodeFrame(message)
              : MessageCodec.decode(message.nioBuffer());
      if (decoded.senderId() != peerId) {
        throw new MalformedDataException("a message names node " + decoded.senderId());
      }
      listener.onMessage(decoded);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent idle) {
        if (idle.state() == IdleState.READER_IDLE) {
          context.close();
        } else {
          context.writeAndFlush(context.alloc().buffer(Integer.BYTES).writeInt(0));
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, @Nullable Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOGGER.warn("closing a channel from node {}: {}", peerId, String.valueOf(cause));
      }
      context.close();
    }
  }
}
