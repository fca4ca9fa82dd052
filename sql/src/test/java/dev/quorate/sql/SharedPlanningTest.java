package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPlanningTest extends DatabaseTest {
  private final SharedPlanning planning = new SharedPlanning(Duration.ofHours(1));

  @Test
  void eventLoopWaitsForTheWorkerThatPlansASlowStatement() {
    Transaction loopTransaction = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    Transaction workerTransaction = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    ExecutionContext loop = createContext(loopTransaction);
    ExecutionContext worker = createContext(workerTransaction);
    loopTransaction.setBlocking(false);
    assertThat(attemptLongPlanning(loop).isLongStatement()).isTrue();
    List<WouldBlockException> waits = new ArrayList<>();

    var _ =
        catchThrowableOfType(
            IllegalStateException.class,
            () ->
                planning.plan(
                    worker,
                    () -> {
                      waits.add(attemptLongPlanning(loop));
                      throw new IllegalStateException("the worker's planning fails");
                    }));

    assertThat(waits).singleElement().satisfies(wait -> assertThat(wait.getReadiness()).isDone());
    assertThat(attemptLongPlanning(loop).isLongStatement()).isTrue();
    loopTransaction.rollback().join();
    workerTransaction.rollback().join();
  }

  private WouldBlockException attemptLongPlanning(ExecutionContext context) {
    return catchThrowableOfType(
        WouldBlockException.class,
        () ->
            planning.plan(
                context,
                () -> {
                  throw new WouldBlockException(null);
                }));
  }

  private ExecutionContext createContext(Transaction transaction) {
    SessionState state = SessionState.createInternal(DatabaseDefinition.DEFAULT_OID, 0);
    return transaction.runStatement(() -> database.getEngine().createContext(state, transaction));
  }
}
