package dev.quorate.sql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.type.TypeContext;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first row of a statement in a {@code DO} block, and passes its notices to the client.
 */
final class SubstatementSink implements ResultSink {
  private final ResultSink clientSink;
  private List<ResultColumn> columns = List.of();
  private @Nullable TypeContext context;
  private Object[] firstRow = {};
  private long rowCount;

  SubstatementSink(ResultSink clientSink) {
    this.clientSink = clientSink;
  }

  boolean hasResultSet() {
    return context != null;
  }

  /**
   * Returns the text of each column, which is null if there was no row; throws 21000 for several.
   */
  List<@Nullable String> formatOnlyRow() {
    if (rowCount > 1) {
      throw new SqlException(SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
    }
    List<@Nullable String> texts = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Object value = rowCount == 0 ? null : firstRow[index];
      texts.add(
          value == null
              ? null
              : columns.get(index).type().formatText(value, Objects.requireNonNull(context)));
    }
    return texts;
  }

  @Override
  public void startRows(List<ResultColumn> newColumns, TypeContext newContext) {
    columns = newColumns;
    context = newContext;
  }

  @Override
  public void addRow(Object[] values) {
    if (rowCount++ == 0) {
      firstRow = values.clone();
    }
  }

  @Override
  public void addNotice(Notice notice) {
    clientSink.addNotice(notice);
  }

  @Override
  public InputStream startCopyInput(boolean binary, int columnCount) {
    throw SqlException.unsupported("COPY FROM STDIN in DO");
  }

  @Override
  public void startCopyOutput(boolean binary, int columnCount) {
    throw SqlException.unsupported("COPY TO STDOUT in DO");
  }

  @Override
  public void addCopyData(byte[] data, int length) {
    throw new IllegalStateException("startCopyOutput has not succeeded");
  }
}
