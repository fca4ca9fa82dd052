package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.ReloadingValue;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and accepts peer channels, and runs their handshake: TLS if there is a cluster secret, the
 * opener's {@link Hello}, and the acceptor's. The opener sends the first bytes after that.
 */
// A failed write or close shows as the closing of the channel, which its user handles.
@SuppressWarnings("FutureReturnValueIgnored")
public final class PeerEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerEndpoint.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 900;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 2_000;
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

  private record Acceptor(
      EventLoopGroup eventLoops,
      BiConsumer<Hello, Channel> initializer,
      AtomicInteger channelCount) {
    /** The group's own turn also counts clients, whose logins would spread these unevenly. */
    EventLoop chooseLoop() {
      List<EventExecutor> loops = new ArrayList<>();
      eventLoops.forEach(loops::add);
      return (EventLoop) loops.get(Math.floorMod(channelCount.getAndIncrement(), loops.size()));
    }
  }

  private final NodeConfig config;
  private final PeerDirectory directory;
  private final LongSupplier clusterIdSupplier;
  private final ClusterAdmission admission;
  private final @Nullable ReloadingValue<PeerTls> tls;
  private final long processId = new SecureRandom().nextLong();
  private final PeerResolver resolver = new PeerResolver(InetAddress::getAllByName);
  private final PeerVersions versions = new PeerVersions();
  private final Map<ChannelKind, Acceptor> acceptors = new ConcurrentHashMap<>();
  private final Map<Integer, Throwable> connectionFailures = new ConcurrentHashMap<>();
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  /** Creates an endpoint; {@code clusterIdSupplier} returns 0 while this node has no cluster. */
  public PeerEndpoint(NodeConfig config, PeerDirectory directory, LongSupplier clusterIdSupplier) {
    this.config = config;
    this.directory = directory;
    this.clusterIdSupplier = clusterIdSupplier;
    Set<Integer> peerIds = new HashSet<>(config.cluster().keySet());
    peerIds.remove(config.nodeId());
    admission = new ClusterAdmission(peerIds, System::nanoTime);
    tls = config.secrets().deriveFromClusterSecrets("the cluster secret", PeerTls::deriveFrom);
  }

  /** Stops following the file of the cluster secret. Open channels are not affected. */
  public void stopReloading() {
    if (tls != null) {
      tls.close();
    }
  }

  public PeerDirectory getDirectory() {
    return directory;
  }

  public PeerVersions getVersions() {
    return versions;
  }

  /** Returns why the latest attempt to open a channel to {@code peerId} failed, if it did. */
  public @Nullable String findConnectionFailure(int peerId) {
    Throwable failure = connectionFailures.get(peerId);
    return failure == null ? null : describeFailure(getRootCause(failure));
  }

  /** Moves accepted channels of {@code kind} to {@code eventLoops}, and initializes them there. */
  public void setAcceptor(
      ChannelKind kind, EventLoopGroup eventLoops, BiConsumer<Hello, Channel> initializer) {
    acceptors.put(kind, new Acceptor(eventLoops, initializer, new AtomicInteger()));
  }

  /** Listens until {@code handshakeLoops} shut down. Unauthenticated channels stay on them. */
  public void startListening(EventLoopGroup handshakeLoops) throws IOException {
    InetSocketAddress address = new InetSocketAddress(config.listenAddress(), config.getPeerPort());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(handshakeLoops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    RetransmissionTimeout.lowerMinimum(channel);
                    acceptChannel(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + bound.cause().getMessage());
    }
  }

  private void acceptChannel(Channel channel) {
    CompletableFuture<Hello> received = new CompletableFuture<>();
    startHandshake(channel, tls == null ? null : tls.get().serverContext(), received);
    received
        .thenAccept(hello -> answerHello(channel, hello))
        .exceptionally(cause -> failHandshake(channel, cause));
  }

  private void answerHello(Channel channel, Hello hello) {
    Hello reply = createHello(hello.kind(), hello.senderId());
    // An opener with a capped version compares its own with the reply.
    String mismatch = findMismatch(hello, !hello.isSupportedVersionCapped());
    Acceptor acceptor = acceptors.get(hello.kind());
    if (mismatch != null) {
      // The reply lets the opener report the mismatch too.
      channel.writeAndFlush(reply.encode());
      failHandshake(channel, new ProtocolException(mismatch));
    } else if (acceptor == null || acceptor.eventLoops().isShuttingDown()) {
      channel.close();
    } else {
      directory.recordHello(hello);
      Runnable initialize =
          () -> {
            acceptor.initializer().accept(hello, channel);
            channel.writeAndFlush(reply.encode());
            versions.addAcceptedChannel(channel, hello);
          };
      channel
          .deregister()
          .addListener(
              _ -> acceptor.chooseLoop().register(channel).addListener(_ -> initialize.run()));
    }
  }

  /**
   * Opens a channel on {@code eventLoop}. After the handshake, {@code initializer} runs there with
   * the peer's hello, and then the result completes.
   */
  public CompletableFuture<Channel> openChannel(
      int peerId, ChannelKind kind, EventLoop eventLoop, BiConsumer<Hello, Channel> initializer) {
    CompletableFuture<Channel> result = new CompletableFuture<>();
    InetSocketAddress listedAddress = directory.findPeerAddress(peerId);
    var _ =
        result.whenComplete((_, failure) -> {
          connectionFailures.compute(peerId, (_, _) -> failure);
          // Only a control channel is always retried, and accepted in every state of the peer.
          if (failure != null && listedAddress != null && kind == ChannelKind.CONTROL) {
            directory.recordFailure(peerId, listedAddress);
            admission.recordFailure(peerId);
          }
        });
    // Name resolution can block.
    Thread.startVirtualThread(() -> {
      try {
        InetSocketAddress address = resolveAddress(peerId, listedAddress, kind);
        eventLoop.execute(() ->
            connectSocket(address, eventLoop)
                .addListener((ChannelFuture connected) -> {
                  if (connected.isSuccess()) {
                    sendHello(connected.channel(), createHello(kind, peerId), initializer, result);
                  } else {
                    result.completeExceptionally(connected.cause());
                  }
                }));
      } catch (IOException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  private InetSocketAddress resolveAddress(
      int peerId, @Nullable InetSocketAddress address, ChannelKind kind)
      throws UnknownHostException {
    if (address == null) {
      throw new UnknownHostException("no address is known for node " + peerId);
    }
    try {
      return new InetSocketAddress(
          resolver.resolveHost(address.getHostString(), kind), address.getPort());
    } catch (UnknownHostException _) {
      logWarning("cannot resolve " + address.getHostString() + ", the host of node " + peerId);
      throw new UnknownHostException(address.getHostString());
    }
  }

  private static ChannelFuture connectSocket(InetSocketAddress address, EventLoop eventLoop) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                RetransmissionTimeout.lowerMinimum(channel);
              }
            })
        .connect(address);
  }

  private void sendHello(
      Channel channel,
      Hello hello,
      BiConsumer<Hello, Channel> initializer,
      CompletableFuture<Channel> result) {
    CompletableFuture<Hello> received = new CompletableFuture<>();
    startHandshake(channel, tls == null ? null : tls.get().clientContext(), received);
    channel.writeAndFlush(hello.encode());
    received
        .thenAccept(reply -> {
          String mismatch =
              reply.senderId() == hello.receiverId()
                  ? findMismatch(reply, true)
                  : "expected node " + hello.receiverId() + ", found node " + reply.senderId();
          if (mismatch != null) {
            throw new IllegalStateException(mismatch);
          }
          initializer.accept(reply, channel);
          versions.addChannel(channel, reply);
          result.complete(channel);
        })
        .exceptionally(cause -> {
          result.completeExceptionally(cause);
          return failHandshake(channel, cause);
        });
  }

  private static void startHandshake(
      Channel channel, @Nullable SslContext tlsContext, CompletableFuture<Hello> received) {
    if (tlsContext != null) {
      SslHandler handler = tlsContext.newHandler(channel.alloc());
      // Its timer would stay on the event loop that an accepted channel leaves.
      handler.setHandshakeTimeoutMillis(0);
      // A close otherwise waits 3 s for a silent peer to drain the socket, and so do the sessions
      // that the close would move to the next coordinator. A timeout of 0 would mean no limit.
      handler.setCloseNotifyFlushTimeoutMillis(1);
      channel.pipeline().addLast(handler);
    }
    channel.pipeline().addLast(new HelloReader(received));
    channel.closeFuture().addListener(_ -> failLater(channel, received, 0));
    failLater(channel, received, HANDSHAKE_TIMEOUT_MILLIS);
  }

  private static void failLater(Channel channel, CompletableFuture<Hello> hello, long delayMillis) {
    if (!hello.isDone() && !channel.eventLoop().isShuttingDown()) {
      channel
          .eventLoop()
          .schedule(
              () -> hello.completeExceptionally(new ClosedChannelException()),
              delayMillis,
              MILLISECONDS);
    }
  }

  private Hello createHello(ChannelKind kind, int receiverId) {
    return new Hello(
        kind,
        config.nodeId(),
        receiverId,
        clusterIdSupplier.getAsLong(),
        processId,
        Objects.requireNonNull(config.cluster().get(config.nodeId())),
        config.httpPort(),
        versions.getRequiredVersion(),
        ClusterVersion.NEWEST.getNumber());
  }

  private @Nullable String findMismatch(Hello hello, boolean comparesVersions) {
    if (hello.receiverId() != config.nodeId() || hello.senderId() == config.nodeId()) {
      return "node %d expects node %d here, but this is node %d"
          .formatted(hello.senderId(), hello.receiverId(), config.nodeId());
    }
    String mismatch = comparesVersions ? versions.findMismatch(hello) : null;
    if (clusterIdSupplier.getAsLong() == 0) {
      return mismatch != null
          ? mismatch
          : admission.findRefusal(hello.senderId(), hello.clusterId());
    }
    return isForeignCluster(hello)
        ? "node %d belongs to cluster %016x, and this node to cluster %016x"
            .formatted(hello.senderId(), hello.clusterId(), clusterIdSupplier.getAsLong())
        : mismatch;
  }

  /**
   * Returns whether a channel must repeat its handshake, now that this node has joined a cluster.
   * Unless both took part in its bootstrap, a peer that had none may have joined another.
   */
  boolean mayBeForeignCluster(Hello hello) {
    return isForeignCluster(hello)
        || (hello.clusterId() == 0 && admission.getAdmittedClusterId() != 0 && !config.bootstrap());
  }

  private boolean isForeignCluster(Hello hello) {
    long clusterId = clusterIdSupplier.getAsLong();
    return clusterId != 0 && hello.clusterId() != 0 && clusterId != hello.clusterId();
  }

  private @Nullable Void failHandshake(Channel channel, Throwable failure) {
    Throwable cause = getRootCause(failure);
    if (!(cause instanceof ClosedChannelException || cause instanceof NativeIoException)
        && !ClusterAdmission.PENDING_REASON.equals(cause.getMessage())) {
      logWarning(
          "peer handshake with " + channel.remoteAddress() + " failed: " + describeFailure(cause));
    }
    channel.close();
    return null;
  }

  private static Throwable getRootCause(Throwable failure) {
    return failure.getCause() == null ? failure : getRootCause(failure.getCause());
  }

  private static String describeFailure(Throwable cause) {
    return switch (cause) {
      case ClosedChannelException _ -> "no answer to the handshake";
      case UnknownHostException _ -> "unknown host: " + cause.getMessage();
      case SSLException _, GeneralSecurityException _ ->
          cause.getMessage() + " (is QUORATE_CLUSTER_SECRET the same on both nodes?)";
      default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }

  /** Logs at most one warning per interval, since a misconfigured peer reconnects all the time. */
  private void logWarning(String message) {
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    if (now - next >= 0 && nextWarningNanos.compareAndSet(next, now + WARNING_INTERVAL_NANOS)) {
      LOGGER.warn(message);
    }
  }
}
