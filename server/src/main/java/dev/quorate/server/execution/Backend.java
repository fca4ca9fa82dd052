package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the transactions of one session, one after another. It is confined to the session's event
 * loop, where its futures also complete.
 */
public interface Backend {
  /**
   * Makes the next request the first of a new transaction, whose isolation level and timestamp are
   * those of the session's state. It sends nothing by itself.
   *
   * @param waitedNanos see {@link TransactionPacer#awaitStart}
   */
  void beginTransaction(long waitedNanos);

  /** Starts {@code request}. The result never fails; an error is a kind of reply. */
  CompletableFuture<Reply> submit(Request request);

  /**
   * Announces the requests that will follow the one just submitted, as long as each succeeds. A
   * backend to which a request costs a round trip may start them early.
   *
   * @param transactionId the transaction's ID, or 0 if the session does not know it
   * @param settlement settles the transaction if the reply to an early commit is lost
   */
  default void prefetch(
      Supplier<Pipeline> lookahead,
      long transactionId,
      Supplier<CompletableFuture<Reply>> settlement) {}

  /**
   * Returns whether an announced request or a commit has started, so that it must be submitted
   * next.
   */
  default boolean hasPrefetched() {
    return false;
  }

  /**
   * Makes the running statement, if any, fail with {@code reason}. It never affects a commit whose
   * record is appended.
   */
  void interrupt(SqlException reason);

  /** Returns whether the session holds advisory locks that last beyond a transaction. */
  boolean holdsSessionLocks();

  /**
   * Stops the running statement, rolls back the open transaction, and releases the session's
   * resources.
   */
  void close();

  /**
   * Is {@link #close} while the transaction continues on this node's replica. A backend that shares
   * the session's state leaves it the cursors of that transaction's routines.
   */
  default void closeBesideReader() {
    close();
  }
}
