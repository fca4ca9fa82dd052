package dev.quorate.transaction.engine;

import dev.quorate.storage.rows.AscendingLookup;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.versions.RangeRead;
import org.jspecify.annotations.Nullable;

/**
 * Forks enter their transaction only under its monitor: to count work, and in a read-write
 * transaction to record a read. Cursors then advance without it.
 */
final class TransactionFork implements ForkedReader {
  /** Bounds the delay of an interrupt to about a millisecond. */
  private static final int REPORT_INTERVAL_ROWS = 2_000;

  private final BaseTransaction transaction;
  private final OpenCursors cursors;

  /** Those of the statement that forked. */
  private final OpenCursors statementCursors;

  /** All that a read-only transaction sees; null for a read-write one. */
  private final @Nullable RowSnapshot rows;

  private @Nullable AscendingLookup lookup;
  private Runnable throttle = () -> {};
  private long unreportedRowCount;

  TransactionFork(BaseTransaction transaction, @Nullable RowSnapshot rows) {
    this.transaction = transaction;
    this.rows = rows;
    statementCursors = transaction.cursors;
    // A statement forks only in blocking mode, so its policy allows reads of the disk.
    cursors = new OpenCursors(this, transaction.control);
  }

  @Override
  public byte @Nullable [] get(byte[] key, long columnMask) {
    if (rows != null) {
      countWork(1);
      if (lookup == null) {
        lookup = new AscendingLookup(rows);
      }
      return lookup.get(key, transaction.control);
    }
    synchronized (transaction) {
      return transaction.get(key, columnMask);
    }
  }

  @Override
  public byte @Nullable [] getWithoutValidation(byte[] key) {
    synchronized (transaction) {
      return transaction.getWithoutValidation(key);
    }
  }

  @Override
  public KeyCursor scan(
      byte[] from, byte[] to, boolean reverse, long columnMask, @Nullable RowPredicate predicate) {
    return openCursor(from, to, reverse, new RangeRead(from, to, columnMask, predicate));
  }

  @Override
  public KeyCursor scanWithoutValidation(byte[] from, byte[] to, boolean reverse) {
    return openCursor(from, to, reverse, null);
  }

  @Override
  public void recordScan(
      byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate) {
    synchronized (transaction) {
      transaction.recordScan(from, to, columnMask, predicate);
    }
  }

  private KeyCursor openCursor(byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read) {
    if (rows != null) {
      return cursors.openStored(rows, from, to, reverse);
    }
    synchronized (transaction) {
      return transaction.openCursor(from, to, reverse, read, cursors);
    }
  }

  @Override
  public long estimateSizeBytes(byte[] from, byte[] to) {
    synchronized (transaction) {
      return transaction.estimateSizeBytes(from, to);
    }
  }

  @Override
  public long estimateKeyCount(byte[] from, byte[] to) {
    synchronized (transaction) {
      return transaction.estimateKeyCount(from, to);
    }
  }

  @Override
  public int getMaxThreadCount() {
    synchronized (transaction) {
      return StatementMemory.computeMaxThreadCount(transaction.getMaxRowBytes());
    }
  }

  @Override
  public void bypassBlockCache() {
    transaction.control.bypassBlockCache();
  }

  @Override
  public void setThrottle(Runnable newThrottle) {
    throttle = newThrottle;
  }

  @Override
  public void countWork(int rowCount) {
    unreportedRowCount += rowCount;
    if (unreportedRowCount >= REPORT_INTERVAL_ROWS) {
      reportWork();
      throttle.run();
    }
  }

  @Override
  public void reportWork() {
    int rowCount = (int) Math.min(unreportedRowCount, Integer.MAX_VALUE);
    unreportedRowCount = 0;
    synchronized (transaction) {
      transaction.countWork(rowCount);
    }
  }

  @Override
  public boolean isReadOnly() {
    return rows != null;
  }

  @Override
  public ForkedReader fork() {
    synchronized (transaction) {
      return transaction.fork();
    }
  }

  @Override
  public void close() {
    cursors.closeFrom(0);
    if (lookup != null) {
      lookup.close();
    }

    synchronized (transaction) {
      statementCursors.removeFork(this);
    }
  }
}
