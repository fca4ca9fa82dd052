package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.IndexState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This term's scans for the rows that lack an entry in an {@link IndexState#UNVERIFIED} index.
 * Thread-safe.
 */
public final class UnindexedRowScans {
  private final Map<ClusterVersion, Map<Integer, CompletableFuture<UnindexedRows>>> scansByVersion =
      new ConcurrentHashMap<>();

  /**
   * Returns the scans that use the function results of {@code version}, by the index's storage ID.
   */
  public Map<Integer, CompletableFuture<UnindexedRows>> getScans(ClusterVersion version) {
    return scansByVersion.computeIfAbsent(version, _ -> new ConcurrentHashMap<>());
  }

  /** Forgets the scans, because another term's coordinator may have had other time zone data. */
  public void reset() {
    scansByVersion.clear();
  }
}
