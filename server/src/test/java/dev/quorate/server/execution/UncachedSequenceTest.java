package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker reads the uncached state of a sequence from which another node draws. */
@Timeout(60)
class UncachedSequenceTest {
  private static final int SEQUENCE_ID = 5_000;
  private static final SequenceRange RANGE = new SequenceRange(1, 1, 1, Long.MAX_VALUE, false);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstDrawUsesAWorkerIfAvailableAndSkipsNoValue(boolean isWorkerAvailable) throws Exception {
    storeSequences();
    AtomicInteger workerCount = new AtomicInteger();
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(task -> {
          workerCount.incrementAndGet();
          return new Thread(task);
        });
    if (!isWorkerAvailable) {
      threads.shutdown();
    }
    try (EmbeddedDatabase database = EmbeddedDatabase.open(directory);
        WorkerPool workers = new WorkerPool(threads)) {
      Coordinator coordinator = database.getCoordinator();
      ExecutionServices services =
          new ExecutionServices(
              null, null, workers, null, null, null, null, null, new BackendRegistry(_ -> {}));
      SessionState session =
          new SessionState(
              DatabaseDefinition.DEFAULT_OID, 1, SessionSettings.create("quorate", Map.of()));
      LocalBackend backend =
          new LocalBackend(services, ImmediateEventExecutor.INSTANCE, null, session, coordinator);
      Transaction reader = database.begin(Isolation.READ_COMMITTED);
      Request draw =
          new Request.AllocateSequenceValues(
              new LocalTransaction.SequenceDemand(SEQUENCE_ID, RANGE, 1),
              coordinator.getTerm(),
              reader.runStatement(reader::getSchemaVersion));
      reader.rollback().join();

      for (long expected = 2; expected <= 3; expected++) {
        assertThat(backend.submit(draw).get())
            .usingRecursiveComparison()
            .isEqualTo(Reply.createComplete(new Reply.DrawnValues(new long[] {expected})));
        assertThat(workerCount).hasValue(isWorkerAvailable ? 1 : 0);
      }
    }
  }

  /** Stores so many states that opening the store does not cache the middle one. */
  private void storeSequences() throws Exception {
    try (EmbeddedDatabase database = EmbeddedDatabase.open(directory)) {
      Transaction writer = database.begin(Isolation.READ_COMMITTED);
      writer.runStatement(() -> {
        IntStream.range(1, 2 * SEQUENCE_ID)
            .forEach(id -> writer.setSequenceState(id, new SequenceState(1, true)));
        return null;
      });
      writer.commit().join();
    }
  }
}
