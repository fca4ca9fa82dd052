package dev.quorate.transaction;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The table locks and the schema version of a running statement. */
public interface SchemaOperations {

  /**
   * Declares a use of a table; call it in every statement before touching the table's keys. It is
   * cheap when repeated.
   */
  void lockTable(long tableId, TableLockMode mode);

  /**
   * Returns a number that identifies the catalog as this transaction sees it, the same on every
   * node. It is negative, and private to the transaction, after {@link #markSchemaEdited}.
   */
  long getSchemaVersion();

  /**
   * Returns the newest schema version that this node has, if the snapshot is from an earlier
   * statement and may have privileges that were withdrawn since, and otherwise {@link
   * #getSchemaVersion}.
   */
  default long getLaterSchemaVersion() {
    return getSchemaVersion();
  }

  /**
   * Runs {@code reader}, which only reads the catalog, at or after {@link #getLaterSchemaVersion}.
   */
  default <T> T readLaterSchema(Supplier<T> reader) {
    return reader.get();
  }

  /**
   * Takes {@link TableLockMode#WRITE} on a partition of a table that the statement has locked so.
   * Only a change of that partition reruns the statement.
   */
  default void lockPartition(long partitionId) {
    lockTable(partitionId, TableLockMode.WRITE);
  }

  /**
   * Declares that the running statement holds values with the fields of {@code typeId}. It is rerun
   * if a statement within it would see another transaction's change of them.
   */
  default void pinDefinition(long typeId) {}

  /** Excludes all other schema changes until the transaction ends, and refreshes the snapshot. */
  void lockSchema();

  /**
   * Takes the schema lock in the mode that other schema changes share, and moves to the newest
   * schema. From here on, a schema change reruns the statement only if it alters what the statement
   * has recorded. So the caller must lock what it changes, and look for conflicts itself.
   */
  void lockSchemaShared();

  /**
   * Is {@link #lockSchemaShared} for a change that is made from the database {@code databaseId}.
   *
   * @param isExclusive whether to exclude that database's other changes until the transaction ends
   */
  default void lockDatabaseSchema(long databaseId, boolean isExclusive) {
    lockSchemaShared();
  }

  /**
   * Precedes a change of an object that all databases share, and follows {@link
   * #lockDatabaseSchema}. It waits only for {@link #protectCatalogReads}.
   */
  default void lockSharedObjects() {}

  /** Orders this commit among those that change the schema, and moves to the newest schema. */
  void lockSchemaForCommit();

  /** Moves to the newest schema, after {@link #lockSchemaShared}. */
  void advanceToNewestSchema();

  /**
   * Declares a read that any schema change in its database invalidates. If a serializable
   * transaction also changes the schema, and no other does, it then keeps the others waiting
   * instead of losing to them.
   *
   * @param includesSharedObjects whether a change of a shared object invalidates it too
   */
  default void protectCatalogReads(boolean includesSharedObjects) {}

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

  /**
   * Releases the table locks that only discarded attempts of the statement took, except those in
   * {@link TableLockMode#WRITE}. The statement must need no further lock.
   */
  default void releaseDiscardedTableLocks() {}

  /** Opens the newest commit for a long check that does not keep writers out. */
  SnapshotReader openSnapshotReader();

  /**
   * Gives the schema a private version and exposes the writes so far; call it after catalog writes.
   * Unless those are undone, {@link #markSchemaChanged} must precede the commit.
   *
   * @param edits the caller's record of its changes, which {@link #findSchemaEdits} returns
   */
  void markSchemaEdited(Object edits);

  default @Nullable Object findSchemaEdits() {
    return null;
  }

  /**
   * Returns the table prefixes of the keys that have been put or deleted since the last call. The
   * caller must log them next, since a rollback of that write also undoes the call.
   */
  default List<byte[]> takeWrittenPrefixes() {
    return List.of();
  }

  /** Makes the commit give the schema a new version. It takes the lock for the commit. */
  void markSchemaChanged();

  /**
   * Makes the commit invalidate the transactions that have used {@code objectId} with {@link
   * TableLockMode#READ}, as {@link TableLockMode#EXCLUSIVE} does, but takes no lock. The ID can
   * stand for any part of the catalog. Call it together with {@link #markSchemaChanged}.
   */
  void markAltered(long objectId);

  default boolean isMarkedAltered(long objectId) {
    return false;
  }

  /** Marks the new {@code objectId} until this transaction ends. */
  void markUncommitted(long objectId);

  default boolean hasUncommittedMark() {
    return false;
  }

  default boolean isMarkedUncommitted(long objectId) {
    return false;
  }
}
