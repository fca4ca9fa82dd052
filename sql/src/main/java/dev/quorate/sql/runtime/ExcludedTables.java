package dev.quorate.sql.runtime;

import dev.quorate.transaction.Transaction;
import java.util.HashSet;
import java.util.Set;

/**
 * The tables that one attempt at a client's statement has tried to lock against other writers. Its
 * nested statements share it, so a loop neither waits twice for a table nor starts a second timer.
 */
public final class ExcludedTables {
  private final Transaction transaction;
  private final Set<Integer> tableOids = new HashSet<>();
  private boolean hasTimer;
  private boolean hasChange;
  private boolean hasBuild;

  public ExcludedTables(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Is false for a side transaction, and for one that follows a procedure's COMMIT. */
  @SuppressWarnings("ReferenceEquality")
  boolean appliesTo(Transaction other) {
    return other == transaction;
  }

  /** Returns whether {@code tableOid} is new. */
  public boolean addTable(int tableOid) {
    return tableOids.add(tableOid);
  }

  /** Records that one of the tables is locked for an UPDATE or DELETE, which has no time limit. */
  public void markChange() {
    hasChange = true;
  }

  public boolean hasChange() {
    return hasChange;
  }

  /** Records that the statement fills new storage from a query. */
  public void markBuild() {
    hasBuild = true;
  }

  public boolean hasBuild() {
    return hasBuild;
  }

  /** Returns true only at the first call. */
  public boolean claimTimer() {
    boolean isFirst = !hasTimer;
    hasTimer = true;
    return isFirst;
  }
}
