package dev.quorate.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteWarmUpTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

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

  private int runWarmUp(int transactionCount, BooleanSupplier isCancelled) throws IOException {
    NodeConfig config =
        new NodeConfig(
            1,
            directory,
            Map.of(1, new InetSocketAddress(LOOPBACK, 1)),
            LOOPBACK,
            0,
            0,
            false,
            0,
            1,
            ReplicaSettings.DEFAULTS,
            NodeConfig.Secrets.NONE);
    return WriteWarmUp.runIn(directory.resolve("scratch"), config, transactionCount, isCancelled);
  }
}
