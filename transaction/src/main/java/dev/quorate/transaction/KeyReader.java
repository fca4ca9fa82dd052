package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/**
 * The snapshot reads of a running statement. They see the writes of earlier statements, but not
 * those of the running one. One thread at a time uses a reader and its cursors.
 */
public interface KeyReader {
  /** Reads {@code key}; a concurrent change to a column in {@code columnMask} is a conflict. */
  byte @Nullable [] get(byte[] key, long columnMask);

  /** Returns the snapshot's value of {@code key}, or null. The read is not recorded. */
  byte @Nullable [] getWithoutValidation(byte[] key);

  /**
   * Scans the keys in [{@code from}, {@code to}). The part of the range that was consumed is
   * validated: a concurrent change to {@code columnMask} is a conflict if the old or the new row
   * satisfies {@code predicate}. The cursor does not filter by {@code predicate}.
   */
  KeyCursor scan(
      byte[] from, byte[] to, boolean reverse, long columnMask, @Nullable RowPredicate predicate);

  /**
   * Scans the snapshot without recording the read: for the catalog, for SKIP LOCKED, and after
   * {@link #recordScan}.
   */
  KeyCursor scanWithoutValidation(byte[] from, byte[] to, boolean reverse);

  /**
   * Records the read of a whole range, as an exhausted {@link #scan} would. Its parts can then be
   * scanned without validation, and a commit validates one range instead of many.
   */
  void recordScan(byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate);

  /** Roughly counts the stored and the written keys in [{@code from}, {@code to}), for planning. */
  long estimateKeyCount(byte[] from, byte[] to);

  /** Estimates the storage of the applied keys in [{@code from}, {@code to}). It reads the disk. */
  long estimateSizeBytes(byte[] from, byte[] to);

  /**
   * Counts about {@code rowCount} rows of work toward the non-blocking budget, and throws a pending
   * interrupt. Reads and writes count themselves; other loops call this.
   */
  void countWork(int rowCount);

  /** Returns whether the transaction came from {@code Database.beginReadOnly}. */
  boolean isReadOnly();

  /**
   * Returns a reader of the same snapshot for another thread; its reads are validated like any
   * others. Forks may run at the same time as each other, but not as their transaction. It needs
   * blocking mode.
   */
  ForkedReader fork();
}
