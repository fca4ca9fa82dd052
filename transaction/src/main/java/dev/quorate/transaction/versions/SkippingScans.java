package dev.quorate.transaction.versions;

import java.util.ArrayList;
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
  static boolean holdBetween(List<RangeRead> scans, Commit from, Commit to, History history) {
    if (scans.isEmpty() || from.sequence == to.sequence) {
      return true;
    }
    List<Commit> commits = View.listCommits(from, to);
    List<Version> scratch = new ArrayList<>();
    return commits != null
        && commits.stream().noneMatch(commit -> addsRow(commit, scans, scratch))
        && history.isCompleteAfter(from);
  }

  /** Returns whether {@code writer} may commit after {@code to}, if it may after {@code from}. */
  static boolean allowCommit(
      List<RangeRead> scans,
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
    List<Version> scratch = new ArrayList<>();
    for (Commit commit : commits) {
      if (addsRow(commit, scans, scratch)) {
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

  private static boolean addsRow(Commit commit, List<RangeRead> scans, List<Version> scratch) {
    for (RangeRead scan : scans) {
      if (scan.gainsRowFrom(commit, scratch)) {
        return true;
      }
    }
    return false;
  }
}
