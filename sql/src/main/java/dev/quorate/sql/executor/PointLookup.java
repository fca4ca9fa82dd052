package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row that has one primary key.
 *
 * @param lock if not null, the key is locked and its newest version is read
 */
public record PointLookup(
    TableReader reader,
    Counters<RelationCounter> counters,
    KeyBounds bounds,
    @Nullable Scalar filter,
    LockRows.@Nullable Lock lock,
    Supplier<OperatorDescription> description)
    implements Operator {
  /** Returns a lookup that locks the key, and decodes the columns of {@code lockedReader}. */
  public PointLookup withLock(LockRows.Lock newLock, TableReader lockedReader) {
    return new PointLookup(
        lockedReader,
        counters,
        bounds,
        filter,
        newLock,
        () -> describe().withDetail("Lock", newLock.mode()));
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new Cursor() {
      private boolean isFinished;

      @Override
      public boolean next() {
        if (isFinished) {
          return false;
        }
        isFinished = true;
        return readRow(frame, context);
      }
    };
  }

  private boolean readRow(Object[] frame, QueryContext context) {

    counters.increment(RelationCounter.SCANS);
    byte[] key = bounds.computeKey(frame, context);
    if (key == null) {
      return false;
    }
    byte[] value;
    if (lock == null) {
      value = context.getReader().get(key, reader.columnMask());
    } else {
      Transaction transaction = context.getTransaction();
      transaction.lockTable(lock.tableOid(), TableLockMode.WRITE);
      LockRows.lockPartition(reader, key, transaction);
      value =
          lock.skipsWrittenRow(transaction, key)
              ? null
              : transaction.findForUpdate(key, lock.mode(), lock.revealedMask());
    }
    if (value == null) {
      return false;
    }
    counters.increment(RelationCounter.READ_ROWS);
    reader.loadRow(key, value, frame);
    return filter == null || filter.test(frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return description.get();
  }
}
