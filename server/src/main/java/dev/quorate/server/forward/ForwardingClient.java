package dev.quorate.server.forward;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The session node's end of a forwarding channel. */
final class ForwardingClient extends FrameChannel implements Route {
  /** A request's flag: the session is new to the channel, and its identity follows. */
  static final int OPENS_SESSION = 1;

  /** A request's flag: it is the first of a transaction. */
  static final int BEGINS_TRANSACTION = 2;

  /** Elections replace a silent coordinator sooner. This covers the loss of one channel. */
  private static final long SILENCE_TIMEOUT_MILLIS = 2_500;

  private final Consumer<ForwardingClient> onReady;
  private final Consumer<ForwardingClient> onClose;
  private final IntObjectMap<RemoteBackend> backends = new IntObjectHashMap<>();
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
  void sendHello(long term) {
    endFrame(beginFrame(FrameType.HELLO, 0).writeInt(FORMAT_VERSION).writeLong(term));
  }

  @Override
  public Backend openBackend(SessionState state) {
    do {
      nextStreamId++;
    } while (backends.containsKey(nextStreamId));
    RemoteBackend backend = new RemoteBackend(nextStreamId, state);
    backends.put(nextStreamId, backend);
    return backend;
  }

  @Override
  void handleFrame(FrameType type, int streamId, ByteBuf body) {
    switch (type) {
      case REPLY -> {
        RemoteBackend backend = backends.get(streamId);
        if (backend != null) {
          backend.holdsSessionLocks = body.readBoolean();
          backend.state.readChanges(body);
          backend.completeRequest(MessageCodec.readReply(body));
        }
      }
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
  }

  private final class RemoteBackend implements Backend {
    private final int streamId;
    private final StateSynchronizer state;
    private int nextRequestFlags = OPENS_SESSION;
    private @Nullable CompletableFuture<Reply> pendingReply;
    private boolean canPendingRequestCommit;
    private boolean holdsSessionLocks;

    RemoteBackend(int streamId, SessionState state) {
      this.streamId = streamId;
      this.state = new StateSynchronizer(state);
    }

    @Override
    public void beginTransaction() {
      nextRequestFlags |= BEGINS_TRANSACTION;
    }

    @Override
    public CompletableFuture<Reply> submit(Request request) {
      boolean isSettle = request instanceof Request.Settle;
      if (isClosed) {
        return CompletableFuture.completedFuture(
            isSettle ? Reply.createInDoubt() : Reply.createLost());
      }
      ByteBuf frames = beginFrame(FrameType.REQUEST, streamId).writeByte(nextRequestFlags);
      if ((nextRequestFlags & OPENS_SESSION) != 0) {
        state.writeIdentity(frames);
      }
      state.writeModes(frames, (nextRequestFlags & BEGINS_TRANSACTION) != 0);
      state.writeChanges(frames);
      MessageCodec.writeRequest(frames, request);
      endFrame(frames);
      nextRequestFlags = 0;
      canPendingRequestCommit = isSettle || request == Request.Step.COMMIT;
      pendingReply = new CompletableFuture<>();
      return pendingReply;
    }

    @Override
    public void interrupt(SqlException reason) {
      if (!isClosed) {
        ByteBuf frames = beginFrame(FrameType.INTERRUPT, streamId);
        MessageCodec.writeError(frames, reason);
        endFrame(frames);
      }
    }

    @Override
    public boolean holdsSessionLocks() {
      return holdsSessionLocks;
    }

    @Override
    public void close() {
      if (backends.remove(streamId) != null) {
        sendEmptyFrame(FrameType.CLOSE_SESSION, streamId);
      }
      abandonRequest();
    }

    void abandonRequest() {
      if (pendingReply != null) {
        completeRequest(canPendingRequestCommit ? Reply.createInDoubt() : Reply.createLost());
      }
    }

    void completeRequest(Reply reply) {
      CompletableFuture<Reply> awaited = pendingReply;
      if (awaited == null) {
        throw new CorruptedFrameException("stream " + streamId + " has no request to answer");
      }
      pendingReply = null;
      awaited.complete(reply);
    }
  }
}
