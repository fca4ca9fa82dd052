package dev.quorate.server.forward;

import dev.quorate.server.execution.Backend;
import dev.quorate.sql.runtime.SessionState;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The session node's end of a forwarding channel. */
final class ForwardingClient extends FrameChannel implements Route {
  /** Elections replace a silent coordinator sooner. This covers the loss of one channel. */
  private static final long SILENCE_TIMEOUT_MILLIS = 2_500;

  private final Consumer<ForwardingClient> onReady;
  private final Consumer<ForwardingClient> onClose;
  private final IntObjectMap<RemoteBackend> backends = new IntObjectHashMap<>();
  private final TransactionIdPool transactionIds =
      new TransactionIdPool(
          count -> endFrame(beginFrame(FrameType.RESERVE_IDS, 0).writeInt(count)));
  final FlushSpacing flushSpacing = new FlushSpacing();

  private long term;
  private int nextStreamId;
  private boolean isClosed;

  ForwardingClient(
      Channel channel,
      int coordinatorId,
      Consumer<ForwardingClient> onReady,
      Consumer<ForwardingClient> onClose) {
    super(channel, coordinatorId, SILENCE_TIMEOUT_MILLIS);
    this.onReady = onReady;
    this.onClose = onClose;
  }

  /** Asks the peer to report when it coordinates {@code term}. */
  void sendHello(long requestedTerm) {
    term = requestedTerm;
    endFrame(beginFrame(FrameType.HELLO, 0).writeInt(FORMAT_VERSION).writeLong(term));
  }

  @Override
  public Backend openBackend(SessionState state) {
    do {
      nextStreamId++;
    } while (backends.containsKey(nextStreamId));
    RemoteBackend backend = new RemoteBackend(this, nextStreamId, state);
    backends.put(nextStreamId, backend);
    return backend;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long takeTransactionId() {
    return transactionIds.take();
  }

  @Override
  public CompletableFuture<?> awaitTransactionIds() {
    return transactionIds.awaitIds();
  }

  @Override
  public boolean isLost() {
    return isClosed;
  }

  @Override
  public boolean isClosedByPeer() {
    return isClosed && !isAbandoned();
  }

  @Override
  void handleFrame(FrameType type, int streamId, ByteBuf body) {
    switch (type) {
      case REPLY -> {
        RemoteBackend backend = backends.get(streamId);
        if (backend != null) {
          backend.handleReply(body);
        }
      }
      case RESERVED_IDS -> transactionIds.add(body.readLong(), body.readInt());
      case READY -> onReady.accept(this);
      default -> throw new CorruptedFrameException("unexpected frame type " + type);
    }
  }

  @Override
  void handleClose() {
    isClosed = true;
    onClose.accept(this);
    List<RemoteBackend> orphans = List.copyOf(backends.values());
    backends.clear();
    orphans.forEach(RemoteBackend::abandonRequest);
    transactionIds.wakeWaiters();
  }

  void closeStream(int streamId) {
    if (backends.remove(streamId) != null) {
      sendEmptyFrame(FrameType.CLOSE_SESSION, streamId);
    }
  }
}
