package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Index;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link IndexState#UNVERIFIED} indexes that this node, as coordinator, has found to agree with
 * their tables. That holds only for the term, since an older release may coordinate the next one.
 * Thread-safe.
 */
public final class VerifiedIndexes {
  private volatile Set<Integer> storageIds = Set.of();

  private volatile Map<Integer, CompletableFuture<UnindexedRows>> unindexedRows =
      new ConcurrentHashMap<>();

  /** Returns this term's scans for the rows that lack an entry, by the storage ID of the index. */
  public Map<Integer, CompletableFuture<UnindexedRows>> getUnindexedRows() {
    return unindexedRows;
  }

  public boolean contains(Index index) {
    return storageIds.contains(index.storageId());
  }

  /** Forgets all indexes, and returns the set of storage IDs to fill until the next call. */
  public Set<Integer> reset() {
    Set<Integer> fresh = ConcurrentHashMap.newKeySet();
    storageIds = fresh;
    unindexedRows = new ConcurrentHashMap<>();
    return fresh;
  }
}
