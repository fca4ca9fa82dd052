package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.NestedSink;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the rows of a {@link Command}. A statement that runs again starts its rows again. */
abstract class RowSink extends NestedSink {
  /** Gives the executions of one plan the same row type, so that the caches that use it match. */
  static final class TypeCache {
    private record Entry(List<ResultColumn> columns, DataType rowType) {}

    private @Nullable Entry cached;

    @SuppressWarnings("ReferenceEquality") // Equal columns can differ in their domains and labels.
    DataType getRowType(List<ResultColumn> columns) {
      Entry entry = cached;
      if (entry == null || entry.columns != columns) {
        entry =
            new Entry(
                columns,
                DataType.createRecord(
                    columns.stream()
                        .map(column -> new DataType.Field(column.name(), column.type()))
                        .toList()));
        cached = entry;
      }
      return entry.rowType;
    }
  }

  long rowCount;

  RowSink(Activation activation) {
    super(activation.getContext());
  }

  @Override
  public void startRows(List<ResultColumn> columns, TypeContext context) {
    super.startRows(columns, context);
    rowCount = 0;
  }

  /** Throws 42P11 if the statement that has ended with {@code result} has no result set. */
  List<ResultColumn> requireColumns(CommandResult result) {
    List<ResultColumn> columns = getColumns();
    if (columns == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION,
          "cannot open " + result.command().replace(" 0", "") + " query as cursor");
    }
    return columns;
  }
}
