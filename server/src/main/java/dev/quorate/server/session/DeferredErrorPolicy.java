package dev.quorate.server.session;

import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.MetadataQueries;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Decides which statement of a transaction block reports an error, so that the application sees it.
 * Drivers assume that savepoint commands never fail, as in PostgreSQL; they ignore the errors of
 * some of their own statements, or answer them with a new transaction; and they take COMMIT's tag
 * ROLLBACK for success.
 */
final class DeferredErrorPolicy {
  private sealed interface State {}

  private record NoError() implements State {}

  /**
   * A driver's statement did not take effect. Each statement of the application gets {@code error},
   * COMMIT included, until a rollback to an earlier savepoint succeeds.
   */
  private record Deferred(SqlException error) implements State {}

  /** {@code error} has failed the block, but a driver may have hidden it, so COMMIT repeats it. */
  private record Reported(SqlException error) implements State {}

  private static final State NO_ERROR = new NoError();

  private final RoutedTransaction transaction;
  private State state = NO_ERROR;

  DeferredErrorPolicy(RoutedTransaction transaction) {
    this.transaction = transaction;
  }

  void clearError() {
    state = NO_ERROR;
  }

  /** Keeps {@code error} for later statements, and also throws it if it ends the session. */
  void deferError(SqlException error) {
    state = new Deferred(error);
    if (error.getState() == SqlState.ADMIN_SHUTDOWN) {
      throw error;
    }
  }

  @Nullable SqlException findDeferredError() {
    return state instanceof Deferred(SqlException error) ? error : null;
  }

  /** Makes COMMIT repeat {@code error}, which fails the block, unless an earlier one is kept. */
  void repeatAtCommit(SqlException error) {
    if (state instanceof NoError) {
      state = new Reported(error);
    }
  }

  /** Returns whether any query could have got {@code error}, whatever its text. */
  boolean isTransactionError(SqlException error) {
    return transaction.isLost()
        || error.getState() == SqlState.SERIALIZATION_FAILURE
        || error.getState() == SqlState.CANNOT_CONNECT_NOW
        || error.getState().getCode().startsWith("53");
  }

  /** Throws the deferred error, if any, unless a driver may have sent {@code statement}. */
  void checkStatement(SqlStatement statement) {
    if (state instanceof Deferred(SqlException error) && !isDriverStatement(statement)) {
      throw convertError(error);
    }
  }

  /** Returns the error of COMMIT, or null. */
  @Nullable SqlException findCommitError(boolean isChained) {
    return switch (state) {
      case NoError _ -> null;
      case Deferred(SqlException error) -> convertError(error);
      // An error would end the chain, and later statements would then commit one by one.
      case Reported(SqlException error) -> isChained ? null : convertError(error);
    };
  }

  /**
   * Returns the error that closes the connection in place of {@code cause}, after which psqlODBC
   * would roll back the block's writes and continue in a new transaction.
   */
  static SqlException createFatalError(SqlException cause) {
    return cause.getState() == SqlState.ADMIN_SHUTDOWN
        ? cause
        : wrapError(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because its transaction failed in a statement that the driver may have sent",
            cause);
  }

  private static boolean isDriverStatement(SqlStatement statement) {
    return switch (statement.getSyntaxTree()) {
      // psycopg sends DEALLOCATE as part of its rollback. With automatic savepoints, pgjdbc and
      // psql send SAVEPOINT before COMMIT and ROLLBACK.
      case TransactionStatement.Savepoint _,
          TransactionStatement.ReleaseSavepoint _,
          SessionStatement.Deallocate _ ->
          true;
      // psqlODBC sends this one while it describes a result.
      case SessionStatement.Show show -> "max_identifier_length".equals(show.name());
      default -> MetadataQueries.matches(statement);
    };
  }

  /** Returns what a statement reports for {@code keptError}: 57014 only if it is interrupted. */
  private SqlException convertError(SqlException keptError) {
    return keptError.getState() != SqlState.QUERY_CANCELED || transaction.isInterrupted()
        ? keptError
        : wrapError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was aborted because an earlier command was interrupted",
            keptError);
  }

  private static SqlException wrapError(SqlState sqlState, String message, SqlException cause) {
    return new SqlException(sqlState, message)
        .with(
            SqlException.Field.DETAIL,
            "Its error was %s: %s.".formatted(cause.getState().getCode(), cause.getMessage()))
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");
  }
}
