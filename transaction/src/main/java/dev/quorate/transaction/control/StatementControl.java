package dev.quorate.transaction.control;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.WouldBlockException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How the running statement waits, how much it may do without blocking, and its interruption. */
public final class StatementControl implements DiskPolicy {
  /** About half a millisecond of cached reads. */
  private static final int NON_BLOCKING_ROW_BUDGET = 400;

  /** About half a millisecond of reads that decompress a block. */
  private static final int RESIDENT_READ_BUDGET = 12;

  private static final int THROTTLE_INTERVAL_ROWS = 4_000;

  private Runnable throttle = () -> {};
  private boolean blocking = true;
  private boolean diskReadsAllowed = true;
  private boolean fillsBlockCache = true;
  private int remainingRows;
  private int remainingResidentReads;

  /** True from a statement's first attempt to its end, the waits between attempts included. */
  private volatile boolean running;

  private volatile @Nullable RuntimeException interruptReason;
  private volatile @Nullable CompletableFuture<?> wakeUp;

  /** That of the last transaction that a statement has begun on its own behalf. */
  private volatile @Nullable StatementControl inner;

  public void setInner(StatementControl control) {
    control.throttle = throttle;
    inner = control;
  }

  public void setBlocking(boolean blocking) {
    this.blocking = blocking;
    diskReadsAllowed = blocking;
  }

  public void allowDiskReads() {
    diskReadsAllowed = true;
  }

  @Override
  public boolean mayReadDisk() {
    return diskReadsAllowed;
  }

  @Override
  public void requireDiskAccess() {
    if (!diskReadsAllowed) {
      throw WouldBlockException.forDiskRead();
    }
  }

  @Override
  public boolean tryChargeResidentRead() {
    return remainingResidentReads-- > 0;
  }

  /** Lasts until the end of the attempt. */
  public void bypassBlockCache() {
    fillsBlockCache = false;
  }

  @Override
  public boolean fillsBlockCache() {
    return fillsBlockCache;
  }

  public boolean isBlocking() {
    return blocking;
  }

  public void setThrottle(Runnable throttle) {
    this.throttle = throttle;
  }

  /** Makes a statement that is not running yet interruptible. It does not throw. */
  public void startStatement() {
    if (!running) {
      interruptReason = null;
      running = true;
    }
  }

  public void startAttempt() {
    startStatement();
    remainingRows = NON_BLOCKING_ROW_BUDGET;
    remainingResidentReads = RESIDENT_READ_BUDGET;
    fillsBlockCache = true;
    checkInterrupt();
  }

  public void endStatement() {
    running = false;
  }

  /** Returns the rows of work of the last non-blocking attempt. */
  public int getWorkCount() {
    return NON_BLOCKING_ROW_BUDGET - remainingRows;
  }

  public void countWork(int rowCount) {
    checkInterrupt();
    remainingRows -= rowCount;
    if (remainingRows < 0) {
      requireBlocking();
      remainingRows = THROTTLE_INTERVAL_ROWS;
      throttle.run();
    }
  }

  /** Lets a blocking statement pause now, after work that is not counted in rows. */
  public void runThrottle() {
    throttle.run();
  }

  public void requireBlocking() {
    if (!blocking) {
      throw new WouldBlockException(null);
    }
  }

  public void requireBlockingForSharedWork() {
    if (!blocking) {
      throw WouldBlockException.forSharedWork();
    }
  }

  /** Waits for {@code shared} to complete in any way, without completing it on an interrupt. */
  public void awaitShared(CompletableFuture<?> shared) {
    if (!shared.isDone()) {
      await(shared.handle((result, failure) -> null));
    }
  }

  /** Waits until {@code owned} is completed, by its source or by {@link #wake}. */
  public void await(CompletableFuture<?> owned) {
    wakeUp = owned;
    checkInterrupt();
    if (!blocking) {
      throw new WouldBlockException(owned);
    }
    owned.join();
    checkInterrupt();
  }

  public void interrupt(RuntimeException reason) {
    if (running) {
      synchronized (this) {
        interruptReason = reason;
      }
      wake();
      StatementControl current = inner;
      if (current != null) {
        current.interrupt(reason);
      }
    }
  }

  public synchronized void clearInterrupt(RuntimeException reason) {
    if (reason.equals(interruptReason)) {
      interruptReason = null;
    }
  }

  private void wake() {
    CompletableFuture<?> waiting = wakeUp;
    if (waiting != null) {
      waiting.complete(null);
    }
  }

  @Override
  public void reserveRow(int sizeBytes) {
    StatementMemory.reserveStoredRows(sizeBytes);
  }

  @Override
  public void checkInterrupt() {
    RuntimeException reason = interruptReason;
    if (reason != null) {
      throw reason;
    }
  }
}
