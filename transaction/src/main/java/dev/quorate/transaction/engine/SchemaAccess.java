package dev.quorate.transaction.engine;

import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.locks.LockModes;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.RowTable;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The table locks of one read-write transaction, and the schema version that it sees. */
final class SchemaAccess {
  private static final Key SCHEMA_KEY = new Key(ReservedKeys.SCHEMA_VERSION);

  /** A change of a shared object holds INTENT_WRITE, and a protected read of them FAIR_SHARE. */
  private static final Key SHARED_OBJECTS_KEY = new Key(ReservedKeys.forDatabaseLock(0));

  private static final AtomicLong LAST_PRIVATE_VERSION = new AtomicLong();

  private final RowTable rows;
  private final LockOwner locks;
  private final WriteSet writes;
  private final Set<Long> alteredTableIds = new HashSet<>();

  /** Zero unless the transaction has changed the schema. */
  private long privateVersion;

  /** The number of writes at the first change that has not been undone. */
  private int firstEditPosition;

  /**
   * Whether the snapshot may precede a schema change of a table whose intent lock is held. The
   * check that follows the lock can fail, and a rollback to a savepoint keeps the lock.
   */
  private boolean hasUncheckedIntentLock;

  private boolean holdsSchemaLock;

  /** The keys that are locked below the schema lock: of a database, or of the shared objects. */
  private @Nullable Set<Key> scopeKeys;

  private @Nullable Key databaseKey;
  private boolean hasReadDatabaseObjects;
  private boolean hasReadSharedObjects;

  /**
   * For a table that was redefined during the transaction and before its intent lock, the commit
   * that a plan must follow. An enclosing statement can be older than the one that took the lock.
   */
  private @Nullable Map<Long, Long> minPlanSequencesByTable;

  SchemaAccess(RowTable rows, LockOwner locks, WriteSet writes) {
    this.rows = rows;
    this.locks = locks;
    this.writes = writes;
  }

  boolean isChanged() {
    return privateVersion != 0;
  }

  Set<Long> getAlteredTableIds() {
    return alteredTableIds;
  }

  long getVersion(Snapshot snapshot) {
    Commit position = snapshot.getPosition();
    if (position.schemaSequence > snapshot.getView().base.sequence) {
      // The schema change is not applied yet, so it may not be durable.
      snapshot.dependOnAll();
    }
    return isChanged() ? privateVersion : position.schemaVersion;
  }

  /** Returns whether a lock was taken, or the moving snapshot may have become stale. */
  boolean lockTable(StatementRunner statements, long tableId, TableLockMode mode) {
    Snapshot snapshot = statements.getMovingSnapshot();
    switch (mode) {
      case READ -> {
        statements.getSnapshot().recordTable(tableId);
        return false;
      }
      case WRITE -> {
        return lockForWrite(statements, tableId, true);
      }
      case ACCESS_SHARE -> lockWeakly(snapshot, tableId, LockModes.ACCESS_SHARE);
      case ROW_SHARE -> lockWeakly(snapshot, tableId, LockModes.ROW_SHARE);
      case SHARE_UPDATE_EXCLUSIVE ->
          lockWeakly(snapshot, tableId, LockModes.SHARE_UPDATE_EXCLUSIVE);
      case SHARE -> lockStrongly(snapshot, tableId, LockModes.FAIR_SHARE);
      case SHARE_ROW_EXCLUSIVE -> lockStrongly(snapshot, tableId, LockModes.SHARE_ROW_EXCLUSIVE);
      case ROW_ACCESS_EXCLUSIVE -> lockStrongly(snapshot, tableId, LockModes.ROW_ACCESS_EXCLUSIVE);
      case EXCLUSIVE -> {
        lockStrongly(snapshot, tableId, LockModes.EXCLUSIVE);
        markLocked(snapshot, tableId);
      }
    }
    return true;
  }

  /**
   * Takes the intent lock, and has the result of {@link #lockTable}. The attempt becomes stale if
   * its plan precedes a redefinition of the table, whichever statement has taken the lock.
   *
   * @param needsNewestSchema whether any other schema change makes it stale too, if the lock is new
   *     and it can be rerun
   */
  boolean lockForWrite(StatementRunner statements, long tableId, boolean needsNewestSchema) {
    Snapshot snapshot = statements.getMovingSnapshot();
    if (locks.lockTableForWrite(tableId)) {
      hasUncheckedIntentLock = true;
      if (snapshot.getNewestSchemaSequence() > statements.getFirstSequence()) {
        if (minPlanSequencesByTable == null) {
          minPlanSequencesByTable = new HashMap<>();
        }
        minPlanSequencesByTable.put(tableId, snapshot.findLastRedefinition(tableId));
      }
    }
    boolean isNewLock = hasUncheckedIntentLock;
    if (isNewLock) {
      if (locks.pollTableWait()) {
        // As in PostgreSQL, a statement sees the writes of the table lock's previous holder.
        snapshot.advanceIfReadCommitted();
      }
      if (needsNewestSchema && !snapshot.outlastsUnrelatedChanges()) {
        snapshot.advanceIfSchemaChanged();
      }
      hasUncheckedIntentLock = false;
      snapshot.followSchemaChanges();
    }
    if (minPlanSequencesByTable != null
        && minPlanSequencesByTable.getOrDefault(tableId, 0L) > snapshot.getPlanSequence()) {
      snapshot.markStale();
      return true;
    }
    return isNewLock;
  }

  /**
   * Every schema change holds KEY_SHARE, and UPDATE while it commits. EXCLUSIVE keeps out all
   * others.
   */
  RowEntry lockSchema(int mode) {
    RowEntry entry = rows.acquire(locks, SCHEMA_KEY, mode);
    holdsSchemaLock = true;
    return entry;
  }

  /** Every change that is made from a database holds KEY_SHARE. */
  RowEntry lockDatabase(long databaseId, int mode) {
    var _ = lockSchema(LockModes.KEY_SHARE);
    Key key = new Key(ReservedKeys.forDatabaseLock(databaseId));
    RowEntry entry = rows.acquire(locks, key, mode);
    addScopeKey(key);
    databaseKey = key;
    return entry;
  }

  RowEntry lockSharedObjects() {
    RowEntry entry = rows.acquire(locks, SHARED_OBJECTS_KEY, LockModes.INTENT_WRITE);
    addScopeKey(SHARED_OBJECTS_KEY);
    return entry;
  }

  private void addScopeKey(Key key) {
    if (scopeKeys == null) {
      scopeKeys = new HashSet<>();
    }
    scopeKeys.add(key);
  }

  void protectCatalogReads(boolean includesSharedObjects) {
    hasReadDatabaseObjects = true;
    hasReadSharedObjects |= includesSharedObjects;
    tryExcludeOtherChanges();
  }

  /** A wait would be in vain, since the other change's commit invalidates the reads. */
  void tryExcludeOtherChanges() {
    if (databaseKey != null
        && hasReadDatabaseObjects
        && locks.tryAcquire(databaseKey, LockModes.EXCLUSIVE)
        && hasReadSharedObjects
        && locks.tryAcquire(SHARED_OBJECTS_KEY, LockModes.FAIR_SHARE)) {
      addScopeKey(SHARED_OBJECTS_KEY);
    }
  }

  boolean holdsSchemaLock() {
    return holdsSchemaLock;
  }

  boolean unlockIfUnchanged() {
    if (!holdsSchemaLock || isChanged()) {
      return false;
    }
    if (scopeKeys != null) {
      scopeKeys.forEach(key -> locks.downgrade(key, 0));
    }
    scopeKeys = null;
    databaseKey = null;
    locks.downgrade(SCHEMA_KEY, 0);
    holdsSchemaLock = false;
    return true;
  }

  void markChanged() {
    byte[] version = ByteBuffer.allocate(Long.BYTES).putLong(writes.commit.transactionId).array();
    writes.write(lockSchema(LockModes.UPDATE), ColumnMasks.ALL, version);
    markEdited();
  }

  void markEdited() {
    if (!isChanged()) {
      firstEditPosition = writes.size();
    }
    writes.expose();
    privateVersion = LAST_PRIVATE_VERSION.decrementAndGet();
  }

  /** Other nodes would not notice catalog records that commit without a new schema version. */
  void checkCommittable() {
    if (isChanged() && !writes.hasWritten(rows.find(SCHEMA_KEY))) {
      throw new IllegalStateException("markSchemaChanged must follow markSchemaEdited");
    }
  }

  /** Undone writes may have been to the catalog, so its private version must not be reused. */
  void onWritesUndone() {
    if (isChanged()) {
      privateVersion =
          writes.size() >= firstEditPosition ? LAST_PRIVATE_VERSION.decrementAndGet() : 0;
    }
  }

  private void lockWeakly(Snapshot snapshot, long tableId, int mode) {
    locks.lockTableWeakly(tableId, mode);
    if (!snapshot.keepsPlan()) {
      snapshot.advanceIfSchemaChanged();
    }
  }

  private void lockStrongly(Snapshot snapshot, long tableId, int mode) {
    locks.lockTableStrongly(tableId, mode);
    snapshot.advance();
    markLocked(snapshot, AlterationIds.getDefinitionId(tableId));
  }

  /** A stale attempt ends at its lock, and its rerun may find another table under the name. */
  private void markLocked(Snapshot snapshot, long id) {
    if (!snapshot.isStale()) {
      alteredTableIds.add(id);
    }
  }

  /** A mark vouches for its table's lock, which therefore stays. */
  void releaseDiscardedTableLocks() {
    locks.releaseDiscardedTableLocks(tableId ->
        alteredTableIds.contains(tableId)
            || alteredTableIds.contains(AlterationIds.getDefinitionId(tableId)));
  }
}
