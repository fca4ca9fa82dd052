package dev.quorate.sql.executor;

import dev.quorate.sql.ast.Query;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Locks the current row of one table for each input row, and decodes its newest version. Rows that
 * were deleted meanwhile, or that the statement has written, are skipped.
 *
 * @param skipping how SKIP LOCKED is validated, if the scan of the table is not
 */
public record LockRows(
    Operator input,
    Lock lock,
    TableReader reader,
    Recheck recheck,
    SkippingScan.@Nullable Plan skipping)
    implements Operator {
  /** See {@link Transaction#getForUpdate} for {@code revealedMask}. */
  public record Lock(
      int tableOid,
      String tableName,
      LockMode mode,
      Query.WaitPolicy waitPolicy,
      long revealedMask,
      boolean isForModification) {
    /** Returns whether to skip the row {@code key}, which the statement has written. */
    boolean skipsWrittenRow(Transaction transaction, byte[] key) {
      return isForModification
          ? isAlreadyModified(transaction, key)
          : transaction.isWrittenByStatement(key);
    }
  }

  /**
   * What a row that changed since it was scanned must still satisfy.
   *
   * @param reader decodes at least the columns of {@code condition}
   * @param fixedPositions the columns that the input has used in other ways than in {@code
   *     condition}. If one has changed, a READ COMMITTED row needs a {@link FullRecheck}, and a
   *     serializable statement is rerun
   * @param isVolatile whether a {@link FullRecheck} calls a volatile function, whose result can
   *     change although no column has. Every updated READ COMMITTED row then needs one
   * @param scannedValueSlot gets the scanned value of a row that needs a full recheck, or else
   *     null.
   * @param fullRecheck true if it is left to a {@link RecheckRows}, after the locks of all tables
   */
  public record Recheck(
      Scalar condition,
      TableReader reader,
      int[] fixedPositions,
      boolean isVolatile,
      int scannedValueSlot,
      Scalar fullRecheck) {
    /** Returns whether the row {@code key}, now locked in {@code mode}, needs {@link #testRow}. */
    public boolean isNeeded(
        Transaction transaction, LockMode mode, byte[] key, byte[] value, byte[] scannedValue) {
      return !Arrays.equals(value, scannedValue)
          || (isVolatile && mode != LockMode.KEY_SHARE && transaction.isUpdatedAfterSnapshot(key));
    }

    /**
     * Loads {@code value}, the successor of {@code scannedValue}, and returns whether it qualifies.
     */
    public boolean testRow(
        byte[] key, byte[] value, byte[] scannedValue, Object[] frame, QueryContext context) {
      reader.loadRow(key, value, frame);
      RowCodec codec = reader.layout().getRowCodec(key);
      if ((isVolatile && context.getTransaction().rechecksChangedRows())
          || (fixedPositions.length > 0
              && !codec.hasIdenticalColumns(
                  codec.decode(value), codec.decode(scannedValue), fixedPositions))) {
        if (context.getTransaction().rechecksChangedRows()) {
          frame[scannedValueSlot] = scannedValue;
          return fullRecheck.test(frame, context);
        }
        context.getTransaction().requestRerun();
        return false;
      }
      return condition.test(frame, context);
    }
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    context.getTransaction().lockTable(lock.tableOid, TableLockMode.WRITE);
    SkippingScan scan = skipping == null ? null : SkippingScan.start(skipping, lock.mode, context);
    return new PipelineCursor(reader.protectSlots(input.open(frame, context), frame)) {
      @Override
      public boolean next() {
        while (source.next()) {
          if (scan == null ? lockRow(frame, context) : lockOrSkipRow(scan, frame, context)) {
            return true;
          }
        }
        if (scan != null) {
          scan.markExhausted();
        }
        return false;
      }

      @Override
      public void close() {
        if (scan != null) {
          scan.markClosed();
        }
        super.close();
      }
    };
  }

  /**
   * Returns whether the statement has written {@code key}, and so must skip that row. It throws if
   * a trigger or a function has, because skipping the row and writing it would both lose a change.
   */
  public static boolean isAlreadyModified(Transaction transaction, byte[] key) {
    if (!transaction.isWrittenByStatement(key)) {
      return false;
    }
    if (transaction.isWrittenByNestedStatement(key, 0)) {
      throw createTriggeredChangeError();
    }
    return true;
  }

  public static SqlException createTriggeredChangeError() {
    return new SqlException(
            SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
            "tuple to be updated or deleted was already modified by an operation triggered by the current command")
        .with(
            SqlException.Field.HINT,
            "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.");
  }

  private boolean lockOrSkipRow(SkippingScan scan, Object[] frame, QueryContext context) {
    Transaction transaction = context.getTransaction();
    byte[] key = (byte[]) frame[reader.keySlot()];
    byte[] scannedValue = (byte[]) frame[reader.getValueSlot()];
    lockPartition(reader, key, transaction);
    // The old key of a moved row may be another row's by now.
    boolean mayBeAvailable =
        transaction.followsMove(key)
            || (transaction.tryLockRow(key, lock.mode)
                && !transaction.isRemovedAfterSnapshot(key, scan::mayPassFilter));
    if (!mayBeAvailable || !lockRow(frame, context)) {
      scan.addSkippedRow(key);
      return false;
    }
    scan.addReturnedRow(
        key, scannedValue, !Arrays.equals(scannedValue, (byte[]) frame[reader.getValueSlot()]));
    return true;
  }

  private boolean lockRow(Object[] frame, QueryContext context) {
    Transaction transaction = context.getTransaction();
    byte[] key = (byte[]) frame[reader.keySlot()];
    byte[] scannedValue = (byte[]) frame[reader.getValueSlot()];
    lockPartition(reader, key, transaction);
    frame[recheck.scannedValueSlot] = null;
    LockedRow row =
        transaction.lockRow(
            key,
            scannedValue,
            lock.mode,
            lock.revealedMask,
            currentKey ->
                isInSamePartition(transaction, key, currentKey)
                    && !lock.skipsWrittenRow(transaction, currentKey)
                    && tryLock(currentKey, transaction));
    if (row == null) {
      return false;
    }
    reader.loadRow(row.key(), row.value(), frame);
    return !recheck.isNeeded(transaction, lock.mode, row.key(), row.value(), scannedValue)
        || recheck.testRow(row.key(), row.value(), scannedValue, frame, context);
  }

  /** Takes the intent lock of the partition of {@code key}, if {@code reader} has partitions. */
  static void lockPartition(TableReader reader, byte[] key, Transaction transaction) {
    PartitionTree partitions = reader.layout().getPartitions();
    if (partitions != null) {
      transaction.lockPartition(partitions.getLeaf(key).getTable().oid());
    }
  }

  /**
   * Returns false, and reruns the statement, if another transaction has moved the row that was
   * scanned as {@code scannedKey} to another partition. The plan may not know that one.
   */
  public static boolean isInSamePartition(
      Transaction transaction, byte[] scannedKey, byte[] currentKey) {
    if (KeySpace.getId(scannedKey) != KeySpace.getId(currentKey)) {
      transaction.requestRerun();
      return false;
    }
    return true;
  }

  private boolean tryLock(byte[] key, Transaction transaction) {
    if (lock.waitPolicy == Query.WaitPolicy.WAIT || transaction.tryLockRow(key, lock.mode)) {
      return true;
    }
    if (lock.waitPolicy == Query.WaitPolicy.NOWAIT) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE,
          "could not obtain lock on row in relation \"" + lock.tableName + "\"");
    }
    return false;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("LockRows", input);
  }
}
