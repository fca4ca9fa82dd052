package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.apply.Change;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The tables and indexes that pruned commits wrote, in bounded memory. By it, a snapshot that has
 * lost its history can still validate its reads of the others. Prunes run one at a time, and any
 * thread reads.
 */
final class PrunedWrites {
  private static final int SLOT_COUNT = 16_384;
  private static final int MAX_ALTERATION_COUNT = 100_000;

  /** By table prefix modulo the length, the sequence of the last pruned commit that wrote there. */
  private final AtomicLongArray writeSequences = new AtomicLongArray(SLOT_COUNT);

  /**
   * By ID, the sequence of the last pruned commit that altered the object. A migration marks so
   * many IDs that slots would collide.
   */
  private final Map<Long, Long> alterationSequences = new ConcurrentHashMap<>();

  /** The last pruned commit whose writes are not in {@link #writeSequences}. */
  private volatile long skippedSequence;

  /** Must precede the removal of the versions of {@code commit}. */
  void recordCommit(Commit commit) {
    for (Change change : commit.changes) {
      writeSequences.lazySet(getSlot(Keys.getTablePrefix(change.key())), commit.sequence);
    }
    commit.alteredTableIds.forEach(id -> alterationSequences.put(id, commit.sequence));
    if (alterationSequences.size() > MAX_ALTERATION_COUNT) {
      skipCommits(commit);
    }
  }

  /** Is {@link #recordCommit} for the commits up to {@code last}, as if they wrote every table. */
  void skipCommits(Commit last) {
    skippedSequence = last.sequence;
    if (!alterationSequences.isEmpty()) {
      alterationSequences.clear();
    }
  }

  /** Returns false if no pruned commit after {@code snapshot} altered the object. */
  boolean mayBeAlteredAfter(Commit snapshot, long objectId) {
    // In this order, because the map is cleared second.
    return alterationSequences.getOrDefault(objectId, 0L) > snapshot.sequence
        || skippedSequence > snapshot.sequence;
  }

  /**
   * Returns false if no pruned commit after {@code snapshot} wrote in [{@code from}, {@code to}).
   */
  boolean mayBeWrittenAfter(Commit snapshot, byte[] from, byte[] to) {
    long prefix = Keys.getTablePrefix(from);
    boolean spansTables =
        Keys.getTablePrefix(to) != prefix && !Arrays.equals(to, Keys.encodeTablePrefix(prefix + 1));
    return spansTables
        || Math.max(skippedSequence, writeSequences.get(getSlot(prefix))) > snapshot.sequence;
  }

  private static int getSlot(long tablePrefix) {
    return Math.floorMod(tablePrefix, SLOT_COUNT);
  }
}
