package dev.quorate.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteWarmUpTest {
  @TempDir Path directory;

  @Test
  void commitsItsTransactionsAndLeavesNoFiles() throws IOException {
    assertThat(runWarmUp(1_000, () -> false)).isBetween(900, 1_000);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void stopsWhenCancelled() throws IOException {
    AtomicInteger checkCount = new AtomicInteger();

    assertThat(runWarmUp(Integer.MAX_VALUE, () -> checkCount.incrementAndGet() > 10))
        .isBetween(1, 40);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void continuesAfterItsStarvedLoopRefusesTransactions() throws IOException {
    AtomicInteger checkCount = new AtomicInteger();
    // The check runs on the event loop, once for each of the 32 first sessions and for each later
    // one.
    BooleanSupplier blockEventLoop =
        () -> {
          int count = checkCount.incrementAndGet();
          if (count == 40 || count == 50) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 3, TimeUnit.SECONDS).join();
          }
          return false;
        };

    assertThat(runWarmUp(1_000, blockEventLoop)).isBetween(800, 1_000);
  }

  private int runWarmUp(int transactionCount, BooleanSupplier isCancelled) throws IOException {
    NodeConfig config = TestConfigs.createSqlConfig(1, directory, 0, 1, NodeConfig.Secrets.NONE);
    return WriteWarmUp.runIn(directory.resolve("scratch"), config, transactionCount, isCancelled);
  }
}
