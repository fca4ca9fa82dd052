package dev.quorate.sql.executor;

/** The rows of one partition, and the position of the current row and its peers among them. */
final class WindowPartition {
  final RowStore rows;
  final RowOrder order;
  final long rowCount;
  private final RowStore.Reader currentReader;
  private final RowStore.Reader peerReader;
  long rowIndex = -1;
  Object[] row = {};

  /** The current row's peers are [{@code peerStart}, {@code peerEnd}). */
  long peerStart;

  long peerEnd;
  long peerGroupIndex = -1;

  WindowPartition(RowStore rows, RowOrder order) {
    this.rows = rows;
    this.order = order;
    this.rowCount = rows.getRowCount();
    this.currentReader = rows.createReader();
    this.peerReader = rows.createReader();
  }

  boolean advanceRow() {
    if (++rowIndex >= rowCount) {
      return false;
    }
    row = currentReader.getRow(rowIndex);
    if (rowIndex == peerEnd) {
      peerStart = rowIndex;
      peerEnd = findPeerEnd(rowIndex, peerReader);
      peerGroupIndex++;
    }
    return true;
  }

  /** Returns the index after the last peer of the row at {@code start}. */
  long findPeerEnd(long start, RowStore.Reader reader) {
    Object[] first = reader.getRow(start);
    long end = start + 1;
    while (end < rowCount && order.compare(first, reader.getRow(end)) == 0) {
      end++;
    }
    return end;
  }
}
