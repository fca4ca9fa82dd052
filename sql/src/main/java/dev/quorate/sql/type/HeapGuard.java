package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;

/**
 * Fails a statement whose large values fill the heap, which would otherwise end the process. Each
 * value has a limit, but a row or an argument list can hold hundreds, and nothing tracks when they
 * are dropped. So the collector is asked, and only when the heap is nearly full.
 */
public final class HeapGuard {
  private static final int MIN_CHECKED_BYTES = 256 << 10;

  /** The rest leaves room to compute one value of the greatest size. */
  private static final int COLLECTION_PERCENT = 75;

  /** The gap to the percentage above keeps one collection from following another. */
  private static final int REFUSAL_PERCENT = 65;

  private HeapGuard() {}

  /**
   * Throws 53200 if a new value of {@code byteCount} bytes is large and the heap is nearly full.
   */
  public static void checkNewValue(long byteCount) {
    if (byteCount >= MIN_CHECKED_BYTES && getUsedPercent() > COLLECTION_PERCENT) {
      collectOrRefuse(byteCount);
    }
  }

  private static synchronized void collectOrRefuse(long byteCount) {
    if (getUsedPercent() > REFUSAL_PERCENT) {
      System.gc();
    }
    if (getUsedPercent() > REFUSAL_PERCENT) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY, "no memory is free for a value of " + byteCount + " bytes");
    }
  }

  private static long getUsedPercent() {
    Runtime runtime = Runtime.getRuntime();
    return 100 * (runtime.totalMemory() - runtime.freeMemory()) / runtime.maxMemory();
  }
}
