package dev.quorate.sql.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The locks that one schema change held when it began to commit. Its records do not show those that
 * only protected its reads. Each instance links to the next, so it is kept only while a statement
 * that began before it is running.
 */
final class CommittedLocks {
  private final String stamp;
  private final ChangeFootprint footprint;
  private volatile @Nullable CommittedLocks next;

  CommittedLocks(String stamp, ChangeFootprint footprint) {
    this.stamp = stamp;
    this.footprint = footprint;
  }

  /** Links and returns the locks of the change that gets {@code nextStamp}. */
  CommittedLocks append(String nextStamp, ChangeFootprint nextFootprint) {
    CommittedLocks appended = new CommittedLocks(nextStamp, nextFootprint);
    next = appended;
    return appended;
  }

  /**
   * Returns the locks of the changes from this one on that follow {@code oldStamp}, up to {@code
   * newStamp}. Those of a commit that failed may be included.
   */
  ChangeFootprint collectBetween(String oldStamp, String newStamp) {
    ChangeFootprint union = new ChangeFootprint();
    for (CommittedLocks change = this; change != null; change = change.next) {
      union =
          change.stamp.equals(oldStamp) ? new ChangeFootprint() : union.addAll(change.footprint);
      if (change.stamp.equals(newStamp)) {
        break;
      }
    }
    return union;
  }
}
