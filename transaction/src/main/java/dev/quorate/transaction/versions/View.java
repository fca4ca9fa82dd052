package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.ReferenceCounted;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.apply.AppliedSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row store as of one commit of the term. While a transaction holds a view, the history after
 * it is kept, unless that grows too large and the view is frozen.
 */
public final class View extends ReferenceCounted {
  public final AppliedSnapshot applied;
  public final RowSnapshot rows;

  /** The last commit that {@link #rows} holds. */
  public final Commit base;

  /**
   * Set, before any of them is pruned, to the commits after {@link #base} up to {@link
   * #lastWhileCurrent}. They suffice for any snapshot that was taken together with this view.
   */
  volatile @Nullable List<Commit> frozenCommits;

  // Used by the apply thread alone.
  Commit lastWhileCurrent;
  long supersededNanos;

  View(AppliedSnapshot applied, Commit base) {
    this.applied = applied;
    this.rows = applied.rows();
    this.base = base;
    lastWhileCurrent = base;
    rows.retain();
  }

  /** Returns the commits after {@link #base} up to {@code snapshot}, or null if any is gone. */
  public @Nullable List<Commit> getCommitsUpTo(Commit snapshot) {
    List<Commit> commits = frozenCommits == null ? listCommits(base, snapshot) : null;
    List<Commit> frozen = frozenCommits;
    if (commits != null || frozen == null) {
      return commits;
    }
    long count = snapshot.sequence - base.sequence;
    return count <= frozen.size() ? frozen.subList(0, (int) count) : null;
  }

  /**
   * Returns the commits after {@link #base} up to {@code snapshot}, or null if any is gone. It may
   * omit those that write no key in {@code range}.
   */
  @Nullable List<Commit> findWritersUpTo(Commit snapshot, KeyWords.Range range) {
    List<Commit> commits = new ArrayList<>();
    for (Commit commit = base; commit.sequence < snapshot.sequence; ) {
      CommitSpan span = commit.findNextSpan(snapshot);
      if (span != null && !span.maySmallCommitWriteIn(range)) {
        commits.addAll(span.largeCommits);
        commit = span.last;
        continue;
      }
      commit = commit.next;
      if (commit == null) {
        return getCommitsUpTo(snapshot);
      }
      commits.add(commit);
    }
    // A view is frozen before any commit after it is pruned, and a span can lack a pruned one's
    // keys.
    return frozenCommits == null ? commits : getCommitsUpTo(snapshot);
  }

  /** Returns the commits after {@code first} up to {@code last}, or null if any is pruned. */
  static @Nullable List<Commit> listCommits(Commit first, Commit last) {
    List<Commit> commits = new ArrayList<>();
    for (Commit commit = first; commit.sequence < last.sequence; commits.add(commit)) {
      commit = commit.next;
      if (commit == null) {
        return null;
      }
    }
    return commits;
  }

  @Override
  protected void free() {
    rows.close();
  }
}
