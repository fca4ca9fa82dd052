package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaLockHolderTest {
  @Test
  void passesTheQueueOfLongStatements(@TempDir Path directory) {
    try (EmbeddedDatabase database = EmbeddedDatabase.open(directory);
        WorkerPool workers = new WorkerPool()) {
      Transaction holder = database.begin(Isolation.SERIALIZABLE);
      holder.runStatement(() -> {
        holder.lockSchema();
        return true;
      });
      // While the workers are saturated, one statement starts in 50 ms, so these take 50 s.
      workers.getThrottle().chargeTime(0, System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
      for (int index = 0; index < 1_000; index++) {
        workers.getStartQueue().submit(0, _ -> {}, _ -> {});
      }

      CompletableFuture<Reply> reply =
          new RunningStatement(
                  holder,
                  new OpenPortals(Runnable::run, () -> false),
                  Runnable::run,
                  workers,
                  false,
                  _ -> Reply.COMPLETE)
              .start(true);

      assertThat(reply).succeedsWithin(Duration.ofSeconds(5)).isEqualTo(Reply.COMPLETE);
      holder.rollback().join();
    }
  }
}
