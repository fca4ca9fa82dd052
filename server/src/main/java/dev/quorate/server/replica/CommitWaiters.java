package dev.quorate.server.replica;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The configuration changes that wait for their commit. Only the protocol thread uses it. */
final class CommitWaiters {
  private final NavigableMap<Long, CompletableFuture<Void>> waitersByLsn = new TreeMap<>();

  CompletableFuture<Void> awaitCommit(long lsn) {
    return waitersByLsn.computeIfAbsent(lsn, _ -> new CompletableFuture<>());
  }

  void completeUpTo(long commitLsn) {
    while (!waitersByLsn.isEmpty() && waitersByLsn.firstKey() <= commitLsn) {
      waitersByLsn.pollFirstEntry().getValue().complete(null);
    }
  }

  void failAll() {
    while (!waitersByLsn.isEmpty()) {
      String message = "the term ended before the change committed; it may still take effect";
      waitersByLsn
          .pollFirstEntry()
          .getValue()
          .completeExceptionally(new IllegalStateException(message));
    }
  }
}
