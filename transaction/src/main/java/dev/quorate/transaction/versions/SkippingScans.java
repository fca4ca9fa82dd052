package dev.quorate.transaction.versions;

import java.util.List;

/**
 * Validates the scans of SKIP LOCKED, which only an added row invalidates.
 *
 * <p>A queue gains rows all the time, so a commit passes additions where it can be ordered before
 * them. The transaction has read nothing later than its snapshot, which precedes the first
 * addition. So a cycle needs a commit since then that read what the transaction writes, or one that
 * is itself ordered before earlier commits. See journal/skip-locked.md.
 */
final class SkippingScans {
  private SkippingScans() {}

  /** Returns whether the commits after {@code from} up to {@code to} are kept and add no row. */
  static boolean holdBetween(
      List<SkippingRead> scans, Commit from, Commit to, RowTable rows, History history) {
    if (scans.isEmpty() || from.sequence == to.sequence) {
      return true;
    }
    List<Commit> commits = View.listCommits(from, to);
    return commits != null
        && commits.stream().noneMatch(commit -> addsRow(commit, scans, to, rows))
        && history.isCompleteAfter(from);
  }

  /** Returns whether {@code writer} may commit after {@code to}, if it may after {@code from}. */
  static boolean allowCommit(
      List<SkippingRead> scans,
      Commit writer,
      Commit from,
      Commit to,
      RowTable rows,
      History history) {
    if (scans.isEmpty() || from.sequence == to.sequence) {
      return true;
    }
    List<Commit> commits = View.listCommits(from, to);
    if (commits == null) {
      return false;
    }
    for (Commit commit : commits) {
      if (addsRow(commit, scans, to, rows)) {
        if (commit.hasSkippedAddition) {
          return false;
        }
        writer.hasSkippedAddition = true;
      }
      ReadSet reads = commit.reads;
      if (writer.hasSkippedAddition && reads != null && reads.isOverwrittenBy(writer, rows)) {
        return false;
      }
    }
    return history.isCompleteAfter(from);
  }

  private static boolean addsRow(
      Commit commit, List<SkippingRead> scans, Commit to, RowTable rows) {
    for (SkippingRead scan : scans) {
      if (scan.wouldReturnRowOf(commit, to, rows)) {
        return true;
      }
    }
    return false;
  }
}
