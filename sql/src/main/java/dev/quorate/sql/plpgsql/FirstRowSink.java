package dev.quorate.sql.plpgsql;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the first row of a statement, and counts the others. */
final class FirstRowSink extends RowSink {
  static final long NO_LIMIT = Long.MAX_VALUE;

  private final long rowLimit;
  private Object @Nullable [] firstRow;

  /** A query that writes no rows stops after {@code rowLimit} rows. */
  FirstRowSink(Activation activation, Command command, long rowLimit) {
    super(activation);
    this.rowLimit = command.statement().isQueryWithoutWrites() ? rowLimit : NO_LIMIT;
  }

  /** Returns nulls if there was no row. The statement must have a result set. */
  Object[] getFirstRow() {
    return rowCount == 0
        ? new Object[Objects.requireNonNull(getColumns()).size()]
        : Objects.requireNonNull(firstRow);
  }

  @Override
  public void addRow(Object[] values) {
    if (rowCount++ == 0) {
      firstRow = values.clone();
    }
  }

  @Override
  public boolean needsRows() {
    return rowCount < rowLimit;
  }
}
