package dev.quorate.jdbc;

import java.io.IOException;
import java.lang.reflect.Array;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/** Classifies pgjdbc's errors, and creates the driver's own. */
final class SqlErrors {
  private static final String PROTOCOL_VIOLATION = "08P01";

  private SqlErrors() {}

  /** Whether the node is unreachable, silent, stopping or without a quorum. */
  static boolean isNodeFailure(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return (state.startsWith("08") && !state.equals(PROTOCOL_VIOLATION))
        || state.equals("57P01")
        || state.equals("57P02")
        || state.equals("57P03");
  }

  /** Whether {@code error} is a serialization failure or a deadlock. */
  static boolean isConflict(SQLException error) {
    return "40001".equals(error.getSQLState()) || "40P01".equals(error.getSQLState());
  }

  /** Returns whether the node has not run an autocommit query, because its plan can write. */
  static boolean isHiddenWriteRefusal(SQLException error) {
    return "25P01".equals(error.getSQLState())
        && String.valueOf(error.getMessage()).contains(NodeConnector.REFUSE_HIDDEN_WRITES);
  }

  /** A refusal without a detail is based on the plan, so nothing of its query has run. */
  static boolean isRefusalAfterExecution(SQLException refusal) {
    return refusal instanceof PSQLException error
        && error.getServerErrorMessage() != null
        && error.getServerErrorMessage().getDetail() != null;
  }

  /** pgjdbc reports {@code maxResultBuffer} as a communication error that no I/O error caused. */
  static boolean isResultTooLarge(SQLException error) {
    return "08S01".equals(error.getSQLState()) && !(error.getCause() instanceof IOException);
  }

  /**
   * Returns the error that pgjdbc reports if the node refuses the commit of an autocommit write.
   * The errors for a node's failure keep their types, since no statement of a batch caused them.
   *
   * @param result what the write returned, which for a batch is its update counts
   */
  static SQLException translateCommitFailure(SQLException failure, @Nullable Object result) {
    if (!(result instanceof int[] || result instanceof long[])
        || failure instanceof SQLTransactionRollbackException
        || isNodeFailure(failure)) {
      return failure;
    }
    int[] updateCounts = new int[Array.getLength(result)];
    Arrays.fill(updateCounts, Statement.EXECUTE_FAILED);
    SQLException error =
        new BatchUpdateException(
            failure.getMessage(), failure.getSQLState(), updateCounts, failure);
    error.setNextException(failure);
    return error;
  }

  static SQLException createClosed() {
    return new SQLException("the connection is closed", "08003");
  }

  static SQLException createRolledBack(@Nullable SQLException cause) {
    return new SQLTransactionRollbackException(
        "the connection's node failed; the transaction did not and will not commit, so retry it",
        "40001",
        cause);
  }

  static SQLException createOutcomeUnknown(String subject, SQLException cause) {
    return new SQLException(
        "the connection's node failed, and the outcome of " + subject + " is unknown",
        "08007",
        cause);
  }
}
