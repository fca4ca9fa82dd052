package dev.quorate.sql.executor;

import dev.quorate.sql.type.DataType;
import java.util.List;

/** A list of rows that spills to a temporary file, and can outlive the statement that adds them. */
public final class BufferedRows implements AutoCloseable {
  private final Workspace workspace;
  private final SpillingRowList rows;
  private final SpillingRowList.Reader reader;

  /** Closing the list closes {@code workspace}. */
  public BufferedRows(List<DataType> columnTypes, Workspace workspace) {
    this.workspace = workspace;
    rows = new SpillingRowList(RowLayout.ofTypes(columnTypes), workspace);
    reader = rows.createReader();
  }

  /** Keeps {@code row}, which must not be modified afterwards. */
  public void add(Object[] row) {
    rows.add(row);
  }

  public long getRowCount() {
    return rows.getRowCount();
  }

  public Object[] getRow(long rowIndex) {
    return reader.getRow(rowIndex);
  }

  @Override
  public void close() {
    workspace.close();
  }
}
