package dev.quorate.server.replica;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.Replica;
import dev.quorate.server.peer.PeerVersions;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.apply.Payload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The log of one term, between the sessions' threads and the protocol thread.
 *
 * <p>Events are shipped in groups. While the {@link GroupPacer} holds the next group, an append
 * only enters a queue, and wakes no thread.
 */
final class ReplicatedTermLog implements TermLog {
  private static final int QUEUE_CHUNK_SIZE = 4096;

  /** Bounds one cycle, so that heartbeats are sent on time during a bulk load. */
  private static final int MAX_GROUP_BYTES = 1 << 20;

  // While a catch-up is urgent, large transactions run for a fifth of each period. They are not
  // stopped, since they hold locks and a catch-up by snapshot can take hours.
  private static final long BULK_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long BULK_OPEN_NANOS = BULK_PERIOD_NANOS / 5;

  /** Holds back work. The protocol thread opens and closes it. */
  private static final class Gate {
    /** Null while the gate is open. */
    volatile @Nullable CompletableFuture<Void> opening;

    void setClosed(boolean closed) {
      CompletableFuture<Void> current = opening;
      if (closed && current == null) {
        opening = new CompletableFuture<>();
      } else if (!closed && current != null) {
        opening = null;
        current.complete(null);
      }
    }
  }

  private record Append(
      long transactionId,
      EventStatus status,
      byte[] payload,
      @Nullable CompletableFuture<Void> durability) {}

  private record CommitWaiter(long lsn, CompletableFuture<Void> durability) {}

  private final long term;
  private final ProtocolThread protocolThread;
  private final PeerVersions versions;
  private final ReadBatcher confirmations;
  private final Queue<Append> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final Deque<CommitWaiter> commitWaiters = new ArrayDeque<>();
  private final Gate allWorkGate = new Gate();
  private final Gate bulkWorkGate = new Gate();
  private final BulkWindow bulkWindow = new BulkWindow();
  private final GroupPacer pacer;

  /** Whether the next cycle starts a group although the pacer holds it. */
  private final AtomicBoolean isExpedited = new AtomicBoolean();

  private volatile @Nullable TransactionException endReason;

  ReplicatedTermLog(long term, ProtocolThread protocolThread, PeerVersions versions) {
    this.term = term;
    this.versions = versions;
    this.protocolThread = protocolThread;
    confirmations = new ReadBatcher(protocolThread);
    pacer = protocolThread.createPacer(() -> !queue.isEmpty());
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public boolean acceptsCompressedPayloads() {
    return versions.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  @Override
  public boolean acceptsHandoverMarks() {
    return versions.getClusterVersion().isAtLeast(ClusterVersion.V5);
  }

  @Override
  public boolean acceptsRevocationLists() {
    return versions.getClusterVersion().isAtLeast(ClusterVersion.V5);
  }

  @Override
  public void append(long transactionId, EventStatus status, byte[] payload) {
    if (endReason == null) {
      queue.add(new Append(transactionId, status, payload, null));
      if (bulkWindow.addEvent(payload.length)) {
        protocolThread.requestCycle();
      }
    }
  }

  @Override
  public CompletableFuture<?> appendDurably(
      long transactionId, EventStatus status, byte[] payload) {
    CompletableFuture<Void> durability = new CompletableFuture<>();
    queue.add(new Append(transactionId, status, payload, durability));
    // Read after the add: either this sees the end of the term, or close() sees the append.
    TransactionException reason = endReason;
    if (reason != null) {
      durability.completeExceptionally(reason);
    }
    return durability;
  }

  @Override
  public void flushEvents() {
    if (!pacer.isHolding()) {
      protocolThread.requestCycle();
    }
  }

  @Override
  public void expediteEvents() {
    if (!queue.isEmpty() && !isExpedited.getAndSet(true)) {
      protocolThread.requestCycle();
    }
  }

  @Override
  public CompletableFuture<?> confirmTerm() {
    return confirmations.requestReadLsn();
  }

  @Override
  public @Nullable CompletableFuture<?> getBackpressure() {
    return allWorkGate.opening;
  }

  @Override
  public @Nullable CompletableFuture<?> getBulkBackpressure() {
    CompletableFuture<?> window = bulkWindow.getBackpressure();
    return window != null && endReason == null ? window : bulkWorkGate.opening;
  }

  // The remaining methods run on the protocol thread.

  /** Passes the queued events and confirmation requests to the state machine, if they are due. */
  void submitQueuedWork(Replica replica, long nowNanos) {
    if (isExpedited.getAndSet(false) || !pacer.isHolding()) {
      appendGroup(replica, nowNanos);
    }
    confirmations.startRoundIfDue(replica, nowNanos);
  }

  private void appendGroup(Replica replica, long nowNanos) {
    int waiterCount = commitWaiters.size();
    long groupBytes = 0;
    for (Append append; groupBytes < MAX_GROUP_BYTES && (append = queue.poll()) != null; ) {
      long lsn = replica.append(term, append.transactionId(), append.status(), append.payload());
      if (append.durability() != null) {
        commitWaiters.addLast(new CommitWaiter(lsn, append.durability()));
      } else {
        bulkWindow.assignLsn(lsn, append.payload().length);
      }
      if (lsn == Replica.NOT_APPENDED || endReason != null) {
        close();
        return;
      }
      long extraCost = Payload.getExtraApplyCost(append.payload());
      if (extraCost > 0) {
        replica.addApplyCost(extraCost, Payload.isSorted(append.payload()));
      }
      groupBytes += LogEvent.HEADER_BYTES + append.payload().length;
    }
    bulkWindow.updateLimit(commitWaiters.size() > waiterCount, nowNanos);
    if (groupBytes >= MAX_GROUP_BYTES) {
      protocolThread.requestCycle();
    } else if (commitWaiters.size() > waiterCount) {
      pacer.onGroupStarted(commitWaiters.size() - waiterCount);
    }
  }

  void updateBackpressure(Backpressure level, long nowNanos) {
    boolean bulkDelayed =
        level == Backpressure.BATCH_WORK
            && Math.floorMod(nowNanos, BULK_PERIOD_NANOS) >= BULK_OPEN_NANOS;
    allWorkGate.setClosed(level == Backpressure.ALL_WORK);
    bulkWorkGate.setClosed(
        level == Backpressure.ALL_WORK || level == Backpressure.ALL_BATCH_WORK || bulkDelayed);
    bulkWindow.openIfBelowLimit();
  }

  /** Acknowledges the events up to {@code commitLsn}, and returns how many were awaited. */
  int acknowledgeEvents(long commitLsn) {
    bulkWindow.releaseThrough(commitLsn);
    int waiterCount = commitWaiters.size();
    while (!commitWaiters.isEmpty() && commitWaiters.getFirst().lsn() <= commitLsn) {
      commitWaiters.removeFirst().durability().complete(null);
    }
    if (waiterCount > 0 && commitWaiters.isEmpty()) {
      pacer.onAllGroupsCompleted();
    }
    return waiterCount - commitWaiters.size();
  }

  void confirmRounds(long lastRound, long readLsn) {
    confirmations.confirmRounds(lastRound, readLsn);
  }

  /** Ends the term: every future fails, and every later event is dropped. */
  void close() {
    TransactionException reason =
        new TransactionException(
            TransactionException.Reason.TERM_ENDED, "this node no longer coordinates term " + term);
    endReason = reason;
    commitWaiters.forEach(waiter -> waiter.durability().completeExceptionally(reason));
    commitWaiters.clear();
    for (Append append; (append = queue.poll()) != null; ) {
      if (append.durability() != null) {
        append.durability().completeExceptionally(reason);
      }
    }
    confirmations.close(reason);
    bulkWindow.close();
    updateBackpressure(Backpressure.NONE, 0);
  }
}
