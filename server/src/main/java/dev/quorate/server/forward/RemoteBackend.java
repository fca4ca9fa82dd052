package dev.quorate.server.forward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.forward.FrameChannel.FrameType;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's backend on another node. {@link ForwardedSession} is its counterpart there. */
final class RemoteBackend implements Backend {
  /** A request's flag: the session is new to the channel, and its identity follows. */
  static final int OPENS_SESSION = 1;

  /** A request's flag: it is the first of a transaction. */
  static final int BEGINS_TRANSACTION = 2;

  /** A request's flag: a {@link CommitPrediction} follows. */
  static final int PREDICTS_COMMIT = 4;

  private final ForwardingClient channel;
  private final int streamId;
  private final StateSynchronizer state;

  /** The replies that the coordinator still owes, in order. */
  private final Deque<CompletableFuture<Reply>> owedReplies = new ArrayDeque<>(1);

  /** The replies, owed or not, to the prefetched requests that the session has not submitted. */
  private final Deque<CompletableFuture<Reply>> prefetchedReplies = new ArrayDeque<>(1);

  private int nextRequestFlags = OPENS_SESSION;
  private @Nullable Request lastSentRequest;
  private @Nullable CommitPrediction prediction;

  /** The answer to the next commit request, if the coordinator may have committed already. */
  private @Nullable Reply commitReply;

  /** An ID that the coordinator has reserved for the next transaction, or 0. */
  private long reservedId;

  private boolean canPrefetch;
  private boolean holdsSessionLocks;

  RemoteBackend(ForwardingClient channel, int streamId, SessionState state) {
    this.channel = channel;
    this.streamId = streamId;
    this.state = new StateSynchronizer(state);
  }

  @Override
  public void beginTransaction() {
    nextRequestFlags |= BEGINS_TRANSACTION;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    canPrefetch = false;
    Reply earlyReply = commitReply;
    if (earlyReply != null || !prefetchedReplies.isEmpty()) {
      if (earlyReply != null ? request != Step.COMMIT : !(request instanceof Request.Execute)) {
        throw new IllegalStateException("the coordinator has run ahead of request " + request);
      }
      commitReply = null;
      return earlyReply != null ? completedFuture(earlyReply) : prefetchedReplies.remove();
    }
    if (channel.isClosed()) {
      return completedFuture(
          request instanceof Request.Settle ? Reply.createInDoubt() : Reply.createLost());
    }
    sendRequest(request);
    canPrefetch = true;
    return expectReply();
  }

  @Override
  public void prefetch(Supplier<List<Request.Execute>> followingRequests) {
    if (!canPrefetch) {
      return;
    }
    for (Request.Execute request : followingRequests.get()) {
      ByteBuf frames = channel.beginFrame(FrameType.PREFETCH, streamId);
      MessageCodec.writeRequest(frames, request);
      channel.endFrame(frames);
      prefetchedReplies.add(expectReply());
    }
  }

  @Override
  public boolean hasPrefetched() {
    return !prefetchedReplies.isEmpty();
  }

  @Override
  public void interrupt(SqlException reason) {
    if (!channel.isClosed()) {
      ByteBuf frames = channel.beginFrame(FrameType.INTERRUPT, streamId);
      MessageCodec.writeError(frames, reason);
      channel.endFrame(frames);
    }
  }

  @Override
  public boolean holdsSessionLocks() {
    return holdsSessionLocks;
  }

  @Override
  public void close() {
    channel.closeStream(streamId);
    abandonRequest();
  }

  void handleReply(ByteBuf body) {
    boolean reportsSessionLocks = body.readBoolean();
    reservedId = body.readLong();
    state.readChanges(body);
    Reply reply = MessageCodec.readReply(body);
    // The coordinator cannot inspect the locks while a worker runs the statement.
    if (!reply.isIntermediate()) {
      holdsSessionLocks = reportsSessionLocks;
    }
    commitReply = body.readBoolean() ? MessageCodec.readReply(body) : null;
    deliverReply(reply);
  }

  /** Answers the outstanding request, if any, whose real reply will never come. */
  void abandonRequest() {
    if (owedReplies.isEmpty()) {
      return;
    }
    if (prediction != null) {
      // If the transaction turns out to have committed, the statement's reply was the predicted
      // one.
      commitReply = Reply.createInDoubt();
      deliverReply(prediction.createReply());
    } else if (lastSentRequest == Step.COMMIT || lastSentRequest instanceof Request.Settle) {
      deliverReply(Reply.createInDoubt());
    } else {
      deliverReply(Reply.createLost());
    }
  }

  private void sendRequest(Request request) {
    boolean isFirst = (nextRequestFlags & BEGINS_TRANSACTION) != 0;
    prediction = isFirst && reservedId != 0 ? CommitPrediction.predict(request, reservedId) : null;
    ByteBuf frames = channel.beginFrame(FrameType.REQUEST, streamId);
    frames.writeByte(nextRequestFlags | (prediction == null ? 0 : PREDICTS_COMMIT));
    if ((nextRequestFlags & OPENS_SESSION) != 0) {
      state.writeIdentity(frames);
    }
    state.writeModes(frames, isFirst);
    state.writeChanges(frames);
    MessageCodec.writeRequest(frames, request);
    if (prediction != null) {
      prediction.write(frames);
    }
    channel.endFrame(frames);
    nextRequestFlags = 0;
    lastSentRequest = request;
  }

  private CompletableFuture<Reply> expectReply() {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    owedReplies.add(reply);
    return reply;
  }

  private void deliverReply(Reply reply) {
    CompletableFuture<Reply> awaited = owedReplies.remove();
    lastSentRequest = null;
    if (!ForwardedSession.allowsPrefetch(reply)) {
      while (owedReplies.poll() != null) {
        prefetchedReplies.removeLast();
      }
    }
    awaited.complete(reply);
  }
}
