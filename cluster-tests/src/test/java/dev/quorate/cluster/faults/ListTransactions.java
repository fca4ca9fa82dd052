package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of the clients that share one window of lists. Half of the read-write ones have
 * only plain statements, which a session's node may run by itself. The others use ON CONFLICT,
 * savepoints, idempotency keys, their transaction ID or READ COMMITTED, on the same rows.
 */
final class ListTransactions {
  static final int BATCH_STATEMENT_COUNT = 5;
  private static final int BATCH_STATEMENT_DELAY_MILLIS = 100;

  private final KeyWindow keys;
  private final String idempotencyKeyPrefix;
  private final AtomicLong lastIdempotencyKey = new AtomicLong();
  private final AtomicLong batchKey = new AtomicLong(-2);
  private volatile int finishedBatchStatementCount;
  private volatile @Nullable String latestTransactionId;
  private volatile @Nullable String latestUncertainTransactionId;

  ListTransactions(String name, KeyWindow keys) {
    this.keys = keys;
    idempotencyKeyPrefix = name + "-";
  }

  /** Returns the number of statements that the uncommitted batch has finished. */
  int getFinishedBatchStatementCount() {
    return finishedBatchStatementCount;
  }

  Attempt runRandomTransaction(RecordingSession session, SplittableRandom random) {
    int percentile = random.nextInt(100);
    Attempt attempt;
    if (percentile < 25) {
      attempt = runAutocommitAppend(session, random);
    } else if (percentile < 45) {
      attempt = session.runTransaction(Kind.READ_WRITE, () -> runPlainStatements(session, random));
    } else if (percentile < 65) {
      attempt = session.runTransaction(Kind.READ_WRITE, () -> runAnyStatements(session, random));
    } else if (percentile < 70) {
      // Only locked rows are read, so this is serializable too.
      attempt =
          session.runTransaction(
              Kind.READ_COMMITTED,
              () -> {
                session.appendByUpdate(keys.createAppend(random));
                session.appendAndRead(keys.createAppend(random));
              });
    } else {
      attempt = runRead(session, random);
    }
    if (attempt.result() == Attempt.Result.UNKNOWN && attempt.transactionId() != null) {
      latestUncertainTransactionId = attempt.transactionId();
    }
    return attempt;
  }

  Attempt runAutocommitAppend(RecordingSession session, SplittableRandom random) {
    return session.runTransaction(Kind.AUTOCOMMIT, () -> appendByRandomStatement(session, random));
  }

  void runRoutineAppend(RecordingSession session, SplittableRandom random) {
    session.runTransaction(
        random.nextBoolean() ? Kind.AUTOCOMMIT : Kind.READ_WRITE,
        () -> session.appendByRoutine(keys.createAppend(random), random.nextBoolean()));
  }

  void appendByRandomStatement(RecordingSession session, SplittableRandom random)
      throws SQLException {
    if (random.nextInt(5) == 0) {
      session.append(keys.createAppend(random));
    } else {
      session.appendByUpdate(keys.createAppend(random));
    }
  }

  void runReturningOrPipeline(RecordingSession session, SplittableRandom random) {
    if (random.nextBoolean()) {
      session.runTransaction(
          Kind.AUTOCOMMIT, () -> session.appendAndRead(keys.createAppend(random)));
    } else {
      List<Append> appends =
          Stream.generate(() -> keys.createAppend(random)).limit(random.nextInt(2, 5)).toList();
      session.runTransaction(
          Kind.READ_WRITE,
          random.nextInt(3) == 0
              ? () -> session.appendInPipeline(appends)
              : () -> session.appendAndCommitInPipeline(appends));
    }
  }

  Attempt runRead(RecordingSession session, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 35) {
      return session.runTransaction(Kind.AUTOCOMMIT, () -> session.read(keys.chooseKey(random)));
    }
    if (percentile < 65) {
      return session.runTransaction(Kind.AUTOCOMMIT, () -> queryStatus(session, random));
    }
    return session.runTransaction(
        Kind.READ_ONLY,
        () -> {
          if (random.nextInt(4) == 0) {
            session.read(batchKey.get() + random.nextInt(2));
          }
          for (int count = random.nextInt(2, 5); count > 0; count--) {
            session.read(keys.chooseKey(random));
          }
        });
  }

  private void queryStatus(RecordingSession session, SplittableRandom random) throws SQLException {
    String id = random.nextBoolean() ? latestTransactionId : latestUncertainTransactionId;
    if (id == null || random.nextInt(3) == 0) {
      session.queryIdempotencyStatus(idempotencyKeyPrefix + lastIdempotencyKey.get());
    } else {
      session.queryOutcome(id);
    }
  }

  private void runPlainStatements(RecordingSession session, SplittableRandom random)
      throws SQLException {
    int operationCount = random.nextInt(2, 6);
    int requiredAppendIndex = random.nextInt(operationCount);
    for (int index = 0; index < operationCount; index++) {
      if (index == requiredAppendIndex || random.nextBoolean()) {
        session.appendByUpdate(keys.createAppend(random));
      } else if (random.nextInt(3) == 0) {
        session.readForUpdate(keys.chooseKey(random));
      } else {
        session.read(keys.chooseKey(random));
      }
    }
    if (random.nextInt(20) == 0) {
      session.requestRollback();
    }
  }

  private void runAnyStatements(RecordingSession session, SplittableRandom random)
      throws SQLException {
    if (random.nextInt(2) == 0) {
      // A quarter of the keys repeat a recent one, which may be committed, aborted or in flight.
      long number =
          random.nextInt(4) == 0
              ? lastIdempotencyKey.get() - random.nextInt(3)
              : lastIdempotencyKey.incrementAndGet();
      session.setIdempotencyKey(idempotencyKeyPrefix + number);
    }
    runPlainStatements(session, random);
    if (random.nextInt(3) == 0) {
      session.appendAndRollBack(keys.createAppend(random));
    }
    if (random.nextBoolean()) {
      session.append(keys.createAppend(random));
    }
    if (random.nextInt(6) > 0) {
      latestTransactionId = session.readTransactionId();
    }
  }

  /** Batch keys are global, so only one instance may run batches. */
  void runBatch(RecordingSession session, SplittableRandom random) {
    long key = batchKey.decrementAndGet();
    long element = keys.createElement();
    int rowCount = RecordingSession.BATCH_ROW_COUNT / BATCH_STATEMENT_COUNT;
    session.runTransaction(
        Kind.READ_WRITE,
        () -> {
          for (int index = 0; index < BATCH_STATEMENT_COUNT; index++) {
            Timing.sleepMillis(BATCH_STATEMENT_DELAY_MILLIS);
            session.insertBatchRows(key, element, index * rowCount, rowCount);
            finishedBatchStatementCount = index + 1;
          }
          session.append(keys.createAppend(random));
          latestTransactionId = session.readTransactionId();
        });
    finishedBatchStatementCount = 0;
  }
}
