package dev.quorate.server.execution;

import static java.util.Objects.requireNonNull;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Request}.
 *
 * @param output whole backend messages, encoded for the client: descriptions, rows and notices
 * @param tag the command tag of a completed statement
 * @param value for a statement, the transaction's ID once it has effects and 0 before; for {@link
 *     Request.Step#CREATE_SAVEPOINT}, the savepoint
 */
public record Reply(
    Status status,
    byte[] output,
    String tag,
    long value,
    @Nullable Detail detail,
    @Nullable SqlException error) {

  public static final byte[] NO_OUTPUT = {};
  public static final Reply COMPLETE = createComplete(0);

  static final Reply TEMPLATE_REJECTED =
      new Reply(Status.TEMPLATE_REJECTED, NO_OUTPUT, "", 0, null, null);

  /** Says that a statement's reply is no longer the one that its client saw. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and is never changed.
  public static final SqlException MISMATCH_ERROR =
      new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access: a concurrent transaction changed the result of an earlier statement")
          .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");

  /** Says that a replay would break the mutual exclusion of a lock. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Likewise.
  public static final SqlException LOST_LOCK_ERROR =
      new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the transaction lost its locks with its coordinator, and another transaction may have held them since")
          .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");

  /** A client sees it only if its transaction has no other route. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and is never changed.
  static final SqlException NEEDS_COORDINATOR_ERROR =
      new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot write, lock or take an ID in a read-only transaction");

  /** The tag of a statement that reached its row limit; the client gets PortalSuspended. */
  public static final String SUSPENDED_TAG = "SUSPENDED";

  /** The tag of a {@link Status#PARTIAL} reply of a query that has paused at its row limit. */
  public static final String PAUSED_TAG = "PAUSED";

  /** The tag of a READ COMMITTED statement whose access log held, so its local reply stands. */
  public static final String VALIDATED_TAG = "VALIDATED";

  /**
   * The tag of a {@link Status#PARTIAL} reply of a CALL or DO that is about to commit a part, or of
   * a commit whose deferred triggers affect the session. That commit continues when its request is
   * repeated. The session's state travels with the reply.
   */
  public static final String COMMITTING_TAG = "COMMITTING";

  /** The tag of the next one, if that part has changed the settings. It needs cluster version 5. */
  public static final String COMMITTED_TAG = "COMMITTED";

  /** What only some kinds of request return. */
  public sealed interface Detail permits Analysis, Recording, Confirmation, Mismatch, DrawnValues {}

  /**
   * The result of {@link Request.Describe}.
   *
   * @param resolvedSql the result of {@link SqlEngine#resolveLiterals}
   * @param tableDigest that of {@link SqlEngine#digestTables} for a data statement or one with such
   *     literals, and otherwise 0
   */
  public record Analysis(
      Description description, String resolvedSql, long tableDigest, boolean isPureQuery)
      implements Detail {
    public static Analysis of(Description description) {
      return new Analysis(description, "", 0, false);
    }

    public static Analysis of(
        SqlEngine engine, SqlStatement statement, SessionState session, Transaction transaction) {
      Description description =
          ResultEncoder.toDescription(engine.describe(statement, session, transaction));
      String resolvedSql = engine.resolveLiterals(statement, session, transaction);
      return new Analysis(
          description,
          resolvedSql,
          resolvedSql.isEmpty() && !statement.isDataStatement()
              ? 0
              : engine.digestTables(statement, session, transaction),
          engine.isPureQuery(statement, session, transaction));
    }
  }

  /** The statement can be replayed with {@code volatileValues}. */
  public record Recording(long[] volatileValues, LockSummary locks) implements Detail {}

  /**
   * Every step of a replay had its expected reply.
   *
   * @param hasOtherWrites whether the writes may differ from those of the local execution
   */
  public record Confirmation(boolean hasOtherWrites) implements Detail {}

  /** The answered step of a replay at {@code stepIndex} did not have its expected reply. */
  public record Mismatch(int stepIndex) implements Detail {}

  public record DrawnValues(long[] values) implements Detail {}

  /** The ordinal is part of the forwarding format. */
  public enum Status {
    COMPLETE,
    /** The statement has more output, and waits for {@link Request.Step#CONTINUE}. */
    PARTIAL,
    /** COPY FROM waits for {@link Request.CopyData} or {@link Request.Step#COPY_DONE}. */
    AWAITING_COPY_DATA,
    /** The statement failed and was undone, or the commit was refused. */
    FAILED,
    /** The transaction ended with its coordinator or channel. It did not and will not commit. */
    LOST,
    /** The commit may or may not have happened. */
    IN_DOUBT,
    /** Nothing ran: the statement is to be sent again with its literals. */
    TEMPLATE_REJECTED,
    /** A replay failed, and its transaction was rolled back. */
    ABORTED
  }

  public static Reply createComplete(long value) {
    return new Reply(Status.COMPLETE, NO_OUTPUT, "", value, null, null);
  }

  public static Reply createComplete(Detail detail) {
    return new Reply(Status.COMPLETE, NO_OUTPUT, "", 0, detail, null);
  }

  public Reply appendOutput(byte[] messages) {
    if (messages.length == 0) {
      return this;
    }
    byte[] joined = Arrays.copyOf(output, output.length + messages.length);
    System.arraycopy(messages, 0, joined, output.length, messages.length);
    return withOutput(joined);
  }

  public Reply withOutput(byte[] newOutput) {
    return new Reply(status, newOutput, tag, value, detail, error);
  }

  public Reply withDetail(@Nullable Detail newDetail) {
    return new Reply(status, output, tag, value, newDetail, error);
  }

  public static Reply createFailure(Status status, SqlException error) {
    return new Reply(status, NO_OUTPUT, "", 0, null, error);
  }

  public static Reply createLost() {
    return createFailure(
        Status.LOST,
        new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "the transaction was aborted because its coordinator changed or became unreachable")
            .with(SqlException.Field.HINT, "The transaction did not commit. Retry it."));
  }

  /** Ends a session that disagrees with its backend about which requests have run. */
  public static Reply createDesynchronized(String reason) {
    return createFailure(
        Status.FAILED,
        new SqlException(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because of an internal error: " + reason));
  }

  public static Reply createInDoubt() {
    return new Reply(Status.IN_DOUBT, NO_OUTPUT, "", 0, null, null);
  }

  /** Returns whether the statement waits for another request before it ends. */
  public boolean isIntermediate() {
    return status == Status.PARTIAL || status == Status.AWAITING_COPY_DATA;
  }

  /** Returns whether a transaction on this node's replica has refused the statement. */
  public boolean needsCoordinator() {
    return NEEDS_COORDINATOR_ERROR.equals(error);
  }

  /** Returns the number of DataRow messages in the output. */
  public int countRows() {
    int rowCount = 0;
    for (int offset = 0; offset < output.length; offset += getMessageSize(output, offset)) {
      rowCount += output[offset] == BackendEncoder.DATA_ROW ? 1 : 0;
    }
    return rowCount;
  }

  /** Returns the size of the backend message that starts at {@code offset}. */
  public static int getMessageSize(byte[] messages, int offset) {
    return 1 + ByteBuffer.wrap(messages).getInt(offset + 1);
  }

  /** Returns this reply, or throws its error. */
  public Reply requireSuccess() {
    if (error != null) {
      throw error;
    }
    return this;
  }

  public Analysis getAnalysis() {
    return (Analysis) requireNonNull(requireSuccess().detail, "analysis");
  }
}
