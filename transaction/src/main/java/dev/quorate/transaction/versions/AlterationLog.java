package dev.quorate.transaction.versions;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The last commit of the term that altered each of a set of objects, in bounded memory. It is exact
 * for recent commits, and gives an upper bound for older ones. One thread at a time adds to it.
 */
final class AlterationLog {
  private static final int MAX_EXACT_COUNT = 32_768;
  private static final int SLOT_COUNT = 16_384;

  private final Map<Long, Long> sequencesById = new ConcurrentHashMap<>();

  /** By ID modulo the length, the highest sequence that has left {@link #sequencesById}. */
  private final AtomicLongArray evictedSequences = new AtomicLongArray(SLOT_COUNT);

  void addCommit(long sequence, Set<Long> alteredIds) {
    if (sequencesById.size() > MAX_EXACT_COUNT) {
      sequencesById.forEach(
          (id, evicted) -> evictedSequences.accumulateAndGet(getSlot(id), evicted, Math::max));
      sequencesById.clear();
    }
    alteredIds.forEach(id -> sequencesById.put(id, sequence));
  }

  /** Returns a sequence after which no commit has altered {@code id}. */
  long findLastAlteration(long id) {
    // The map is read first, because an entry reaches its slot before it leaves the map.
    Long sequence = sequencesById.get(id);
    return sequence != null ? sequence : evictedSequences.get(getSlot(id));
  }

  private static int getSlot(long id) {
    return Math.floorMod(id, SLOT_COUNT);
  }
}
