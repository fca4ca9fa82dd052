package dev.quorate.server.forward;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.loops.SharedLoopGroup;
import dev.quorate.transaction.engine.Coordinator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of a forwarding channel. */
final class ForwardingServer extends FrameChannel {
  /**
   * After this silence, the peer's open transactions are aborted so that their locks stall no one.
   */
  private static final long SILENCE_TIMEOUT_MILLIS = 700;

  private final Router router;
  private final EventLoop eventLoop;
  private final IntObjectMap<ForwardedSession> sessions = new IntObjectHashMap<>();
  private long requestedTerm;
  private @Nullable Coordinator coordinator;
  private @Nullable ChannelTransactionIds transactionIds;

  ForwardingServer(Channel channel, int peerId, Router router) {
    super(channel, peerId, SILENCE_TIMEOUT_MILLIS);
    this.router = router;
    eventLoop = channel.eventLoop();
  }

  /**
   * Starts to serve once this node coordinates the requested term. When that term ends, the channel
   * stays open for the replies in flight; its peer closes it on learning of the successor.
   */
  void handleView(CoordinatorView view) {
    if (coordinator == null && view.term() == requestedTerm && view.localCoordinator() != null) {
      coordinator = view.localCoordinator();
      transactionIds = new ChannelTransactionIds(coordinator, router);
      sendEmptyFrame(FrameType.READY, 0);
    }
  }

  @Override
  void handleFrame(FrameType type, int streamId, ByteBuf body) {
    ForwardedSession session = sessions.get(streamId);
    switch (type) {
      case REQUEST -> handleRequest(streamId, body);
      case PREFETCH -> Objects.requireNonNull(session, "session").handlePrefetch(body);
      case HELLO -> {
        int version = body.readInt();
        if (version != FORMAT_VERSION) {
          throw new CorruptedFrameException(
              "the peer's forwarding format is version "
                  + version
                  + ", expected "
                  + FORMAT_VERSION);
        }
        requestedTerm = body.readLong();
        handleView(router.getView());
      }
      case RESERVE_IDS -> {
        int count = body.readInt();
        long firstId = getTransactionIds().reserveIds(count);
        endFrame(beginFrame(FrameType.RESERVED_IDS, 0).writeLong(firstId).writeInt(count));
      }
      case INTERRUPT -> {
        if (session != null) {
          session.interrupt(ForwardingCodec.readError(body));
        }
      }
      case CLOSE_SESSION -> {
        if (session != null) {
          sessions.remove(streamId);
          SharedLoopGroup.addForwardedSessions(eventLoop, -1);
          session.close();
        }
      }
      default -> throw new CorruptedFrameException("unexpected frame type " + type);
    }
  }

  @Override
  void handleClose() {
    router.removeServer(this);
    if (router.supportsExclusionCheck()) {
      sessions.values().forEach(ForwardedSession::recordLockRevocation);
    }
    List<ForwardedSession> orphans = List.copyOf(sessions.values());
    sessions.clear();
    SharedLoopGroup.addForwardedSessions(eventLoop, -orphans.size());
    orphans.forEach(ForwardedSession::close);
    if (transactionIds != null) {
      transactionIds.settleAll(
          orphans.stream().flatMap(ForwardedSession::streamTransactionIds).toList());
    }
  }

  private ChannelTransactionIds getTransactionIds() {
    return Objects.requireNonNull(transactionIds, "transactionIds");
  }

  private void handleRequest(int streamId, ByteBuf body) {
    int flags = body.readByte();
    if ((flags & RemoteBackend.OPENS_SESSION) != 0) {
      StateSynchronizer state = StateSynchronizer.readIdentity(body);
      LocalBackend backend =
          router.openLocalBackend(
              state.getState(), Objects.requireNonNull(coordinator, "coordinator"));
      sessions.put(
          streamId,
          new ForwardedSession(this, router, streamId, state, backend, getTransactionIds()));
      SharedLoopGroup.addForwardedSessions(eventLoop, 1);
    }
    Objects.requireNonNull(sessions.get(streamId), "session").handleRequest(flags, body);
  }
}
