package dev.quorate.server.execution;

import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;

/** Creates the savepoints of a backend's transaction, and maps the session's handles to them. */
final class Savepoints {
  /**
   * A routine can change the session's resources without a write or a lock, so savepoints with one
   * {@code transactionSavepoint} can differ.
   */
  private record Savepoint(int transactionSavepoint, long undoPosition) {}

  private final SessionState session;

  /** Those with the handles 1, 2 and so on. Handle 0 is the start of the transaction. */
  private final List<Savepoint> savepoints = new ArrayList<>(0);

  /** The handles of those that answered steps have created, which the session knows by order. */
  private final List<Integer> replayed = new ArrayList<>(0);

  /** On the session's own node, earlier changes belong to a transaction on the replica. */
  private long startUndoPosition;

  Savepoints(SessionState session) {
    this.session = session;
  }

  /** Returns the handle of a new savepoint. */
  int create(Transaction transaction) {
    Savepoint savepoint = new Savepoint(transaction.createSavepoint(), session.getUndoPosition());
    if (savepoints.isEmpty() || !savepoints.getLast().equals(savepoint)) {
      savepoints.add(savepoint);
    }
    return savepoints.size();
  }

  void createReplayed(Transaction transaction) {
    replayed.add(create(transaction));
  }

  /** Returns the transaction's savepoint for a handle of {@link Request.RollbackToSavepoint}. */
  int resolve(int handle) {
    int count = countUpTo(handle);
    return count == 0 ? 0 : savepoints.get(count - 1).transactionSavepoint();
  }

  /** Follows the transaction's rollback to {@code handle}, and reverts the session's resources. */
  void finishRollback(int handle) {
    savepoints.subList(countUpTo(handle), savepoints.size()).clear();
    session.undoTo(savepoints.isEmpty() ? startUndoPosition : savepoints.getLast().undoPosition());
  }

  /** Precedes the first request of a transaction. */
  void clear() {
    savepoints.clear();
    replayed.clear();
    startUndoPosition = session.getUndoPosition();
  }

  private int countUpTo(int handle) {
    return handle < 0 ? replayed.get(-handle - 1) : handle;
  }
}
