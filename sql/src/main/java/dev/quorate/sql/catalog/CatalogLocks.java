package dev.quorate.sql.catalog;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;

/**
 * The locks of one statement that changes the catalog. The statement computes its change from the
 * catalog at its start, and locks afterwards. So it is rerun, with the locks, if a change that held
 * a conflicting lock has committed in between, whether or not the statement waited for it.
 */
final class CatalogLocks {
  private final CatalogStore store;
  private final Transaction transaction;
  private final String startStamp;
  private final CommittedLocks lastCommit;
  private final ChangeFootprint held = new ChangeFootprint();

  /** What other transactions have committed since the statement began, up to {@link #stamp}. */
  private ChangeFootprint concurrent = new ChangeFootprint();

  private String stamp;

  /** {@code lastCommit} is from before the statement took the catalog of {@code stamp}. */
  CatalogLocks(
      CatalogStore store, Transaction transaction, String stamp, CommittedLocks lastCommit) {
    this.lastCommit = lastCommit;
    startStamp = stamp;
    this.store = store;
    this.transaction = transaction;
    this.stamp = stamp;
  }

  ChangeFootprint getHeld() {
    return held;
  }

  boolean isEmpty() {
    return held.getModesByKey().isEmpty();
  }

  /**
   * Takes the locks of {@code footprint}.
   *
   * @param published the catalog at the statement's start, with the records that it has written
   */
  void acquire(ChangeFootprint footprint, Catalog published) {
    footprint
        .getModesByKey()
        .forEach((key, mode) -> {
          if (held.addLock(key, mode)) {
            transaction.getForUpdate(key.array(), mode, ColumnMasks.NONE);
          }
        });
    transaction.advanceToNewestSchema();
    String newestStamp = CatalogStore.readStamp(transaction);
    if (!newestStamp.equals(stamp)) {
      stamp = newestStamp;
      concurrent =
          ChangeFootprint.ofDifference(published, store.getCatalog(transaction))
              .addAll(lastCommit.collectBetween(startStamp, newestStamp));
    }
    // Earlier locks were checked when they were taken, and have kept conflicting changes out since.
    if (concurrent.conflictsWith(footprint)) {
      transaction.requestRerun();
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction changed a related definition");
    }
  }
}
