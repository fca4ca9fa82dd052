package dev.quorate.server.execution;

import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;

/** Creates the savepoints of a backend's transaction, and maps the session's handles to them. */
final class Savepoints {
  private final SessionState session;

  /** Those that answered steps have created, which the session knows by their order. */
  private final List<Integer> replayed = new ArrayList<>(0);

  Savepoints(SessionState session) {
    this.session = session;
  }

  int create(Transaction transaction) {
    int savepoint = transaction.createSavepoint();
    session.recordSavepoint(savepoint);
    return savepoint;
  }

  void createReplayed(Transaction transaction) {
    replayed.add(create(transaction));
  }

  /** Returns the transaction's savepoint for a handle of {@link Request.RollbackToSavepoint}. */
  int resolve(int handle) {
    return handle < 0 ? replayed.get(-handle - 1) : handle;
  }

  void clear() {
    replayed.clear();
  }
}
