package dev.quorate.sql.builtin;

import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The advisory locks of one session, as row locks on keys that are never written.
 *
 * <p>Each session-level lock is held by a transaction of its own, which ends when the lock is
 * released. It therefore ends with the coordinator's term too. That transaction would conflict with
 * the session's, so one key cannot be locked at both levels at once.
 */
public final class AdvisoryLocks implements SessionState.Resource {
  private static final int MAX_SESSION_LOCK_COUNT = 10_000;

  /** The size of the transaction that holds a session-level lock. */
  private static final long HOLDER_BYTES = 2 << 10;

  /** The size of an element of {@link #transactionKeys}, with its undo action. */
  private static final long TRANSACTION_KEY_BYTES = 128;

  /** The one-argument and two-argument functions have separate keys. */
  public record Key(int databaseOid, long value, int argumentCount) {
    public static Key decode(byte[] key) {
      ByteBuffer input = ByteBuffer.wrap(key).position(KeySpace.PREFIX_LENGTH);
      long value = input.getLong();
      int databaseOid =
          input.hasRemaining()
              ? input.getInt(key.length - Integer.BYTES)
              : DatabaseDefinition.DEFAULT_OID;
      return new Key(databaseOid, value, KeySpace.getId(key));
    }

    byte[] encode() {
      byte[] key =
          ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + Long.BYTES)
              .put(KeySpace.ADVISORY_LOCK.getPrefix(argumentCount))
              .putLong(value)
              .array();
      return TableLayout.concatenate(key, DatabaseDefinition.createKeyPart(databaseOid));
    }
  }

  record Request(Key key, LockMode mode) {}

  private final Map<Key, Transaction> holders = new HashMap<>();
  private final Map<Request, Integer> holdCounts = new ConcurrentHashMap<>();
  private final Set<Key> transactionKeys = new HashSet<>();
  private final MemoryReservation holderMemory =
      MemoryBudget.PROCESS.createReservation(MemoryUse.SESSIONS, null);

  /** The net change of {@link #holdCounts} in the running transaction, without zeros. */
  private final Map<Request, Integer> holdCountChanges = new HashMap<>();

  /** Returns the arguments of the function that locked {@code encodedKey}. */
  public static String formatKey(byte[] encodedKey) {
    Key key = Key.decode(encodedKey);
    long value = key.value();
    return key.argumentCount() == 1
        ? Long.toString(value)
        : (int) (value >> Integer.SIZE) + ", " + (int) value;
  }

  /**
   * Returns whether {@code session} holds a session-level lock, which a failover would lose. A
   * worker may be running its statement meanwhile.
   */
  public static boolean isHoldingSessionLocks(SessionState session) {
    AdvisoryLocks locks = session.findResource(AdvisoryLocks.class);
    return locks != null && !locks.holdCounts.isEmpty();
  }

  /**
   * Restores the hold counts that {@code session} had before its transaction, so that a retry does
   * not count twice. A lock that the transaction released entirely stays released.
   */
  public static void undoSessionLockChanges(SessionState session) {
    AdvisoryLocks locks = session.findResource(AdvisoryLocks.class);
    if (locks == null) {
      return;
    }
    Map<Request, Integer> changes = Map.copyOf(locks.holdCountChanges);
    changes.forEach((request, change) -> {
      // A mode that was released entirely may have passed to another session.
      if (locks.holdCounts.containsKey(request)) {
        locks.changeHoldCount(request, -change);
      }
    });
    changes.keySet().forEach(request -> locks.releaseUnusedModes(request.key()));
  }

  boolean lockForTransaction(ExecutionContext context, Request request, boolean isWaiting) {
    refuseBothLevels(holders.containsKey(request.key()));
    Transaction transaction = context.getTransaction();
    if (!acquire(transaction, request, isWaiting)) {
      return false;
    }
    // The caller is about to read what the previous holder wrote.
    transaction.refreshSnapshotUnlessStaleReader();
    transaction.dependOnEarlierCommits();
    if (transactionKeys.add(request.key())) {
      context.getSession().addUndoAction(() -> transactionKeys.remove(request.key()));
      transaction.reserveMemory(TRANSACTION_KEY_BYTES);
    }
    return true;
  }

  boolean lockForSession(ExecutionContext context, Request request, boolean isWaiting) {
    Key key = request.key();
    refuseBothLevels(transactionKeys.contains(key));
    context.getTransaction().forbidRerun();
    if (!holders.containsKey(key) && holders.size() >= MAX_SESSION_LOCK_COUNT) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "a session cannot hold more than " + MAX_SESSION_LOCK_COUNT + " advisory locks");
    }
    holderMemory.resize(HOLDER_BYTES * (holders.size() + 1L));
    Transaction holder =
        holders.computeIfAbsent(key, _ -> context.getTransaction().beginInSameLockGroup());
    try {
      boolean isHeld =
          SideTransactions.runStatement(context, holder, () -> acquire(holder, request, isWaiting));
      if (isHeld) {
        changeHoldCount(request, 1);
        preventWrapperRetry(context);
        context.getTransaction().dependOnEarlierCommits();
      }
      return isHeld;
    } finally {
      holder.keepOnlyLocks();
      releaseUnusedModes(key);
    }
  }

  boolean unlock(ExecutionContext context, Request request) {
    context.getTransaction().forbidRerun();
    if (!holdCounts.containsKey(request)) {
      String modeName = request.mode() == LockMode.FAIR_SHARE ? "ShareLock" : "ExclusiveLock";
      context.addNotice(
          new Notice(
              Notice.Severity.WARNING,
              SqlState.WARNING,
              "you don't own a lock of type " + modeName));
      return false;
    }
    if (holdCounts.getOrDefault(request, 0) == 1 && wasHeldBeforeTransaction(request)) {
      context.startIrreversibleEffect();
    }
    changeHoldCount(request, -1);
    preventWrapperRetry(context);
    releaseUnusedModes(request.key());
    return true;
  }

  void unlockAll(ExecutionContext context) {
    if (holdCounts.keySet().stream().anyMatch(this::wasHeldBeforeTransaction)) {
      context.startIrreversibleEffect();
    } else if (!holdCounts.isEmpty()) {
      context.getTransaction().forbidRerun();
    }
    close();
  }

  /**
   * The JDBC wrapper repeats a block of its own without {@link #undoSessionLockChanges}. A
   * routine's change counts as irreversible outside a block too.
   */
  private static void preventWrapperRetry(ExecutionContext context) {
    SessionState session = context.getSession();
    if ((session.isInTransactionBlock() || context.isNested())
        && session.getSettings().isWrapperSession()) {
      session.markIrreversibleEffect();
    }
  }

  /** If so, a retry of a transaction that has released it would run without it. */
  private boolean wasHeldBeforeTransaction(Request request) {
    return holdCounts.getOrDefault(request, 0) > holdCountChanges.getOrDefault(request, 0);
  }

  @Override
  public void resetTransactionState() {
    transactionKeys.clear();
    holdCountChanges.clear();
  }

  @Override
  public void close() {
    holders.values().forEach(SideTransactions::abandon);
    holders.clear();
    holderMemory.close();
    holdCounts.clear();
    holdCountChanges.clear();
  }

  private void changeHoldCount(Request request, int change) {
    for (Map<Request, Integer> counts : List.of(holdCounts, holdCountChanges)) {
      counts.merge(request, change, (count, _) -> count + change == 0 ? null : count + change);
    }
  }

  private void releaseUnusedModes(Key key) {
    Transaction holder = holders.get(key);
    if (holder == null || holdCounts.containsKey(new Request(key, LockMode.EXCLUSIVE))) {
      return;
    }
    if (holdCounts.containsKey(new Request(key, LockMode.FAIR_SHARE))) {
      holder.downgradeLock(key.encode(), LockMode.FAIR_SHARE);
    } else {
      holders.remove(key);
      SideTransactions.abandon(holder);
    }
    holderMemory.forceResize(HOLDER_BYTES * holders.size());
  }

  private static boolean acquire(Transaction transaction, Request request, boolean isWaiting) {
    if (!isWaiting) {
      return transaction.tryLock(request.key().encode(), request.mode());
    }
    transaction.getForUpdate(request.key().encode(), request.mode(), ColumnMasks.NONE);
    return true;
  }

  private static void refuseBothLevels(boolean isHeldAtOtherLevel) {
    if (isHeldAtOtherLevel) {
      throw SqlException.unsupported(
          "holding one advisory lock at both session and transaction level");
    }
  }
}
