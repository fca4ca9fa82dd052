package dev.quorate.server.simulation;

import dev.quorate.replication.EventStatus;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.TransactionException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The log of one term. Once it is deposed it commits and confirms nothing, but its coordinator does
 * not know that until it is closed.
 */
public final class SimulatedTermLog implements TermLog {
  private record Append(
      long transactionId, EventStatus status, byte[] payload, CompletableFuture<Void> durability) {}

  private static final int MAX_SYNC_MICROS = 1_000;

  private final long term;
  private final SimulatedCluster cluster;
  private final SimulatedEventLoop loop;
  private final SimulatedEventLoop.OrderedQueue acknowledgments;
  private final Queue<Append> tail = new ArrayDeque<>();
  private final List<CompletableFuture<Void>> waits = new ArrayList<>();
  private long resumeMicros;
  private boolean isSyncing;
  private boolean isDeposed;
  private boolean isClosed;

  SimulatedTermLog(long term, SimulatedCluster cluster) {
    this.term = term;
    this.cluster = cluster;
    loop = cluster.loop;
    acknowledgments = loop.new OrderedQueue(200);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public boolean acceptsCompressedPayloads() {
    return true;
  }

  @Override
  public void append(long transactionId, EventStatus status, byte[] payload) {
    var _ = appendDurably(transactionId, status, payload);
  }

  @Override
  public CompletableFuture<?> appendDurably(
      long transactionId, EventStatus status, byte[] payload) {
    CompletableFuture<Void> durability = createWait();
    if (!isClosed) {
      tail.add(new Append(transactionId, status, payload, durability));
      startSync();
      cluster.reportActivity();
    }
    return durability;
  }

  @Override
  public CompletableFuture<?> confirmTerm() {
    CompletableFuture<Void> confirmation = createWait();
    loop.runAfter(
        loop.random.nextInt(300),
        () -> {
          if (!isDeposed) {
            acknowledge(confirmation);
          }
        });
    return confirmation;
  }

  @Override
  public CompletableFuture<?> getBackpressure() {
    return null;
  }

  /** Commits nothing for {@code durationMicros}, as if the quorum's disks had stalled. */
  public void stall(long durationMicros) {
    resumeMicros = loop.readMicros() + durationMicros;
  }

  boolean isDeposed() {
    return isDeposed;
  }

  public void depose() {
    isDeposed = true;
  }

  public int getTailLength() {
    return tail.size();
  }

  /** Commits the first {@code eventCount} uncommitted events. */
  void commitTail(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      Append append = tail.remove();
      cluster.commitEvent(term, append.transactionId(), append.status(), append.payload());
      if (!isDeposed) {
        acknowledge(append.durability());
      }
    }
  }

  public void close() {
    isClosed = true;
    List.copyOf(waits).forEach(SimulatedTermLog::fail);
    waits.clear();
  }

  private void startSync() {
    if (!isSyncing && !tail.isEmpty()) {
      isSyncing = true;
      loop.runAfter(
          Math.max(resumeMicros - loop.readMicros(), loop.random.nextInt(MAX_SYNC_MICROS)),
          this::finishSync);
    }
  }

  private void finishSync() {
    isSyncing = false;
    if (!isDeposed) {
      if (loop.readMicros() >= resumeMicros) {
        commitTail(1 + loop.random.nextInt(tail.size()));
        cluster.publishCommits();
      }
      startSync();
    }
  }

  private CompletableFuture<Void> createWait() {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    if (isClosed) {
      fail(wait);
    } else {
      waits.add(wait);
    }
    return wait;
  }

  private void acknowledge(CompletableFuture<Void> wait) {
    acknowledgments.execute(() -> {
      wait.complete(null);
      waits.removeIf(CompletableFuture::isDone);
    });
  }

  private static void fail(CompletableFuture<Void> wait) {
    wait.completeExceptionally(
        new TransactionException(TransactionException.Reason.TERM_ENDED, "the term has ended"));
  }
}
