package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose rows in a snapshot are incomplete, because a transaction that is serialized
 * before the snapshot has yet to commit its writes. See journal/bulk-loads.md.
 *
 * <p>A fence is a key that names that transaction, which holds the table's exclusive lock and
 * deletes the fence in its commit. If it aborts, the fence has no effect. Fences change only
 * together with the schema version, by which they are cached. It is thread-safe.
 */
public final class ReadFences {
  private record Versioned(long schemaVersion, Map<Integer, Long> ownerIdsByTableOid) {}

  private static final Duration MAX_OUTCOME_WAIT = Duration.ofSeconds(5);
  private static final Duration OUTCOME_POLL_INTERVAL = Duration.ofMillis(2);

  private volatile @Nullable Versioned newest;

  ReadFences() {}

  public boolean hasFences(Transaction transaction) {
    return !getFences(transaction).isEmpty();
  }

  /**
   * Must follow the recording of {@code readIds}, and precede a serializable read of their rows. It
   * waits for the owners of their fences, and reruns or fails the statement if one has committed.
   *
   * @param remoteWait for a snapshot that can neither lock nor move: waits on the coordinator for
   *     the lock of a table, and returns whether it got it
   */
  public void checkReads(
      Transaction transaction, long[] readIds, @Nullable IntPredicate remoteWait) {
    Map<Integer, Long> fences = getFences(transaction);
    for (long readId : readIds) {
      Long ownerId = readId == (int) readId ? fences.get((int) readId) : null;
      if (ownerId == null || isVoid(transaction.getOutcome(ownerId))) {
        continue;
      }
      if (remoteWait != null) {
        if (!remoteWait.test((int) readId) || !isVoid(awaitOutcome(transaction, ownerId))) {
          throw createError();
        }
        continue;
      }
      transaction.lockTable(readId, TableLockMode.ACCESS_SHARE);
      transaction.advanceToNewestSchema();
      // A fence that remains beside this lock has an aborted owner, or is this transaction's.
      if (!ownerId.equals(getFences(transaction).get((int) readId))) {
        transaction.requestRerun();
        throw createError();
      }
    }
  }

  /** Waits until this node has applied the end of {@code ownerId}. */
  private static Outcome awaitOutcome(Transaction transaction, long ownerId) {
    long deadlineNanos = System.nanoTime() + MAX_OUTCOME_WAIT.toNanos();
    while (transaction.getOutcome(ownerId) == Outcome.IN_PROGRESS
        && System.nanoTime() - deadlineNanos < 0) {
      transaction.countWork(1);
      LockSupport.parkNanos(OUTCOME_POLL_INTERVAL.toNanos());
    }
    return transaction.getOutcome(ownerId);
  }

  private static boolean isVoid(Outcome outcome) {
    return outcome != Outcome.IN_PROGRESS && outcome != Outcome.COMMITTED;
  }

  private static SqlException createError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a long INSERT ... SELECT that precedes the snapshot writes the table");
  }

  /**
   * Fences {@code tableOids} for {@code ownerId}, which has locked them, and deletes the void
   * fences. The commit of {@code side} invalidates the earlier reads of those tables. Returns the
   * number of fences added.
   */
  public int addFences(Transaction side, long ownerId, List<Integer> tableOids) {
    side.lockSchemaForCommit();
    getFences(side)
        .forEach((oid, otherId) -> {
          if (isVoid(side.getOutcome(otherId)) && side.tryLock(getKey(oid), LockMode.EXCLUSIVE)) {
            side.delete(getKey(oid));
          }
        });
    for (int oid : tableOids) {
      side.put(
          getKey(oid), ByteBuffer.allocate(Long.BYTES).putLong(ownerId).array(), ColumnMasks.ALL);
      side.markAltered(oid);
    }
    side.markSchemaChanged();
    return tableOids.size();
  }

  public List<Integer> listOwnedTableOids(Transaction transaction, long ownerId) {
    Map<Integer, Long> fences = getFences(transaction);
    return fences.keySet().stream()
        .filter(oid -> Objects.equals(fences.get(oid), ownerId))
        .toList();
  }

  /** Must end the statement of each {@code transaction} that may have fences. */
  public void deleteOwnFences(Transaction transaction) {
    List<Integer> oids =
        getFences(transaction).isEmpty()
            ? List.of()
            : listOwnedTableOids(transaction, transaction.revealId());
    if (!oids.isEmpty()) {
      transaction.lockSchemaForCommit();
      oids.forEach(oid -> transaction.delete(getKey(oid)));
      transaction.markSchemaChanged();
    }
  }

  private static byte[] getKey(int tableOid) {
    return KeySpace.READ_FENCE.getPrefix(tableOid);
  }

  private Map<Integer, Long> getFences(Transaction transaction) {
    long schemaVersion = transaction.getSchemaVersion();
    Versioned cached = newest;
    if (cached != null && cached.schemaVersion == schemaVersion) {
      return cached.ownerIdsByTableOid;
    }
    Map<Integer, Long> fences = new HashMap<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(getKey(0), KeySpace.READ_FENCE.getEnd(), false)) {
      while (cursor.next()) {
        fences.put(KeySpace.getId(cursor.getKey()), ByteBuffer.wrap(cursor.getValue()).getLong());
      }
    }
    // A scan can advance a writer's snapshot.
    if (schemaVersion >= 0 && schemaVersion == transaction.getSchemaVersion()) {
      newest = new Versioned(schemaVersion, fences);
    }
    return fences;
  }
}
