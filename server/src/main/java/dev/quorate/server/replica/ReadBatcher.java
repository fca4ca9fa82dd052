package dev.quorate.server.replica;

import dev.quorate.replication.Replica;
import dev.quorate.transaction.ReadIndex;
import dev.quorate.transaction.TransactionException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Shares confirmation rounds among reads. A read joins the round that has not started yet, and that
 * round starts when the previous one ends or has run for {@link #PIPELINE_NANOS}. So an idle node
 * adds no delay, and a busy one runs one round per round trip, however many reads there are.
 */
final class ReadBatcher implements ReadIndex {
  private static final long PIPELINE_NANOS = Duration.ofMillis(1).toNanos();

  private record Round(long number, long startNanos, CompletableFuture<Long> result) {}

  private final ProtocolThread protocolThread;
  private final AtomicReference<@Nullable CompletableFuture<Long>> nextResult =
      new AtomicReference<>();
  private final Deque<Round> startedRounds = new ArrayDeque<>();
  private volatile long holdUntilNanos = System.nanoTime();
  private volatile @Nullable TransactionException closeReason;

  ReadBatcher(ProtocolThread protocolThread) {
    this.protocolThread = protocolThread;
  }

  @Override
  public CompletableFuture<Long> requestReadLsn() {
    CompletableFuture<Long> result = nextResult.get();
    if (result == null) {
      CompletableFuture<Long> created = new CompletableFuture<>();
      result = nextResult.compareAndExchange(null, created);
      result = result == null ? created : result;
    }
    TransactionException reason = closeReason;
    if (reason != null) {
      result.completeExceptionally(reason);
    } else if (System.nanoTime() - holdUntilNanos >= 0) {
      protocolThread.requestCycle();
    }
    return result;
  }

  // The remaining methods run on the protocol thread.

  void startRoundIfDue(Replica replica, long nowNanos) {
    if (nowNanos - holdUntilNanos >= 0 && nextResult.get() != null) {
      holdUntilNanos = nowNanos + PIPELINE_NANOS;
      CompletableFuture<Long> result = nextResult.getAndSet(null);
      if (result != null) {
        startedRounds.addLast(new Round(replica.requestRead(), nowNanos, result));
      }
    }
  }

  void confirmRounds(long lastRound, long readLsn) {
    while (!startedRounds.isEmpty() && startedRounds.getFirst().number() <= lastRound) {
      Round round = startedRounds.removeFirst();
      round.result().complete(readLsn);
      if (startedRounds.isEmpty()) {
        holdUntilNanos = round.startNanos();
        if (nextResult.get() != null) {
          protocolThread.requestCycle();
        }
      }
    }
  }

  void failRoundsStartedBefore(long nanos, TransactionException reason) {
    while (!startedRounds.isEmpty() && startedRounds.getFirst().startNanos() - nanos < 0) {
      startedRounds.removeFirst().result().completeExceptionally(reason);
    }
  }

  /** Fails every waiting and future read. */
  void close(TransactionException reason) {
    closeReason = reason;
    startedRounds.forEach(round -> round.result().completeExceptionally(reason));
    startedRounds.clear();
    CompletableFuture<Long> result = nextResult.get();
    if (result != null) {
      result.completeExceptionally(reason);
    }
  }
}
