package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.BufferedRows;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query that has run to its end, and a position in them. Rows past {@code work_mem}
 * are in a temporary file.
 */
final class RoutineCursor implements AutoCloseable {
  private final List<ResultColumn> columns;
  private final DataType rowType;
  private final boolean isScrollable;

  /** Null once the cursor is closed. */
  private @Nullable BufferedRows rows;

  /** 0 before the first row, and one more than the row count after the last. */
  private long position;

  private boolean isPinned;
  private boolean isCopied;

  private RoutineCursor(
      List<ResultColumn> columns, DataType rowType, BufferedRows rows, boolean isScrollable) {
    this.columns = columns;
    this.rowType = rowType;
    this.rows = rows;
    this.isScrollable = isScrollable;
  }

  static RoutineCursor open(
      Activation activation, Command command, RowSink.TypeCache types, boolean isScrollable) {
    BufferingSink sink = new BufferingSink(activation);
    try {
      List<ResultColumn> columns = sink.requireColumns(activation.execute(command, sink));
      RoutineCursor cursor =
          new RoutineCursor(
              columns, types.getRowType(columns), Objects.requireNonNull(sink.rows), isScrollable);
      sink.rows = null;
      return cursor;
    } finally {
      sink.discardRows();
    }
  }

  List<ResultColumn> getColumns() {
    return columns;
  }

  DataType getRowType() {
    return rowType;
  }

  /** Returns whether a FOR loop is reading the cursor, which must then stay open. */
  boolean isPinned() {
    return isPinned;
  }

  void setPinned(boolean pinned) {
    isPinned = pinned;
  }

  /** Returns whether the client's session has taken a copy of the rows and the position. */
  boolean isCopied() {
    return isCopied;
  }

  void markCopied() {
    isCopied = true;
  }

  long getPosition() {
    return position;
  }

  /** Moves as the SQL command does, and returns the number of rows that it would fetch. */
  long move(SessionStatement.FetchDirection direction, long count) {
    long end = getRows().getRowCount() + 1;
    long distance = Math.clamp(count, -end, end);
    long destination =
        Math.clamp(
            switch (direction) {
              case FORWARD, RELATIVE -> position + distance;
              case BACKWARD -> position - distance;
              case ABSOLUTE -> count < 0 ? end + distance : distance;
            },
            0,
            end);
    boolean isAtRow = destination > 0 && destination < end;
    if (!isScrollable && (destination < position || (destination == position && isAtRow))) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
          .with(SqlException.Field.HINT, "Declare it with SCROLL option to enable backward scan.");
    }
    long passedCount = Math.abs(destination - position);
    position = destination;
    boolean fetchesEachRow =
        count != 0
            && (direction == SessionStatement.FetchDirection.FORWARD
                || direction == SessionStatement.FetchDirection.BACKWARD);
    return (fetchesEachRow ? Math.max(0, passedCount - 1) : 0) + (isAtRow ? 1 : 0);
  }

  /** Returns the row at the position, which must not be modified. */
  Object[] getRowOrNulls() {
    return position > 0 && position <= getRows().getRowCount()
        ? getRows().getRow(position - 1)
        : new Object[columns.size()];
  }

  BufferedRows getRows() {
    return Objects.requireNonNull(rows, "the cursor is closed");
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  private static final class BufferingSink extends RowSink {
    private final ExecutionContext context;
    private @Nullable BufferedRows rows;

    BufferingSink(Activation activation) {
      super(activation);
      context = activation.getContext();
    }

    @Override
    public void startRows(List<ResultColumn> columns, TypeContext typeContext) {
      super.startRows(columns, typeContext);
      discardRows();
      rows =
          new BufferedRows(
              columns.stream().map(ResultColumn::type).toList(), context.createWorkspace());
    }

    @Override
    public void addRow(Object[] values) {
      Objects.requireNonNull(rows).add(values.clone());
    }

    void discardRows() {
      if (rows != null) {
        rows.close();
        rows = null;
      }
    }
  }
}
