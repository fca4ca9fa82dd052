package dev.quorate.sql.table;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Table;
import java.util.Arrays;
import java.util.List;

/** Maps between the column positions of a partitioned table and those of a partition below it. */
public final class ColumnMap {
  public static final ColumnMap IDENTITY = new ColumnMap(new int[0], 0);

  /** By the parent's position; -1 for a dropped column. */
  private final int[] partitionPositions;

  private final int partitionColumnCount;

  private ColumnMap(int[] partitionPositions, int partitionColumnCount) {
    this.partitionPositions = partitionPositions;
    this.partitionColumnCount = partitionColumnCount;
  }

  /** Matches the columns by name. */
  public static ColumnMap of(Table parent, Table partition) {
    List<Column> columns = parent.columns();
    int[] positions = new int[columns.size()];
    boolean isIdentity = columns.size() == partition.columns().size();
    for (int position = 0; position < positions.length; position++) {
      Column column = columns.get(position);
      if (column.dropped()) {
        positions[position] = -1;
      } else {
        positions[position] = partition.resolveColumn(column.name());
        isIdentity &= positions[position] == position;
      }
    }
    return isIdentity ? IDENTITY : new ColumnMap(positions, partition.columns().size());
  }

  public boolean isIdentity() {
    return this == IDENTITY;
  }

  public int toPartitionPosition(int parentPosition) {
    return isIdentity() ? parentPosition : partitionPositions[parentPosition];
  }

  /** Returns {@code parentRow} itself if the positions are the same. */
  public Object[] toPartitionRow(Object[] parentRow) {
    if (isIdentity()) {
      return parentRow;
    }
    Object[] row = new Object[partitionColumnCount];
    for (int position = 0; position < partitionPositions.length; position++) {
      if (partitionPositions[position] >= 0) {
        row[partitionPositions[position]] = parentRow[position];
      }
    }
    return row;
  }

  /** Returns {@code partitionRow} itself if the positions are the same. */
  public Object[] toParentRow(Object[] partitionRow) {
    if (isIdentity()) {
      return partitionRow;
    }
    Object[] row = new Object[partitionPositions.length];
    Arrays.setAll(
        row,
        position ->
            partitionPositions[position] < 0 ? null : partitionRow[partitionPositions[position]]);
    return row;
  }
}
