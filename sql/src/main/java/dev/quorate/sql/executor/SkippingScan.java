package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.DetachedContext;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.RowPredicate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a SKIP LOCKED {@link LockRows} has seen. As a predicate, it accepts the rows that
 * would have changed the result: those that satisfy the filter, were not skipped, and sort before
 * the row at which the consumer stopped.
 */
public final class SkippingScan implements RowPredicate {
  /**
   * The parts of the query that can be evaluated on a row of the locked table alone.
   *
   * @param reader decodes the columns of all conditions and sort keys
   * @param order null if the rows come in an order that depends on more than the row
   */
  public record Plan(TableReader reader, Scalar filter, @Nullable List<OrderKey> order) {}

  private static final long KEY_BYTES = 100;

  private final Plan plan;
  private final Object[] parameters;
  private final long retainedBytes;
  private final Set<Key> skippedKeys = new HashSet<>();

  /** Returned rows that changed after they were sorted, and so may be out of order. */
  private final Set<Key> changedKeys = new HashSet<>();

  private byte @Nullable [] lastKey;
  private byte @Nullable [] lastValue;
  private boolean isExhausted;
  private boolean isClosed;

  private SkippingScan(Plan plan, Object[] parameters, long retainedBytes) {
    this.retainedBytes = retainedBytes;
    this.plan = plan;
    this.parameters = parameters;
  }

  /** Returns a scan that the transaction of {@code context} will validate. */
  static SkippingScan start(Plan plan, LockMode mode, QueryContext context) {
    SkippingScan scan =
        new SkippingScan(plan, context.getParameters(), context.retainCondition(plan.filter()));
    TableReader reader = plan.reader();
    PartitionTree partitions = reader.layout().getPartitions();
    for (TableLayout layout :
        partitions == null
            ? List.of(reader.layout())
            : partitions.listLeaves().stream().map(PartitionTree::getLayout).toList()) {
      context
          .getTransaction()
          .recordSkippingScan(
              layout.getStartKey(), layout.getEndKey(), mode, reader.columnMask(), scan);
    }
    return scan;
  }

  void addSkippedRow(byte[] key) {
    skippedKeys.add(new Key(key));
  }

  void addReturnedRow(byte[] key, byte[] scannedValue, boolean hasChanged) {
    lastKey = key;
    lastValue = scannedValue;
    if (hasChanged) {
      changedKeys.add(new Key(key));
    }
  }

  void markExhausted() {
    isExhausted = true;
  }

  void markClosed() {
    isClosed = true;
  }

  /** Returns false only if the row is known to fail the query's conditions. */
  boolean mayPassFilter(byte[] key, byte[] value) {
    try {
      return plan.filter().test(decodeRow(key, value), new DetachedContext(parameters));
    } catch (SqlException e) {
      return true;
    }
  }

  @Override
  public boolean matches(byte[] key, byte[] value) {
    Key hashedKey = new Key(key);
    if (skippedKeys.contains(hashedKey) || !mayPassFilter(key, value)) {
      return false;
    }
    List<OrderKey> order = plan.order();
    if (isExhausted || !isClosed || order == null || lastKey == null || lastValue == null) {
      return true;
    }
    return changedKeys.contains(hashedKey)
        || new RowOrder(order)
                .compare(
                    computeSortKey(order, key, value), computeSortKey(order, lastKey, lastValue))
            < 0;
  }

  @Override
  public long estimateBytes() {
    return retainedBytes + KEY_BYTES * (skippedKeys.size() + changedKeys.size());
  }

  private Object[] computeSortKey(List<OrderKey> order, byte[] key, byte[] value) {
    return Scalars.evaluateAll(
        OrderKey.getValues(order), decodeRow(key, value), new DetachedContext(parameters));
  }

  private Object[] decodeRow(byte[] key, byte[] value) {
    Object[] frame = new Object[plan.reader().getValueSlot() + 1];
    plan.reader().loadRow(key, value, frame);
    return frame;
  }
}
