package dev.quorate.server.forward;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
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

  private record Stream(StateSynchronizer state, Backend backend) {}

  private final Router router;
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();
  private long requestedTerm;
  private @Nullable Route route;

  ForwardingServer(Channel channel, int peerId, Router router) {
    super(channel, peerId, SILENCE_TIMEOUT_MILLIS);
    this.router = router;
  }

  /**
   * Starts to serve once this node coordinates the requested term. When that term ends, the channel
   * stays open for the replies in flight; its peer closes it on learning of the successor.
   */
  void handleView(CoordinatorView view) {
    if (route == null && view.term() == requestedTerm && view.localCoordinator() != null) {
      route = router.createLocalRoute(view.localCoordinator());
      sendEmptyFrame(FrameType.READY, 0);
    }
  }

  @Override
  void handleFrame(FrameType type, int streamId, ByteBuf body) {
    Stream stream = streams.get(streamId);
    switch (type) {
      case REQUEST -> handleRequest(streamId, body);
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
      case INTERRUPT -> {
        if (stream != null) {
          stream.backend().interrupt(MessageCodec.readError(body));
        }
      }
      case CLOSE_SESSION -> {
        if (stream != null) {
          streams.remove(streamId);
          stream.backend().close();
        }
      }
      default -> throw new CorruptedFrameException("unexpected frame type " + type);
    }
  }

  @Override
  void handleClose() {
    router.removeServer(this);
    List<Stream> orphans = List.copyOf(streams.values());
    streams.clear();
    orphans.forEach(stream -> stream.backend().close());
  }

  private void handleRequest(int streamId, ByteBuf body) {
    int flags = body.readByte();
    if ((flags & ForwardingClient.OPENS_SESSION) != 0) {
      StateSynchronizer state = StateSynchronizer.readIdentity(body);
      streams.put(
          streamId,
          new Stream(state, Objects.requireNonNull(route, "route").openBackend(state.getState())));
    }
    Stream stream = Objects.requireNonNull(streams.get(streamId), "stream");
    boolean beginsTransaction = (flags & ForwardingClient.BEGINS_TRANSACTION) != 0;
    stream.state().readModes(body, beginsTransaction);
    stream.state().readChanges(body);
    Request request = MessageCodec.readRequest(body);
    if (beginsTransaction) {
      stream.backend().beginTransaction();
    }
    var _ =
        stream.backend().submit(request).thenAccept(reply -> sendReply(streamId, stream, reply));
  }

  private void sendReply(int streamId, Stream stream, Reply reply) {
    ByteBuf frames =
        beginFrame(FrameType.REPLY, streamId).writeBoolean(stream.backend().holdsSessionLocks());
    if (reply.isIntermediate()) {
      StateSynchronizer.writeNoChanges(frames);
    } else {
      stream.state().writeChanges(frames);
    }
    MessageCodec.writeReply(frames, reply);
    endFrame(frames);
  }
}
