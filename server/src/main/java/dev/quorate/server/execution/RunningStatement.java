package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.StatementStoppedException;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.ReplyKind;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.WouldBlockException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one statement to its final reply. It starts on the event loop, where it is run again after
 * each wait, and moves to a worker if it is long or must read the disk. Only on a worker does it
 * send intermediate replies; the worker then stays at most one chunk ahead of the session's
 * requests.
 */
// Each callback completes a reply, and throws nothing.
@SuppressWarnings("FutureReturnValueIgnored")
final class RunningStatement implements Supplier<Reply>, MemoryConsumer {
  // It has no stack trace and no mutable state.
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final StatementStoppedException STOPPED = new StatementStoppedException();

  private static final long STALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private enum Phase {
    /** The first attempt is on the event loop, where no queue can delay it. */
    FIRST_ATTEMPT,
    /** The statement waits for another attempt, or for a worker. */
    QUEUED,
    /** An attempt is running after a wait, or on a worker. */
    LATER_ATTEMPT,
    ENDED
  }

  /** What a stop request does to a statement that has sent an intermediate reply. */
  private enum OutputState {
    /** It ends the attempt, which succeeds if it is a query's. */
    STREAMING,
    /** Nothing: the attempt that sent the last intermediate reply has returned. */
    FINISHED,
    /** It has replaced another interrupt, and fails the statement as that would have. */
    CANCELED
  }

  /** A request that follows an intermediate reply, with the future for its own reply. */
  private record FollowUp(Request request, CompletableFuture<Reply> reply) {}

  final OpenPortals portals;
  private final Transaction transaction;
  private final Executor eventLoop;
  private final WorkerPool workers;
  private final Function<RunningStatement, Reply> attempt;
  private final boolean commitFollows;
  private final CompletableFuture<Reply> firstReply = new CompletableFuture<>();

  /** The reply that the session waits for, or null until it has sent {@link #followUp}. */
  private @Nullable CompletableFuture<Reply> awaitedReply = firstReply;

  private volatile @Nullable CompletableFuture<FollowUp> followUp;
  private volatile @Nullable RuntimeException interruptReason;
  private volatile StartQueue.@Nullable Slot startSlot;
  private volatile @Nullable Thread worker;
  private long sliceStartNanos;
  private boolean hasTakenFollowUp;

  /** False if the statement is on a worker only for work that all statements share. */
  private boolean isLong;

  private volatile boolean isShed;
  private volatile Phase phase = Phase.FIRST_ATTEMPT;

  /** Guarded by the monitor. */
  private OutputState outputState = OutputState.STREAMING;

  private volatile boolean isRefusable = true;
  private volatile boolean mayOnlyRead;

  /** What the worker waits on until the session's next request, and since when. */
  private record ClientWait(CompletableFuture<?> wakeUp, long startNanos) {}

  private volatile @Nullable ClientWait clientWait;

  // These hold for one attempt.
  private ReplyKind replyKind = ReplyKind.DIRECT;
  private @Nullable RuntimeException streamingError;
  private byte[] failureOutput = Reply.NO_OUTPUT;

  /** Null unless it is an SQL statement. */
  private @Nullable StatementSource source;

  /** With {@code commitFollows}, the commit stands in for the reply barrier of a success. */
  RunningStatement(
      Transaction transaction,
      OpenPortals portals,
      Executor eventLoop,
      WorkerPool workers,
      boolean commitFollows,
      Function<RunningStatement, Reply> attempt) {
    this.transaction = transaction;
    this.portals = portals;
    this.eventLoop = eventLoop;
    this.workers = workers;
    this.commitFollows = commitFollows;
    this.attempt = attempt;
  }

  CompletableFuture<Reply> start(boolean isKnownToBeLong) {
    if (isKnownToBeLong) {
      moveToWorker(true);
    } else {
      runInline();
    }
    return firstReply;
  }

  /** Replaces {@link #start} after a first attempt that ran inline and threw {@code failure}. */
  CompletableFuture<Reply> continueAfter(RuntimeException failure) {
    handleFailure(failure, true);
    return firstReply;
  }

  /** Returns whether the statement has left its first attempt, and has not ended. */
  boolean hasBlocked() {
    Phase current = phase;
    return current == Phase.QUEUED || current == Phase.LATER_ATTEMPT;
  }

  /** Returns whether the statement waits for another attempt, or for a worker. */
  boolean isQueued() {
    return phase == Phase.QUEUED;
  }

  /** Returns whether a {@link LockWaitDeadline} applies. */
  boolean isRefusable() {
    return isRefusable;
  }

  /** Returns whether it is a query in a transaction without effects. A routine can still write. */
  boolean mayOnlyRead() {
    return mayOnlyRead;
  }

  void setMayOnlyRead(boolean mayOnlyRead) {
    this.mayOnlyRead = mayOnlyRead;
  }

  boolean hasSentIntermediate() {
    return followUp != null;
  }

  boolean isLong() {
    return isLong;
  }

  void setSource(StatementSource source) {
    this.source = source;
  }

  void forbidRefusal() {
    isRefusable = false;
  }

  /** Answers the last intermediate reply. */
  CompletableFuture<Reply> resume(Request request) {
    if (request == Request.Step.STOP) {
      stopOutput();
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Objects.requireNonNull(followUp, "followUp").complete(new FollowUp(request, reply));
    return reply;
  }

  private synchronized void stopOutput() {
    if (interruptReason != null && !STOPPED.equals(interruptReason)) {
      outputState = OutputState.CANCELED;
    }
    if (outputState != OutputState.FINISHED) {
      interrupt(STOPPED);
    }
  }

  private synchronized void startOutput() {
    if (outputState == OutputState.FINISHED) {
      outputState = OutputState.STREAMING;
    }
  }

  /** A stop alone must not fail what follows the output, such as a wait to log the writes. */
  private synchronized void endOutput() {
    if (outputState != OutputState.CANCELED) {
      outputState = OutputState.FINISHED;
      transaction.clearInterrupt(STOPPED);
    }
  }

  void interrupt(RuntimeException reason) {
    interruptReason = reason;
    transaction.interrupt(reason);
    LockSupport.unpark(worker);
    StartQueue.Slot slot = startSlot;
    if (slot != null) {
      slot.startOutOfOrder();
    }
  }

  /** Unlike an interrupt, it also ends a wait for the client, who gets the error later. */
  @Override
  public void shed(TransactionException reason) {
    eventLoop.execute(() -> {
      if (phase != Phase.ENDED) {
        interrupt(reason);
        isShed = true;
        ClientWait wait = clientWait;
        if (wait != null) {
          wait.wakeUp().complete(null);
        }
      }
    });
  }

  @Override
  public long getIdleNanos() {
    ClientWait wait = clientWait;
    return wait == null ? 0 : System.nanoTime() - wait.startNanos();
  }

  @Override
  public Reply get() {
    failureOutput = Reply.NO_OUTPUT;
    // The transaction ignores an interrupt that came before the statement's first attempt.
    RuntimeException reason = interruptReason;
    if (reason != null) {
      throw reason;
    }
    replyKind = commitFollows ? ReplyKind.WITHHELD : ReplyKind.DIRECT;
    streamingError = null;
    Reply reply = attempt.apply(this);
    if (followUp != null) {
      endOutput();
    }
    return reply;
  }

  /** Declares that a successful reply of the running attempt is that of a durable snapshot. */
  void markRepeated() {
    replyKind = commitFollows ? ReplyKind.WITHHELD : ReplyKind.REPEATED;
  }

  /** Makes the running attempt fail with {@code error} instead of sending intermediate replies. */
  void forbidStreaming(RuntimeException error) {
    streamingError = error;
  }

  /**
   * Returns whether the running attempt repeats one whose reply the client has, and so cannot
   * stream.
   */
  boolean isAnswered() {
    return streamingError != null;
  }

  /**
   * Sends {@code output} and waits to be continued. If too many statements are paused, it stops the
   * statement instead.
   */
  void pause(Supplier<byte[]> output) {
    if (!workers.pausePermits.tryAcquire()) {
      throw STOPPED;
    }
    try {
      sendIntermediate(Reply.Status.PARTIAL, output.get(), Reply.PAUSED_TAG);
      awaitFollowUp();
    } finally {
      workers.pausePermits.release();
    }
  }

  /**
   * Waits until the session has had an intermediate reply, after which it never sends the statement
   * again.
   */
  void announceStart() {
    if (followUp == null) {
      sendIntermediate(Reply.Status.PARTIAL, Reply.NO_OUTPUT);
    }
    if (!hasTakenFollowUp) {
      awaitFollowUp();
    }
  }

  /** Sends {@code output}, and waits until the session knows what {@code tag} says. */
  void announce(byte[] output, String tag) {
    sendIntermediate(Reply.Status.PARTIAL, output, tag);
    awaitFollowUp();
  }

  /** Sets the notices that precede the error, if the running attempt fails. */
  void setFailureOutput(byte[] notices) {
    failureOutput = notices;
  }

  /** Sends {@code output} once the session has asked for it, and returns without waiting more. */
  void sendIntermediate(Reply.Status status, byte[] output) {
    sendIntermediate(status, output, "");
  }

  private void sendIntermediate(Reply.Status status, byte[] output, String tag) {
    if (streamingError != null) {
      throw streamingError;
    }
    CompletableFuture<?> barrier = transaction.getReplyBarrier();
    if (barrier != null) {
      barrier.join();
    }
    if (awaitedReply == null) {
      takeFollowUpUnlessShed();
    }
    transaction.countWork(0);
    CompletableFuture<Reply> reply = Objects.requireNonNull(awaitedReply);
    awaitedReply = null;
    startOutput();
    followUp = new CompletableFuture<>();
    eventLoop.execute(() -> reply.complete(new Reply(status, output, tag, 0, null, null)));
  }

  /** Sends {@code output}, which ends with CopyInResponse, and returns the client's data. */
  InputStream openCopyInput(byte[] output) {
    sendIntermediate(Reply.Status.AWAITING_COPY_DATA, output);
    return new CopyInput(
        this::receiveCopyData, () -> Objects.requireNonNull(followUp, "followUp").isDone());
  }

  /** Returns the next part of the data, or null at its end. */
  private byte @Nullable [] receiveCopyData() {
    if (awaitFollowUp() instanceof Request.CopyData copyData) {
      sendIntermediate(Reply.Status.AWAITING_COPY_DATA, Reply.NO_OUTPUT);
      return copyData.data();
    }
    return null;
  }

  /** Waits for the answer to the last intermediate reply, and throws any interrupt. */
  Request awaitFollowUp() {
    Request request = takeFollowUpUnlessShed();
    transaction.countWork(0);
    return request;
  }

  private Request takeFollowUpUnlessShed() {
    CompletableFuture<?> wakeUp = Objects.requireNonNull(followUp, "followUp").copy();
    clientWait = new ClientWait(wakeUp, System.nanoTime());
    if (!isShed) {
      wakeUp.join();
    }
    clientWait = null;
    if (isShed) {
      throw Objects.requireNonNull(interruptReason);
    }
    return takeFollowUp();
  }

  private Request takeFollowUp() {
    FollowUp next = Objects.requireNonNull(followUp, "followUp").join();
    awaitedReply = next.reply();
    hasTakenFollowUp = true;
    return next.request();
  }

  private void runInline() {
    if (phase == Phase.QUEUED) {
      phase = Phase.LATER_ATTEMPT;
    }
    transaction.setBlocking(false);
    runNonBlocking(true);
  }

  private void runNonBlocking(boolean isOnEventLoop) {
    Reply reply;
    try (var _ = StatementMemory.open(this)) {
      reply = transaction.runStatement(this);
    } catch (RuntimeException | Error failure) {
      handleFailure(failure, isOnEventLoop);
      return;
    }
    sendFinal(reply, isOnEventLoop);
  }

  private void handleFailure(Throwable failure, boolean isOnEventLoop) {
    if (!(failure instanceof WouldBlockException wait)) {
      sendFinal(toReply(failure), isOnEventLoop);
      return;
    }
    CompletableFuture<?> readiness = wait.getReadiness();
    if (readiness != null) {
      phase = Phase.QUEUED;
      if (wait.prefersBlocking() && tryWaitOnWorker()) {
        return;
      }
      readiness.whenComplete((_, _) -> eventLoop.execute(this::runInline));
    } else if (isOnEventLoop && wait.isDiskRead()) {
      runWithDiskReads();
    } else {
      moveToWorker(wait.isLongStatement());
    }
  }

  /** Returns false if no worker is free for a short statement that continues after a lock wait. */
  private boolean tryWaitOnWorker() {
    if (!workers.lockWaitPermits.tryAcquire()) {
      return false;
    }
    try {
      workers.execute(() -> {
        try {
          runBlocking(null);
        } finally {
          workers.lockWaitPermits.release();
        }
      });
      return true;
    } catch (SqlException _) {
      workers.lockWaitPermits.release();
      return false;
    }
  }

  /** The statement still counts as short: it keeps its plan, and holds no worker in a lock wait. */
  private void runWithDiskReads() {
    phase = Phase.LATER_ATTEMPT;
    transaction.allowDiskReads();
    try {
      workers.execute(() -> runNonBlocking(false));
    } catch (SqlException _) {
      // The limit on long statements must not fail a short one.
      runNonBlocking(true);
    }
  }

  private void moveToWorker(boolean isLong) {
    this.isLong = isLong;
    phase = Phase.QUEUED;
    long queryId = isLong && source != null ? source.computeQueryId() : 0;
    StartQueue.Slot slot =
        workers.getStartQueue().submit(queryId, this::startOnWorker, this::interrupt);
    startSlot = slot;
    // Related DDL waits for a holder of the schema lock, as do the writers of its tables.
    if (!isLong || interruptReason != null || transaction.holdsSchemaLock()) {
      slot.startOutOfOrder();
    }
  }

  private void startOnWorker(StartQueue.Slot slot) {
    try {
      workers.execute(() -> runBlocking(slot));
    } catch (SqlException refusal) {
      eventLoop.execute(() -> {
        slot.close();
        // One more attempt, which fails at once, lets the transaction end the statement.
        interrupt(refusal);
        runInline();
      });
    }
  }

  private void runBlocking(StartQueue.@Nullable Slot slot) {
    phase = Phase.LATER_ATTEMPT;
    transaction.setBlocking(true);
    worker = Thread.currentThread();
    sliceStartNanos = System.nanoTime();
    transaction.setThrottle(() -> pauseIfOverloaded(slot));

    // The scope includes the wait for the client to read the last chunk, unless there is none.
    try (StatementMemory memory = StatementMemory.openForLongStatement(this)) {
      Reply reply;
      try (slot) {
        reply = transaction.runStatement(this);
      } catch (RuntimeException | Error failure) {
        reply = toReply(failure);
        memory.close();
      }
      worker = null;
      sendFinal(reply, false);
    }
  }

  private void pauseIfOverloaded(StartQueue.@Nullable Slot slot) {
    if ((!isLong || transaction.hasEffects()) && StatementMemory.isSmallStatement()) {
      // It is part of a short transaction, or such may be waiting for its locks.
      waitWhileStallIsImminent();
      sliceStartNanos = System.nanoTime();
      return;
    }

    if (slot != null) {
      slot.close();
    }
    long sliceNanos = System.nanoTime() - sliceStartNanos;
    // All that have waited for the collector resume together, so each takes another turn.
    do {
      long pauseNanos = workers.getThrottle().chargeTime(sliceNanos, System.nanoTime());
      if (pauseNanos > 0 && interruptReason == null) {
        LockSupport.parkNanos(pauseNanos);
      }
    } while (StatementMemory.checkHeap() && interruptReason == null);
    sliceStartNanos = System.nanoTime();
  }

  /** Eight small statements together can allocate half of the heap within one collection. */
  private void waitWhileStallIsImminent() {
    while (isLong && interruptReason == null && workers.isStallImminent.getAsBoolean()) {
      LockSupport.parkNanos(STALL_POLL_NANOS);
    }
  }

  private void sendFinal(Reply reply, boolean isOnEventLoop) {
    phase = Phase.ENDED;
    if (awaitedReply == null) {
      takeFollowUp();
    }
    CompletableFuture<Reply> awaited = Objects.requireNonNull(awaitedReply);
    CompletableFuture<?> barrier =
        transaction.getReplyBarrier(reply.error() == null ? replyKind : ReplyKind.DIRECT);
    if (barrier != null) {
      barrier.whenComplete((_, failure) ->
          eventLoop.execute(
              () -> awaited.complete(failure == null ? reply : Errors.toReply(failure))));
    } else if (isOnEventLoop) {
      awaited.complete(reply);
    } else {
      eventLoop.execute(() -> awaited.complete(reply));
    }
  }

  private Reply toReply(Throwable failure) {
    Reply reply =
        Errors.toReply(
            failure instanceof StatementStoppedException
                ? new SqlException(SqlState.QUERY_CANCELED, "the statement was stopped")
                : failure);
    if (reply.status() == Reply.Status.FAILED && failureOutput.length > 0) {
      return new Reply(reply.status(), failureOutput, "", 0, null, reply.error());
    }
    // Only a side transaction can be in doubt here. The statement's own has ended with the term.
    return reply.status() == Reply.Status.IN_DOUBT ? Reply.createLost() : reply;
  }
}
