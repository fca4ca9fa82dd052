package dev.quorate.transaction.versions;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A summary of {@link #LENGTH} consecutive commits, with which a scan and its validation skip them
 * all. Visiting each commit costs several cache misses, and the number of commits to visit grows
 * with latency, so it would make an overload worse. See journal/large-data.md.
 */
final class CommitSpan {
  static final int LENGTH = 16;

  final Commit last;

  /** The {@link KeyWords} of the small commits. */
  private final long[] keyWords;

  final List<Commit> largeCommits;
  private final boolean altersTables;

  private CommitSpan(List<Commit> commits) {
    List<long[]> parts = new ArrayList<>(LENGTH);
    largeCommits = new ArrayList<>();
    boolean hasAlteration = false;
    for (Commit commit : commits) {
      hasAlteration |= !commit.alteredTableIds.isEmpty();
      long[] words = commit.findKeyWords();
      if (words == null) {
        largeCommits.add(commit);
      } else {
        parts.add(words);
      }
    }
    last = commits.getLast();
    keyWords = KeyWords.concatenate(parts);
    altersTables = hasAlteration;
  }

  /** Summarizes the commits after {@code first}, or returns null if any is missing or pruned. */
  static @Nullable CommitSpan createAfter(Commit first) {
    List<Commit> commits = new ArrayList<>(LENGTH);
    for (Commit commit = first; commits.size() < LENGTH; commits.add(commit)) {
      commit = commit.next;
      if (commit == null) {
        return null;
      }
    }
    return new CommitSpan(commits);
  }

  boolean maySmallCommitWriteIn(KeyWords.Range range) {
    return range.findCandidate(keyWords, 0) >= 0;
  }

  /**
   * Returns false only if no commit alters a table or conflicts with one of {@code reads}. As for
   * {@link Commit#collectVersions}, the caller must check afterwards that none was pruned.
   */
  boolean mayConflictWith(List<RangeRead> reads, List<Version> scratch) {
    if (altersTables) {
      return true;
    }
    for (RangeRead read : reads) {
      if (maySmallCommitWriteIn(read.getRange())) {
        return true;
      }
      for (Commit commit : largeCommits) {
        if (read.conflictsWith(commit, scratch)) {
          return true;
        }
      }
    }
    return false;
  }
}
