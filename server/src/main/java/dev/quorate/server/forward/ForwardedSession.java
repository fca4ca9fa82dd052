package dev.quorate.server.forward;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.forward.FrameChannel.FrameType;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.TransactionException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the coordinator keeps of a session on another node; the counterpart of a remote backend. */
final class ForwardedSession {
  /** Bounds the replies that the session's node buffers ahead of its client. */
  private static final int MAX_PREFETCH_OUTPUT_BYTES = 4 << 10;

  /** Requests up to this size in all are short work, which takes nothing from the budget. */
  private static final int MAX_UNRESERVED_BYTES = 16 << 10;

  private record PrefetchedRequest(Request request, int sizeBytes) {}

  private final FrameChannel channel;
  private final Routes routes;
  private final int streamId;
  private final StateSynchronizer state;
  private final LocalBackend backend;
  private final ChannelTransactionIds channelIds;
  private final Queue<PrefetchedRequest> prefetchedRequests = new ArrayDeque<>(1);

  /** Counts the running and the prefetched requests. The session's node limits their size. */
  private final MemoryReservation requestMemory =
      MemoryBudget.PROCESS.createReservation(MemoryUse.STATEMENTS, null);

  private final MemoryReservation settingsMemory =
      MemoryBudget.PROCESS.createReservation(MemoryUse.SESSIONS, null);

  private @Nullable SessionSettings countedSettings;
  private long runningBytes;
  private long prefetchedBytes;
  private boolean isRunning;
  private boolean isPrefetchAllowed;
  private boolean isClosed;

  /** Whether the transaction began with a request that could have had a commit prediction. */
  private boolean isAutocommit;

  /** Whether the session's node could reconstruct every reply since the last REQUEST frame. */
  private boolean areRepliesPredictable;

  /** The ID that the session's node gave or predicted for the last transaction, or 0. */
  private long requestedId;

  /** An interrupt since the last REQUEST frame. It also fails what was prefetched behind that. */
  private @Nullable SqlException interruptReason;

  /**
   * The clock of the session's node less this node's monotonic clock, at the last REQUEST frame.
   */
  private long clockOffsetMicros;

  ForwardedSession(
      FrameChannel channel,
      Routes routes,
      int streamId,
      StateSynchronizer state,
      LocalBackend backend,
      ChannelTransactionIds channelIds) {
    this.routes = routes;
    this.channel = channel;
    this.streamId = streamId;
    this.state = state;
    this.backend = backend;
    this.channelIds = channelIds;
  }

  /**
   * Returns whether the requests prefetched behind {@code reply} run; both ends drop them if not.
   */
  static boolean allowsPrefetch(Reply reply) {
    return reply.status() == Reply.Status.COMPLETE
        && reply.output().length <= MAX_PREFETCH_OUTPUT_BYTES;
  }

  void handleRequest(int flags, ByteBuf body) {
    runningBytes = body.readableBytes();
    recordMemory();
    boolean beginsTransaction = (flags & RemoteBackend.BEGINS_TRANSACTION) != 0;
    long waitedNanos = (flags & RemoteBackend.HAS_WAITED) != 0 ? body.readLong() : 0;
    state.readModes(body, beginsTransaction);
    state.applyChanges(state.readChanges(body));
    Request request = ForwardingCodec.readRequest(body, state);
    CommitPrediction prediction =
        (flags & RemoteBackend.PREDICTS_COMMIT) != 0 ? CommitPrediction.read(body) : null;
    if (beginsTransaction) {
      requestedId = prediction == null ? 0 : prediction.transactionId();
      if (request instanceof Request.Replay replay) {
        requestedId = replay.transactionId();
        channelIds.markUsed(requestedId);
      }
      backend.beginTransaction(waitedNanos);
      isAutocommit = request.hasFlag(Request.Execute.COMMIT_FOLLOWS);
    }
    areRepliesPredictable = true;
    interruptReason = null;
    clockOffsetMicros = state.getState().getStatementTimestamp() - readMonotonicMicros();
    try {
      // A statement can fail. A commit or a replay must run, and its settings are already here.
      reserveSettings(request instanceof Request.Execute);
    } catch (TransactionException refusal) {
      // Only the end of the session frees them.
      finishRequest(
          Reply.createFailure(
              Reply.Status.FAILED,
              new SqlException(
                  SqlState.ADMIN_SHUTDOWN,
                  "terminating connection because the coordinator cannot keep its settings: "
                      + refusal.getMessage())),
          null);
      return;
    }
    run(request, prediction);
  }

  /** Returns the IDs whose outcome the session's node may not have learned. */
  Stream<Long> streamTransactionIds() {
    return Stream.concat(Stream.of(requestedId), backend.listTransactionIds().stream())
        .filter(id -> id != 0)
        .distinct();
  }

  void handlePrefetch(ByteBuf body) {
    int sizeBytes = body.readableBytes();
    PrefetchedRequest request =
        new PrefetchedRequest(ForwardingCodec.readRequest(body, state), sizeBytes);
    if (isRunning) {
      prefetchedRequests.add(request);
      prefetchedBytes += sizeBytes;
      recordMemory();
    } else if (isPrefetchAllowed) {
      runPrefetched(request);
    }
  }

  void interrupt(SqlException reason) {
    interruptReason = reason;
    backend.interrupt(reason);
  }

  void recordLockRevocation() {
    backend.recordLockRevocation();
  }

  void close() {
    isClosed = true;
    backend.close();
    settingsMemory.close();
    recordMemory();
  }

  private void recordMemory() {
    long sizeBytes = runningBytes + prefetchedBytes;
    requestMemory.forceResize(isClosed || sizeBytes <= MAX_UNRESERVED_BYTES ? 0 : sizeBytes);
  }

  @SuppressWarnings("ReferenceEquality")
  private void reserveSettings(boolean mayRefuse) {
    SessionSettings settings = state.getSharedSettings();
    if (settings != countedSettings && !isClosed) {
      long sizeBytes =
          settings.estimateAddedBytes(null)
              / SessionSettings.MIN_RESERVED_BYTES
              * SessionSettings.MIN_RESERVED_BYTES;
      if (mayRefuse) {
        settingsMemory.resize(sizeBytes);
      } else {
        settingsMemory.forceResize(sizeBytes);
      }
      countedSettings = settings;
    }
  }

  private void runPrefetched(PrefetchedRequest prefetched) {
    runningBytes = prefetched.sizeBytes();
    recordMemory();
    if (interruptReason != null) {
      finishRequest(Reply.createFailure(Reply.Status.FAILED, interruptReason), null);
      return;
    }
    state.getState().setStatementTimestamp(readMonotonicMicros() + clockOffsetMicros);
    run(prefetched.request(), null);
  }

  private long readMonotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(routes.readNanos());
  }

  private void run(Request request, @Nullable CommitPrediction prediction) {
    isRunning = true;
    if (routes.supportsExclusionCheck()) {
      backend.prepareForLostReply(request);
    }
    backend.setAnnouncesCommit(routes.supportsCommitAnnouncements());
    awaitReply(
        backend.submit(request),
        reply -> {
          areRepliesPredictable =
              areRepliesPredictable
                  && CommitPrediction.isPredictable(request, reply)
                  && !state.hasChanges();
          boolean isCommitRequested =
              prediction == null
                  ? request.hasFlag(Request.Execute.COMMIT_IF_PREDICTED)
                  : prediction.matches(reply);
          if (isCommitRequested
              && areRepliesPredictable
              && interruptReason == null
              && !backend.mayAnnounceCommit()) {
            awaitReply(
                backend.submit(Request.Step.COMMIT),
                commitReply -> finishRequest(reply, commitReply));
          } else {
            finishRequest(reply, null);
          }
        });
  }

  /** A defect in {@code handler} would leave the session waiting, so it closes the channel. */
  private void awaitReply(CompletableFuture<Reply> pendingReply, Consumer<Reply> handler) {
    var _ =
        pendingReply
            .thenAccept(reply -> {
              if (!isClosed) {
                handler.accept(reply);
              }
            })
            .exceptionally(defect -> {
              if (!isClosed) {
                channel.fail(defect);
              }
              return null;
            });
  }

  private void finishRequest(Reply reply, @Nullable Reply commitReply) {
    sendReply(reply, commitReply);
    reserveSettings(false);
    isRunning = false;
    runningBytes = 0;
    isPrefetchAllowed = allowsPrefetch(reply);
    if (!isPrefetchAllowed) {
      prefetchedRequests.clear();
      prefetchedBytes = 0;
    } else if (!prefetchedRequests.isEmpty()) {
      prefetchedBytes -= prefetchedRequests.element().sizeBytes();
      runPrefetched(prefetchedRequests.remove());
    }
    recordMemory();
  }

  private void sendReply(Reply reply, @Nullable Reply commitReply) {
    ByteBuf frames = channel.beginFrame(FrameType.REPLY, streamId);
    frames.writeBoolean(backend.holdsSessionLocks());
    frames.writeLong(isAutocommit ? backend.reserveNextTransactionId() : 0);
    // No worker runs between the announcement of a commit and the next request.
    if (reply.isIntermediate()
        && !(reply.tag().equals(Reply.COMMITTING_TAG) && routes.supportsCommitAnnouncements())) {
      StateSynchronizer.writeNoChanges(frames);
    } else {
      state.writeChanges(frames);
    }
    ForwardingCodec.writeReply(frames, reply);
    frames.writeBoolean(commitReply != null);
    if (commitReply != null) {
      ForwardingCodec.writeReply(frames, commitReply);
    }
    channel.endFrame(frames);
  }
}
