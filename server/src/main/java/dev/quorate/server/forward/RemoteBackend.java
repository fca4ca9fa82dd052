package dev.quorate.server.forward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.forward.FrameChannel.FrameType;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** A request's flag: the transaction's wait so far follows. */
  static final int HAS_WAITED = 8;

  private static final long MIN_REPORTED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A pipeline that the coordinator may commit, which it does only after {@code replies}. */
  private record PredictedPipeline(
      List<Reply> replies, Supplier<CompletableFuture<Reply>> settlement) {}

  /** A request that has been sent. */
  private static final class Exchange {
    final Request request;
    final CompletableFuture<Reply> reply = new CompletableFuture<>();

    /** Null until the reply has arrived. */
    StateSynchronizer.@Nullable Changes changes;

    Exchange(Request request) {
      this.request = request;
    }
  }

  private final ForwardingClient channel;
  private final int streamId;
  private final StateSynchronizer state;

  /** The replies that have not arrived, in order. */
  private final Deque<Exchange> pendingReplies = new ArrayDeque<>(1);

  /** The replies, pending or not, to the prefetched requests that the session has not submitted. */
  private final Deque<Exchange> prefetchedReplies = new ArrayDeque<>(1);

  private int nextRequestFlags = OPENS_SESSION;
  private long waitedNanos;
  private long lastSendNanos;
  private @Nullable Request lastSentRequest;
  private @Nullable CommitPrediction prediction;
  private @Nullable PredictedPipeline predictedPipeline;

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
  public void beginTransaction(long waitedNanos) {
    this.waitedNanos = waitedNanos;
    nextRequestFlags |=
        BEGINS_TRANSACTION | (waitedNanos >= MIN_REPORTED_WAIT_NANOS ? HAS_WAITED : 0);
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    canPrefetch = false;
    if (hasPrefetched()) {
      return takeEarlyReply(request);
    }
    if (channel.isLost()) {
      return completedFuture(
          request instanceof Request.Settle ? Reply.createInDoubt() : Reply.createLost());
    }
    sendRequest(request);
    canPrefetch = true;
    return consumeReply(expectReply(request));
  }

  private CompletableFuture<Reply> takeEarlyReply(Request request) {
    Exchange next = prefetchedReplies.peek();
    if (next != null && isSameExecution(next.request, request)) {
      return consumeReply(prefetchedReplies.remove());
    }
    Reply earlyCommit = commitReply;
    if (next == null && earlyCommit != null && request == Step.COMMIT) {
      commitReply = null;
      return completedFuture(earlyCommit);
    }
    return completedFuture(Reply.createDesynchronized("the coordinator has run another request"));
  }

  private static boolean isSameExecution(Request announced, Request submitted) {
    return announced instanceof Request.Execute first
        && submitted instanceof Request.Execute second
        && first.source().text().equals(second.source().text())
        && first.rowLimit() == second.rowLimit()
        && Arrays.deepEquals(first.parameters().values(), second.parameters().values());
  }

  /**
   * The session's state changes only now, or earlier statements would see a later one's changes.
   */
  private CompletableFuture<Reply> consumeReply(Exchange exchange) {
    return exchange.reply.thenApply(reply -> {
      if (exchange.changes != null) {
        state.applyChanges(exchange.changes);
      }
      return reply;
    });
  }

  @Override
  public void prefetch(
      Supplier<Pipeline> lookahead,
      long transactionId,
      Supplier<CompletableFuture<Reply>> settlement) {
    if (!canPrefetch) {
      return;
    }
    Pipeline pipeline = lookahead.get();
    List<Reply> replies = predictReplies(pipeline, transactionId);
    predictedPipeline = replies == null ? null : new PredictedPipeline(replies, settlement);
    int remainingCount = pipeline.requests().size();
    for (Request.Execute request : pipeline.requests()) {
      boolean mayCommit = --remainingCount == 0 && replies != null;
      ByteBuf frames = channel.beginFrame(FrameType.PREFETCH, streamId);
      ForwardingCodec.writeRequest(
          frames,
          mayCommit ? request.withFlag(Request.Execute.COMMIT_IF_PREDICTED) : request,
          state);
      channel.endFrame(frames);
      prefetchedReplies.add(expectReply(request));
    }
  }

  @Override
  public boolean hasPrefetched() {
    return !prefetchedReplies.isEmpty() || commitReply != null;
  }

  @Override
  public void interrupt(SqlException reason) {
    if (!channel.isLost()) {
      ByteBuf frames = channel.beginFrame(FrameType.INTERRUPT, streamId);
      ForwardingCodec.writeError(frames, reason);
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
    channel.flushSpacing.recordLatency(channel.readNanos() - lastSendNanos);
    boolean reportsSessionLocks = body.readBoolean();
    reservedId = body.readLong();
    Exchange exchange = pendingReplies.element();
    StateSynchronizer.Changes changes = state.readChanges(body);
    // An allocation begins no transaction on the coordinator, whose flag may be an earlier one's.
    exchange.changes =
        exchange.request instanceof Request.AllocateSequenceValues
            ? new StateSynchronizer.Changes(changes.settings(), changes.sequences(), null, false)
            : changes;
    Reply reply = ForwardingCodec.readReply(body);
    // A coordinator of an earlier release reports none while a worker runs the statement.
    holdsSessionLocks = reportsSessionLocks || (holdsSessionLocks && reply.isIntermediate());
    commitReply = body.readBoolean() ? ForwardingCodec.readReply(body) : null;
    deliverReply(reply);
  }

  /** Answers the outstanding request, if any, whose real reply will never come. */
  void abandonRequest() {
    if (pendingReplies.isEmpty()) {
      return;
    }
    if (pendingReplies.stream().anyMatch(lost -> mayHaveIrreversibleEffect(lost.request))) {
      state.getState().markIrreversibleEffect();
    }
    if (predictedPipeline != null) {
      settlePipeline(predictedPipeline);
    } else if (prediction != null) {
      // If the transaction turns out to have committed, the statement's reply was the predicted
      // one.
      commitReply = Reply.createInDoubt();
      deliverReply(prediction.createReply());
    } else if (lastSentRequest != null && lastSentRequest.mayCommit()) {
      deliverReply(Reply.createInDoubt());
    } else {
      deliverReply(Reply.createLost());
    }
  }

  private static boolean mayHaveIrreversibleEffect(Request request) {
    SqlStatement statement =
        request instanceof Request.Replay replay && replay.last() != null
            ? replay.last().request().findStatement()
            : request.findStatement();
    return statement != null && statement.getSyntacticEffects().contains(Effect.PREVENTS_RETRY);
  }

  /**
   * Predicts the replies to the request just sent and to {@code pipeline}, if it can commit early.
   */
  private @Nullable List<Reply> predictReplies(Pipeline pipeline, long transactionId) {
    if (!pipeline.endsWithCommit()
        || pipeline.requests().isEmpty()
        || transactionId == 0
        || lastSentRequest == null) {
      return null;
    }
    List<Request> requests = new ArrayList<>(pipeline.requests());
    requests.addFirst(lastSentRequest);
    List<Reply> replies = new ArrayList<>();
    for (Request request : requests) {
      CommitPrediction predicted = CommitPrediction.predict(request, transactionId);
      if (predicted == null) {
        return null;
      }
      replies.add(predicted.createReply());
    }
    return replies;
  }

  /** The outcome comes first, since the predicted replies are true only if it is a commit. */
  private void settlePipeline(PredictedPipeline pipeline) {
    List<CompletableFuture<Reply>> lostReplies =
        pendingReplies.stream().map(lost -> lost.reply).toList();
    pendingReplies.clear();
    var _ =
        pipeline
            .settlement()
            .get()
            .thenAccept(outcome -> {
              if (outcome.error() != null) {
                for (int count = 1; count < lostReplies.size(); count++) {
                  prefetchedReplies.removeLast();
                }
                lostReplies.getFirst().complete(outcome);
                return;
              }
              commitReply = outcome;
              int index = pipeline.replies().size() - lostReplies.size();
              for (CompletableFuture<Reply> lost : lostReplies) {
                lost.complete(pipeline.replies().get(index++));
              }
            });
  }

  private void sendRequest(Request request) {
    predictedPipeline = null;
    boolean isFirst = (nextRequestFlags & BEGINS_TRANSACTION) != 0;
    prediction =
        isFirst && reservedId != 0 && request.hasFlag(Request.Execute.COMMIT_FOLLOWS)
            ? CommitPrediction.predict(request, reservedId)
            : null;
    // Any other request may be that of a lock's holder, whose delay its waiters would share.
    boolean mayWait =
        !holdsSessionLocks && (isFirst || request instanceof Request.AllocateSequenceValues);
    ByteBuf frames =
        channel.beginFrame(
            FrameType.REQUEST, streamId, mayWait ? channel.flushSpacing.getIntervalNanos() : 0);
    lastSendNanos = channel.readNanos();
    frames.writeByte(nextRequestFlags | (prediction == null ? 0 : PREDICTS_COMMIT));
    if ((nextRequestFlags & OPENS_SESSION) != 0) {
      state.writeIdentity(frames);
    }
    if ((nextRequestFlags & HAS_WAITED) != 0) {
      frames.writeLong(waitedNanos);
    }
    state.writeModes(frames, isFirst);
    state.writeChanges(frames);
    ForwardingCodec.writeRequest(frames, request, state);
    if (prediction != null) {
      prediction.write(frames);
    }
    channel.endFrame(frames);
    nextRequestFlags = 0;
    lastSentRequest = request;
  }

  private Exchange expectReply(Request request) {
    Exchange exchange = new Exchange(request);
    pendingReplies.add(exchange);
    return exchange;
  }

  private void deliverReply(Reply reply) {
    CompletableFuture<Reply> awaited = pendingReplies.remove().reply;
    lastSentRequest = null;
    if (!ForwardedSession.allowsPrefetch(reply)) {
      while (pendingReplies.poll() != null) {
        prefetchedReplies.removeLast();
      }
    }
    awaited.complete(reply);
  }
}
