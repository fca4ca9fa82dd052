package dev.quorate.server.execution;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.ProtocolException;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.TransactionException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the failures of every layer into the errors that a client sees. */
public final class Errors {
  private static final Logger LOGGER = LoggerFactory.getLogger(Errors.class);
  private static final Map<String, SqlState> STATES_BY_CODE =
      Arrays.stream(SqlState.values())
          .collect(Collectors.toMap(SqlState::getCode, Function.identity(), (first, _) -> first));

  private Errors() {}

  /** Returns the state with {@code code}; a newer node's unknown code is an internal error. */
  public static SqlState getState(String code) {
    return STATES_BY_CODE.getOrDefault(code, SqlState.INTERNAL_ERROR);
  }

  /** Converts {@code failure}, and logs it if it is a defect. */
  public static SqlException toSqlException(Throwable failure) {
    Throwable cause = unwrap(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case SqlException error -> error;
      case NeedsCoordinatorException _ -> Reply.NEEDS_COORDINATOR_ERROR;
      case TransactionException error ->
          new SqlException(getState(error.getReason().getSqlState()), message);
      case ProtocolException error -> new SqlException(getState(error.getSqlState()), message);
      case RowStoreException error ->
          new SqlException(
              error.isCorruption() ? SqlState.DATA_CORRUPTED : SqlState.IO_ERROR, message);
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      default -> {
        LOGGER.error("A statement failed with an internal error", cause);
        yield new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + cause);
      }
    };
  }

  /** Returns the error that ends a session whose session-level advisory locks are gone. */
  public static SqlException createLostLocksError() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN,
        "terminating connection because its advisory locks were lost with the coordinator");
  }

  public static void writeError(ByteBuf output, String severity, SqlException error) {
    writeReport(
        output, severity, error.getState(), String.valueOf(error.getMessage()), error.getFields());
  }

  static void writeReport(
      ByteBuf output,
      String severity,
      SqlState state,
      String message,
      Map<SqlException.Field, String> fields) {
    Map<Character, String> valuesByCode = new LinkedHashMap<>();
    fields.forEach((field, value) -> valuesByCode.put(field.getCode(), value));
    String raisedCode = valuesByCode.remove(SqlException.Field.RAISED_CODE.getCode());
    BackendEncoder.writeReport(
        output, severity, raisedCode != null ? raisedCode : state.getCode(), message, valuesByCode);
  }

  /** Returns {@code error} with its position, if it has one, moved by {@code offset}. */
  static SqlException shiftPosition(SqlException error, int offset) {
    String position = error.getFields().get(SqlException.Field.POSITION);
    if (position == null || offset == 0) {
      return error;
    }
    SqlException shifted =
        new SqlException(error.getState(), String.valueOf(error.getMessage()))
            .with(SqlException.Field.POSITION, String.valueOf(Integer.parseInt(position) + offset));
    error.getFields().forEach(shifted::with);
    return shifted;
  }

  static Reply toReply(Throwable failure) {
    if (unwrap(failure) instanceof TransactionException error) {
      if (error.getReason() == TransactionException.Reason.TERM_ENDED) {
        return Reply.createLost();
      }
      if (error.getReason() == TransactionException.Reason.OUTCOME_UNKNOWN) {
        return Reply.createInDoubt();
      }
    }
    return Reply.createFailure(Reply.Status.FAILED, toSqlException(failure));
  }

  private static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
