package dev.quorate.sql.copy;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes the input of COPY FROM. */
interface RowReader {
  /** Sets one value for each column of the statement, or returns false at the end of the data. */
  boolean readRow(Object[] values) throws IOException;

  /** Returns the last row as it is stored, if that has already been computed. */
  default byte @Nullable [] getEncodedRow() {
    return null;
  }

  /** Returns the one-based number of the line at which the last row ended. */
  long getLineNumber();

  /** Returns what to add to the line number in an error from {@link #readRow}. */
  String describePosition();

  static SqlException createFormatError(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
