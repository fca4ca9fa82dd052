package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.spill.KeyBounds;
import dev.quorate.transaction.spill.SpilledTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The key ranges of the term's spilled commits. Their writes have no versions, so only a view that
 * includes such a commit has them, and what an entry knew before it may be obsolete. It is
 * thread-safe.
 */
public final class SpilledCommits {
  /** Beyond it, the two oldest commits of a table merge. */
  private static final int MAX_COMMITS_PER_TABLE = 16;

  private record TableCommit(long sequence, SpilledTable table) {}

  /** By table prefix, newest first. */
  private final NavigableMap<Long, List<TableCommit>> commitsByPrefix =
      new ConcurrentSkipListMap<>();

  private volatile long lastSequence;

  /** An upper bound of the LSNs of all spilled commits. */
  private volatile long maxLsn;

  private int unappliedCount;

  /** Precedes the publication of the commit {@code sequence} in the history. */
  synchronized void addCommit(long sequence, Map<Long, SpilledTable> tablesByPrefix) {
    unappliedCount++;
    maxLsn = Long.MAX_VALUE;
    tablesByPrefix.forEach((prefix, table) -> {
      List<TableCommit> commits = new ArrayList<>(commitsByPrefix.getOrDefault(prefix, List.of()));
      commits.addFirst(new TableCommit(sequence, table));
      if (commits.size() > MAX_COMMITS_PER_TABLE) {
        SpilledTable oldest = commits.removeLast().table();
        TableCommit next = commits.removeLast();
        commits.add(new TableCommit(next.sequence(), next.table().unite(oldest)));
      }
      commitsByPrefix.put(prefix, commits);
    });
    lastSequence = sequence;
  }

  /** Follows the apply of one commit, at or before {@code appliedLsn}. */
  public synchronized void markApplied(long appliedLsn) {
    if (--unappliedCount == 0) {
      maxLsn = appliedLsn;
    }
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the last commit after {@code sequence} that may have written {@code key}, or 0. */
  long findWriter(byte[] key, long sequence) {
    if (lastSequence <= sequence) {
      return 0;
    }
    for (TableCommit commit : listCommits(key)) {
      KeyBounds written = commit.table().writtenKeys();
      if (commit.sequence() > sequence && written != null && written.contains(key)) {
        return commit.sequence();
      }
    }
    return 0;
  }

  /** Returns false if no commit after {@code sequence} wrote in [{@code from}, {@code to}). */
  boolean mayBeWrittenAfter(long sequence, byte[] from, byte[] to) {
    return lastSequence > sequence
        && Arrays.compareUnsigned(from, to) < 0
        && commitsByPrefix
            .subMap(Keys.getTablePrefix(from), true, Keys.getTablePrefix(to), true)
            .values()
            .stream()
            .flatMap(List::stream)
            .anyMatch(commit ->
                commit.sequence() > sequence
                    && commit.table().writtenKeys() != null
                    && commit.table().writtenKeys().overlaps(from, to));
  }

  /** Returns false if no commit after {@code lsn} held the lock of {@code key}. */
  public boolean mayBeLockedAfter(byte[] key, long lsn) {
    return maxLsn > lsn
        && listCommits(key).stream().anyMatch(commit -> commit.table().lockedKeys().contains(key));
  }

  /** Returns false if every spilled commit is at or before {@code lsn}. */
  boolean mayHaveCommitAfter(long lsn) {
    return maxLsn > lsn;
  }

  private List<TableCommit> listCommits(byte[] key) {
    return commitsByPrefix.getOrDefault(Keys.getTablePrefix(key), List.of());
  }
}
