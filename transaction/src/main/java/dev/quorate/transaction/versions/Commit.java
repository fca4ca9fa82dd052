package dev.quorate.transaction.versions;

import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.spill.SpilledTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's changes and, once its commit record is appended, its position in the history. As
 * a snapshot, it stands for the state after itself. The transaction's thread fills it in; it is
 * immutable once {@link History#getLast} has reached it, except for {@link #releaseChanges}.
 */
public final class Commit {
  private static final long UNASSIGNED = Long.MAX_VALUE;
  private static final int MAX_INLINE_SORT_COUNT = 32_768;
  private static final int LINEAR_SEARCH_LIMIT = 64;
  private static final long MAX_RETAINED_BYTES = 16 << 20;
  private static final Comparator<Version> KEY_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

  public final long transactionId;
  public volatile List<Change> changes = new ArrayList<>();
  public final CompletableFuture<Void> durability = new CompletableFuture<>();

  /** The number of commit records in the term up to this one. */
  public volatile long sequence = UNASSIGNED;

  /** Null for the newest commit, and for one whose successor has been pruned. */
  volatile @Nullable Commit next;

  public long schemaVersion;

  /** The sequence number of the last commit, up to this one, that changed the schema. */
  public long schemaSequence;

  /**
   * A snapshot at this commit needs a view from this sequence number on, because the storage that a
   * {@code StorageLoader} has filled up to there has no versions. That view has been published.
   */
  public long minViewSequence;

  public Set<Long> alteredTableIds = Set.of();

  /** Null unless the transaction has moved a row, and once it is linked. */
  MoveLog.@Nullable Moves moves;

  /** By table prefix, the keys that the commit has spilled. Its writes there have no versions. */
  public Map<Long, SpilledTable> spilledTables = Map.of();

  /**
   * The last commit, up to this one, that has spilled. A snapshot at this commit needs a view that
   * includes it, and may have to wait for one.
   */
  long spilledSequence;

  /** The estimated heap size of the term's commits up to this one. */
  long cumulativeBytes;

  /** Whether a frozen view reads this commit after its pruning. Set before that starts. */
  boolean isFrozen;

  private volatile Version @Nullable [] sortedVersions;

  private volatile long @Nullable [] keyWords;

  /** Summarizes the commits after this one. Built on first use, and dropped with {@link #next}. */
  private volatile @Nullable CommitSpan nextSpan;

  public Commit(long transactionId) {
    this.transactionId = transactionId;
  }

  /** Returns whether the commit has its position in the history. */
  public boolean isLinked() {
    return sequence != UNASSIGNED;
  }

  public boolean isDurable() {
    return durability.state() == Future.State.SUCCESS;
  }

  /**
   * Frees the changes of a large, pruned commit, which stays reachable as a snapshot's position. A
   * caller of {@link #collectVersions} must check afterwards that the commit was not pruned.
   */
  void releaseChanges(long sizeBytes) {
    if ((changes.size() > MAX_INLINE_SORT_COUNT || sizeBytes > MAX_RETAINED_BYTES) && !isFrozen) {
      changes = List.of();
      sortedVersions = null;
    }
  }

  /** Returns whether {@link #collectVersions} would first sort for too long for an event loop. */
  boolean needsLongSort() {
    return changes.size() > MAX_INLINE_SORT_COUNT && sortedVersions == null;
  }

  /** Adds the versions in {@code range}; those of one key come in write order. */
  void collectVersions(KeyWords.Range range, List<Version> result) {
    List<Change> current = changes;
    if (current.isEmpty()) {
      // After releaseChanges, the cached key words are positions in the released list.
      return;
    }
    if (current.size() <= LINEAR_SEARCH_LIMIT) {
      collectVersionsLinearly(current, range, result);
      return;
    }
    Version[] sorted = getSortedVersions();
    int end = findLowerBound(sorted, range.to());
    for (int index = findLowerBound(sorted, range.from()); index < end; index++) {
      result.add(sorted[index]);
    }
  }

  /** Returns the {@link KeyWords} of a small commit, or null for a large one. */
  long @Nullable [] findKeyWords() {
    List<Change> current = changes;
    return current.size() <= LINEAR_SEARCH_LIMIT ? getKeyWords(current) : null;
  }

  /** Returns the span that follows this commit, if one does and ends by {@code limit}. */
  @Nullable CommitSpan findNextSpan(Commit limit) {
    if (sequence % CommitSpan.LENGTH != 0 || sequence + CommitSpan.LENGTH > limit.sequence) {
      return null;
    }
    CommitSpan span = nextSpan;
    if (span == null) {
      span = CommitSpan.createAfter(this);
      nextSpan = span;
    }
    return span;
  }

  /** A transaction that still refers to a pruned commit must not keep all later ones alive. */
  void unlink() {
    next = null;
    if (nextSpan != null) {
      nextSpan = null;
    }
  }

  /** Reads only the keys whose first words are in the range. See journal/large-data.md. */
  private void collectVersionsLinearly(
      List<Change> current, KeyWords.Range range, List<Version> result) {
    long[] words = getKeyWords(current);
    for (int index = range.findCandidate(words, 0);
        index >= 0;
        index = range.findCandidate(words, index + 1)) {
      if (current.get(index) instanceof Version version && range.contains(version.key())) {
        result.add(version);
      }
    }
  }

  private long[] getKeyWords(List<Change> current) {
    long[] words = keyWords;
    if (words == null) {
      words = KeyWords.encode(current);
      keyWords = words;
    }
    return words;
  }

  private Version[] getSortedVersions() {
    Version[] sorted = sortedVersions;
    if (sorted == null) {
      synchronized (this) {
        sorted = sortedVersions;
        if (sorted == null) {
          sorted = changes.stream().filter(Version.class::isInstance).toArray(Version[]::new);
          Arrays.sort(sorted, KEY_ORDER);
          sortedVersions = sorted;
        }
      }
    }
    return sorted;
  }

  private static int findLowerBound(Version[] sorted, byte[] key) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(sorted[middle].key(), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
