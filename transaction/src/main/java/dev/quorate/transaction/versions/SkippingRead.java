package dev.quorate.transaction.versions;

import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.locks.LockModes;
import java.util.ArrayList;
import java.util.List;

/**
 * A SKIP LOCKED scan in {@code mode} by {@code transactionId}. The predicate of {@code range}
 * accepts the rows whose addition would change its result.
 */
public record SkippingRead(RangeRead range, long transactionId, LockMode mode) {
  /** Returns whether the commits after {@code from} up to {@code to} are kept and add no row. */
  static boolean holdBetween(
      List<SkippingRead> scans, Commit from, Commit to, RowTable rows, History history) {
    if (scans.isEmpty() || from.sequence == to.sequence) {
      return true;
    }
    List<Commit> commits = View.listCommits(from, to);
    if (commits == null) {
      return false;
    }
    for (Commit commit : commits) {
      if (scans.stream().anyMatch(scan -> scan.wouldReturnRowOf(commit, to, rows))) {
        return false;
      }
    }
    return !history.isPrunedAfter(from)
        && scans.stream()
            .noneMatch(scan ->
                rows.spilledCommits.mayBeWrittenAfter(
                    from.sequence, scan.range.from, scan.range.to));
  }

  /**
   * Returns whether {@code commit} adds a row that the scan would return if it ran at {@code to}.
   */
  private boolean wouldReturnRowOf(Commit commit, Commit to, RowTable rows) {
    for (Version addition : listAdditions(commit)) {
      Version current = addition.entry.findCommitted(to);
      if (current == null
          || (range.matches(current.key(), current.value()) && !isLockedByOther(current, rows))) {
        return true;
      }
    }
    return false;
  }

  private List<Version> listAdditions(Commit commit) {
    List<Version> versions = new ArrayList<>();
    commit.collectVersions(range.getRange(), versions);
    versions.removeIf(version ->
        !version.conflictsWith(range.columnMask) || !range.matches(version.key(), version.value()));
    return versions;
  }

  /** The row's writer has committed, so a lock that it has yet to release does not count. */
  private boolean isLockedByOther(Version current, RowTable rows) {
    return rows.listConflictingHolders(current.entry, LockModes.of(mode)).stream()
        .anyMatch(
            holderId -> holderId != transactionId && holderId != current.commit.transactionId);
  }
}
