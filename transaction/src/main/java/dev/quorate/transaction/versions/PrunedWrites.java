package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.apply.Change;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tables and indexes that pruned commits wrote, in bounded memory. By it, a snapshot that has
 * lost its history can still validate its reads of the others. Prunes run one at a time, and any
 * thread reads.
 */
final class PrunedWrites {
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** By table prefix, the sequence of the last pruned commit that wrote there. */
  private final Map<Long, Long> writeSequences = new ConcurrentHashMap<>();

  /** By ID, the sequence of the last pruned commit that altered the object. */
  private final Map<Long, Long> alterationSequences = new ConcurrentHashMap<>();

  /** The last pruned commit whose writes are not in {@link #writeSequences}. */
  private volatile long skippedSequence;

  /** Must precede the removal of the versions of {@code commit}. */
  void recordCommit(Commit commit) {
    Long sequence = commit.sequence;
    long previousPrefix = -1;
    for (Change change : commit.changes) {
      long prefix = Keys.getTablePrefix(change.key());
      if (prefix != previousPrefix) {
        writeSequences.put(prefix, sequence);
        previousPrefix = prefix;
      }
    }
    commit.alteredTableIds.forEach(id -> alterationSequences.put(id, commit.sequence));
    if (Math.max(writeSequences.size(), alterationSequences.size()) > MAX_ENTRY_COUNT) {
      skipCommits(commit);
    }
  }

  /** Records the commits up to {@code last} as if they wrote every table. */
  void skipCommits(Commit last) {
    skippedSequence = last.sequence;
    if (!alterationSequences.isEmpty()) {
      alterationSequences.clear();
    }
    if (writeSequences.size() > MAX_ENTRY_COUNT) {
      writeSequences.clear();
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
        || writeSequences.getOrDefault(prefix, 0L) > snapshot.sequence
        || skippedSequence > snapshot.sequence;
  }
}
