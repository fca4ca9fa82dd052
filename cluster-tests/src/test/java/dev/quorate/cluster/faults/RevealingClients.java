package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One node's writer, and the transactions that ask whether its latest append has committed. When a
 * coordinator loses its quorum, that append is in its log alone, and the failover will undo it.
 */
final class RevealingClients {
  private static final int MAX_OPEN_MILLIS = 200;

  private final History history;
  private final KeyWindow keys;
  private volatile @Nullable Append latestAppend;

  RevealingClients(History history, KeyWindow keys) {
    this.history = history;
    this.keys = keys;
  }

  void runWriter(RecordingSession session, SplittableRandom random) {
    Append append = keys.createAppend(random);
    latestAppend = append;
    if (random.nextBoolean()) {
      session.runTransaction(Kind.AUTOCOMMIT, () -> session.appendByUpdate(append));
      return;
    }
    session.runTransaction(
        Kind.READ_WRITE,
        () -> {
          // With a revealed ID, the server cannot repeat the transaction after losing its commit.
          session.readTransactionId();
          Timing.sleepMillis(random.nextInt(MAX_OPEN_MILLIS / 4));
          session.appendByUpdate(append);
        });
  }

  void runAbortedTransaction(RecordingSession session, SplittableRandom random) {
    RevealingStatement[] statements = RevealingStatement.values();
    RevealingStatement statement = statements[random.nextInt(statements.length)];
    session.runTransaction(
        random.nextInt(4) == 0 ? Kind.READ_COMMITTED : Kind.READ_WRITE,
        () -> {
          // The first statement needs a quorum, so it has to precede the fault.
          session.execute(random.nextBoolean() ? "SELECT 1" : "SELECT pg_current_xact_id()");
          Timing.sleepMillis(random.nextInt(MAX_OPEN_MILLIS));
          Append append = latestAppend;
          if (append != null && statement.revealsAppend(session, append)) {
            history.revelations.add(
                new History.Revelation(session.getNodeId(), System.nanoTime(), statement, append));
          }
          session.requestRollback();
        });
  }
}
