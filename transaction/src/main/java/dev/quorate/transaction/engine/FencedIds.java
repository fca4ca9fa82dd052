package dev.quorate.transaction.engine;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The transaction IDs that {@link Coordinator#resolveOutcome} has barred from committing. It is
 * thread-safe.
 *
 * <p>A fenced ID may not have been used yet. So it leaves the set only once it has expired, after
 * which no transaction with that ID is admitted.
 */
final class FencedIds {
  private final Set<Long> ids = ConcurrentHashMap.newKeySet();
  private volatile long maxExpiredId;

  @GuardedBy("this")
  private long previousMarkId;

  void add(long transactionId) {
    ids.add(transactionId);
  }

  boolean contains(long transactionId) {
    return !ids.isEmpty() && ids.contains(transactionId);
  }

  /** The caller must first have registered the transaction as open. */
  boolean isExpired(long transactionId) {
    return transactionId <= maxExpiredId;
  }

  int size() {
    return ids.size();
  }

  /**
   * Removes the IDs that were reserved before the previous retention mark, unless they are open.
   */
  synchronized void prune(long markId, LongPredicate isOpen) {
    for (Iterator<Long> iterator = ids.iterator(); iterator.hasNext(); ) {
      long id = iterator.next();
      if (id < previousMarkId) {
        // Raised first: either an admission sees it, or isOpen sees that admission.
        maxExpiredId = Math.max(maxExpiredId, id);
        if (!isOpen.test(id)) {
          iterator.remove();
        }
      }
    }
    previousMarkId = markId;
  }
}
