package dev.quorate.server.replica;

import dev.quorate.replication.Replica;
import dev.quorate.transaction.ReadIndex;
import dev.quorate.transaction.TransactionException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Shares confirmation rounds among reads. A read joins the round that has not started yet, and a
 * {@link GroupPacer} decides when that round starts.
 */
final class ReadBatcher implements ReadIndex {
  private record Round(long number, long startNanos, CompletableFuture<Long> result) {}

  private final ProtocolThread protocolThread;
  private final AtomicReference<@Nullable CompletableFuture<Long>> nextResult =
      new AtomicReference<>();
  private final Deque<Round> startedRounds = new ArrayDeque<>();
  private final GroupPacer pacer;

  /** The reads of the next round, counted only as far as the pacer needs. */
  private final AtomicInteger readCount = new AtomicInteger();

  private volatile @Nullable TransactionException closeReason;

  ReadBatcher(ProtocolThread protocolThread) {
    this.protocolThread = protocolThread;
    pacer = protocolThread.createPacer(() -> nextResult.get() != null);
  }

  @Override
  public CompletableFuture<Long> requestReadLsn() {
    if (readCount.get() < GroupPacer.FULL_SPACING_MEMBER_COUNT) {
      readCount.incrementAndGet();
    }
    CompletableFuture<Long> result = nextResult.get();
    if (result == null) {
      CompletableFuture<Long> created = new CompletableFuture<>();
      result = nextResult.compareAndExchange(null, created);
      result = result == null ? created : result;
    }
    TransactionException reason = closeReason;
    if (reason != null) {
      result.completeExceptionally(reason);
    } else if (!pacer.isHolding()) {
      protocolThread.requestCycle();
    }
    return result;
  }

  // The remaining methods run on the protocol thread.

  void startRoundIfDue(Replica replica, long nowNanos) {
    if (!pacer.isHolding() && nextResult.get() != null) {
      pacer.onGroupStarted(readCount.getAndSet(0));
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
        pacer.onAllGroupsCompleted();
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
