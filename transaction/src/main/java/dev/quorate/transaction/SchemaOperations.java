package dev.quorate.transaction;

/** The table locks and the schema version of a running statement. */
public interface SchemaOperations {

  /**
   * Declares a use of a table; call it in every statement before touching the table's keys. It is
   * cheap when repeated.
   */
  void lockTable(long tableId, TableLockMode mode);

  /**
   * Returns a number that identifies the catalog as this transaction sees it, the same on every
   * node. It is negative, and private to the transaction, after {@link #markSchemaChanged}.
   */
  long getSchemaVersion();

  /** Serializes schema changes and refreshes the snapshot; call it before DDL reads the catalog. */
  void lockSchema();

  /**
   * Takes the schema lock for a statement that cannot be rerun. Its plan stays in use unless a
   * schema change has altered what it has recorded, so it must look up what it is going to change.
   */
  void lockSchemaKeepingPlan();

  /** Returns whether this transaction holds the schema lock. It needs no running statement. */
  default boolean holdsSchemaLock() {
    return false;
  }

  /** Releases the schema lock unless the schema has been changed; returns whether it did. */
  boolean unlockUnchangedSchema();

  /**
   * Waits for the end of the transactions that have {@link TableLockMode#WRITE} on a table now. It
   * is a lock wait that blocks no later writer. The statement must be in blocking mode.
   */
  void awaitTableWriters(long tableId);

  /** Opens the newest commit for a long check that does not keep writers out. */
  SnapshotReader openSnapshotReader();

  /** Gives the schema a new version and exposes the writes so far; call it after catalog writes. */
  void markSchemaChanged();

  /**
   * Makes the commit invalidate the transactions that have used {@code objectId} with {@link
   * TableLockMode#READ}, as {@link TableLockMode#EXCLUSIVE} does, but takes no lock. The ID can
   * stand for any part of the catalog. Call it together with {@link #markSchemaChanged}.
   */
  void markAltered(long objectId);

  /** Marks the new {@code objectId} until this transaction ends. */
  void markUncommitted(long objectId);

  default boolean isMarkedUncommitted(long objectId) {
    return false;
  }
}
