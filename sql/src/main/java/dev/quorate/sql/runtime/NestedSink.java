package dev.quorate.sql.runtime;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.TypeContext;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the rows of a {@link NestedStatement}, and passes its notices to the client. */
public abstract class NestedSink implements ResultSink {
  private final ExecutionContext caller;
  private @Nullable List<ResultColumn> columns;

  protected NestedSink(ExecutionContext caller) {
    this.caller = caller;
  }

  /** Returns null if the statement has no result set. */
  public @Nullable List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public void startRows(List<ResultColumn> newColumns, TypeContext context) {
    columns = newColumns;
  }

  @Override
  public final void addNotice(Notice notice) {
    caller.sendNotice(notice);
  }

  @Override
  public final InputStream startCopyInput(boolean binary, int columnCount) {
    throw SqlException.unsupported("COPY FROM STDIN in a routine or a DO block");
  }

  @Override
  public final void startCopyOutput(boolean binary, int columnCount) {
    throw SqlException.unsupported("COPY TO STDOUT in a routine or a DO block");
  }

  @Override
  public final void addCopyData(byte[] data, int length) {
    throw new IllegalStateException("startCopyOutput has not succeeded");
  }
}
