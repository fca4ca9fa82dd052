package dev.quorate.sql.executor;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one partition, and the position of the current row among them. Rows are read only as
 * far as some call looks ahead, so {@code row_number()} under a LIMIT reads little.
 */
final class WindowPartition {
  final SpillingRowList rows;
  final RowOrder order;
  private final SpillingRowList.Reader currentReader;
  private final SpillingRowList.Reader peerReader;

  /** Gives the next row of the partition, or null after the last. */
  private final Supplier<Object @Nullable []> source;

  private boolean isComplete;
  long rowIndex = -1;
  Object[] row = {};

  /** The index of the current row's first peer. */
  long peerStart;

  long peerGroupIndex = -1;
  private long peerEnd;

  WindowPartition(SpillingRowList rows, RowOrder order, Supplier<Object @Nullable []> source) {
    this.rows = rows;
    this.order = order;
    this.source = source;
    this.currentReader = rows.createReader();
    this.peerReader = rows.createReader();
  }

  boolean advanceRow() {
    if (!hasRow(++rowIndex)) {
      return false;
    }
    Object[] previous = row;
    row = currentReader.getRow(rowIndex);
    if (rowIndex == 0 || order.compare(previous, row) != 0) {
      peerStart = rowIndex;
      peerGroupIndex++;
    }
    return true;
  }

  boolean hasRow(long index) {
    return index >= 0 && clampCount(index + 1) > index;
  }

  /** Returns the lesser of {@code count} and the number of rows in the partition. */
  long clampCount(long count) {
    while (rows.getRowCount() < count && !isComplete) {
      Object[] next = source.get();
      if (next == null) {
        isComplete = true;
      } else {
        rows.add(next);
      }
    }
    return Math.min(count, rows.getRowCount());
  }

  long getRowCount() {
    return clampCount(Long.MAX_VALUE);
  }

  /** Returns the index after the current row's last peer. */
  long getPeerEnd() {
    if (peerEnd <= rowIndex) {
      peerEnd = findPeerEnd(rowIndex, peerReader);
    }
    return peerEnd;
  }

  /** Returns the index after the last peer of the row at {@code start}. */
  long findPeerEnd(long start, SpillingRowList.Reader reader) {
    Object[] first = reader.getRow(start);
    long end = start + 1;
    while (hasRow(end) && order.compare(first, reader.getRow(end)) == 0) {
      end++;
    }
    return end;
  }
}
