package dev.quorate.server.warmup;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.engine.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A log in memory. As in a replicated one, its futures complete later and on another thread, so
 * that the compiler sees the same branches. It is thread-safe.
 */
final class ScratchLog implements TermLog {
  private List<LogEvent> events = new ArrayList<>();
  private List<CompletableFuture<Long>> waiters = new ArrayList<>();
  private long lastLsn;

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public boolean acceptsCompressedPayloads() {
    return true;
  }

  @Override
  public synchronized void append(long transactionId, EventStatus status, byte[] payload) {
    events.add(LogEvent.of(getTerm(), ++lastLsn, transactionId, status, payload));
  }

  @Override
  public synchronized CompletableFuture<?> appendDurably(
      long transactionId, EventStatus status, byte[] payload) {
    append(transactionId, status, payload);
    return confirmTerm();
  }

  /** The result is the committed LSN, so it serves as a read index too. */
  @Override
  public synchronized CompletableFuture<Long> confirmTerm() {
    CompletableFuture<Long> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  @Override
  public @Nullable CompletableFuture<?> getBackpressure() {
    return null;
  }

  /** Commits the appended events, and applies them to {@code database}. One thread calls it. */
  void commitAndApply(Database database) {
    List<LogEvent> committed;
    List<CompletableFuture<Long>> confirmed;
    long commitLsn;
    synchronized (this) {
      committed = events;
      confirmed = waiters;
      commitLsn = lastLsn;
      events = new ArrayList<>();
      waiters = new ArrayList<>();
    }
    confirmed.forEach(waiter -> waiter.complete(commitLsn));
    if (!committed.isEmpty()) {
      database.apply(committed);
    }
  }
}
