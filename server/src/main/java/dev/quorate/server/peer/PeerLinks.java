package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replication protocol's channels: to each peer, one of kind CONTROL and one of kind LOG. A
 * node sends only on channels that it opened. Messages are framed by a 4-byte length. All methods,
 * and all calls to the listener, run on one event loop.
 */
// A failed write closes the channel, which is then reopened.
@SuppressWarnings("FutureReturnValueIgnored")
public final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final List<ChannelKind> KINDS = List.of(ChannelKind.CONTROL, ChannelKind.LOG);
  private static final int MAX_MESSAGE_BYTES = 160 << 20;
  private static final int RECONNECT_MILLIS = 100;
  private static final WriteBufferWaterMark CONTROL_BUFFER_BYTES =
      new WriteBufferWaterMark(512 << 10, 1 << 20);
  private static final WriteBufferWaterMark LOG_BUFFER_BYTES =
      new WriteBufferWaterMark(32 << 20, 64 << 20);

  /** Receives messages and connection events. */
  public interface Listener {
    /** The buffer is valid only during the call. An exception closes the channel. */
    void onMessage(int peerId, ByteBuffer message);

    /** Both channels to the peer are open. Earlier messages to it may have been lost. */
    void onConnected(int peerId);

    /** The peer closed its control channel, which usually means that its process has ended. */
    void onDisconnected(int peerId);
  }

  /** An open channel and the hello that the peer sent on it. */
  private record Connection(Channel channel, Hello hello) {}

  private static final class Link {
    final Map<ChannelKind, Connection> outbound = new EnumMap<>(ChannelKind.class);
    final Map<ChannelKind, Connection> inbound = new EnumMap<>(ChannelKind.class);
    final List<ChannelKind> connecting = new ArrayList<>();
  }

  private final PeerEndpoint endpoint;
  private final EventLoop eventLoop;
  private final Listener listener;
  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Channel> unflushedChannels = new ArrayList<>();
  private Set<Integer> memberIds = Set.of();

  public PeerLinks(PeerEndpoint endpoint, EventLoop eventLoop, Listener listener) {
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

  /**
   * Queues a frame until {@link #flushFrames}, and takes ownership of it. It is dropped if the
   * channel is closed or its buffer is full.
   */
  public void sendFrame(int peerId, ChannelKind kind, ByteBuf frame) {
    Link link = links.get(peerId);
    Connection connection = link == null ? null : link.outbound.get(kind);
    if (connection == null || !connection.channel().isWritable()) {
      frame.release();
      return;
    }
    Channel channel = connection.channel();
    channel.write(frame);
    if (!unflushedChannels.contains(channel)) {
      unflushedChannels.add(channel);
    }
  }

  public void flushFrames() {
    for (int index = 0; index < unflushedChannels.size(); index++) {
      unflushedChannels.get(index).flush();
    }
    unflushedChannels.clear();
  }

  /**
   * Repeats the handshake on every channel, after this node has joined a cluster. A peer that was
   * empty during the previous handshake may have joined a different one.
   */
  public void closeChannels() {
    List.copyOf(links.values()).forEach(PeerLinks::closeLink);
  }

  private static void closeLink(Link link) {
    List<Connection> connections = new ArrayList<>(link.outbound.values());
    connections.addAll(link.inbound.values());
    connections.forEach(connection -> connection.channel().close());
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
    Connection connection = new Connection(channel, hello);
    channel
        .config()
        .setWriteBufferWaterMark(
            hello.kind() == ChannelKind.LOG ? LOG_BUFFER_BYTES : CONTROL_BUFFER_BYTES);
    channel.pipeline().addLast(new MessageReader(hello.senderId()));
    link.outbound.put(hello.kind(), connection);
    channel.closeFuture().addListener(_ -> link.outbound.remove(hello.kind(), connection));
    if (link.outbound.size() == KINDS.size()) {
      listener.onConnected(hello.senderId());
    }
  }

  private void acceptChannel(Hello hello, Channel channel) {
    int peerId = hello.senderId();
    Link link = getLink(peerId);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65536, 1 << 20));
    channel.config().setMaxMessagesPerRead(4);
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new MessageReader(peerId));
    Connection connection = new Connection(channel, hello);
    Connection replaced = link.inbound.put(hello.kind(), connection);
    if (replaced != null) {
      replaced.channel().close();
    }
    channel
        .closeFuture()
        .addListener(_ -> {
          if (link.inbound.remove(hello.kind(), connection)
              && hello.kind() == ChannelKind.CONTROL) {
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

  private final class MessageReader extends SimpleChannelInboundHandler<ByteBuf> {
    private final int peerId;

    MessageReader(int peerId) {
      this.peerId = peerId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
      listener.onMessage(peerId, message.nioBuffer());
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
