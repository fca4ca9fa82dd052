package dev.quorate.cli.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.OfflineDisk;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times one replica's apply path. As in a node, one thread reads the log and another applies it.
 */
@Command(
    name = "apply",
    showDefaultValues = true,
    description = "Applies the log of a stopped node to a temporary replica, as fast as it can.")
final class ApplyCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "A stopped node whose --log-retention has kept its whole log.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--first-lsn",
      paramLabel = "LSN",
      description = "Earlier events, such as those of the load, are applied but not measured.")
  long firstLsn = 1;

  @Option(
      names = "--batch-events",
      paramLabel = "COUNT",
      description = "The most events that become visible together. A current replica has tens.")
  int batchEventCount = Integer.MAX_VALUE;

  @Option(
      names = "--row-store-memory",
      paramLabel = "MIB",
      description = "For caches and memtables. A node has about 30%% of its --memory for them.")
  long rowStoreMebibytes = 4_096;

  private record Clocks(long elapsedNanos, long processNanos, long applierNanos) {
    static Clocks read() {
      return new Clocks(
          System.nanoTime(),
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
          ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }
  }

  private Clocks start = Clocks.read();
  private long transactionCount;
  private long logBytes;

  @Override
  public Integer call() throws IOException {
    if (batchEventCount < 1 || rowStoreMebibytes < 1) {
      throw new IllegalArgumentException("--batch-events and --row-store-memory must be positive");
    }
    if (!OfflineDisk.isDataDirectory(dataDirectory)) {
      throw new IOException("--data-dir " + dataDirectory + " is not a node's data directory");
    }
    try (DataDirectory directory = DataDirectory.open(dataDirectory)) {
      Path rows = Files.createTempDirectory(directory.getTemporaryDirectory(), "apply");
      try (Database database = OfflineDisk.openDatabase(rows, rowStoreMebibytes << 20)) {
        OfflineDisk.readWholeLog(directory, source -> applyLog(database, source));
      } finally {
        DurableFiles.deleteRecursively(rows);
      }
    }
    return 0;
  }

  private void applyLog(Database database, OfflineDisk.EventSource source) throws IOException {
    try (ExecutorService applier =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("applier").factory())) {
      CompletableFuture<Void> previous = CompletableFuture.runAsync(this::startClocks, applier);
      for (List<LogEvent> read = source.readBatch(); !read.isEmpty(); read = source.readBatch()) {
        List<LogEvent> events = read;
        CompletableFuture<Void> next =
            previous.thenRunAsync(() -> applyEvents(database, events), applier);
        previous.join();
        previous = next;
      }
      previous.thenRunAsync(() -> printResult(database), applier).join();
    }
  }

  private void applyEvents(Database database, List<LogEvent> events) {
    if (events.getFirst().getLsn() < firstLsn) {
      database.apply(events);
      if (events.getLast().getLsn() + 1 >= firstLsn) {
        database.flush();
      }
      startClocks();
      return;
    }
    for (int index = 0; index < events.size(); ) {
      int count = Math.min(batchEventCount, events.size() - index);
      database.apply(events.subList(index, index + count));
      index += count;
    }
    for (LogEvent event : events) {
      transactionCount += event.getStatus() == EventStatus.COMMITTED ? 1 : 0;
      logBytes += event.getEncodedSize();
    }
  }

  private void startClocks() {
    start = Clocks.read();
  }

  /** The time includes a final flush, so no buffer hides a backlog. */
  private void printResult(Database database) {
    database.flush();
    Clocks end = Clocks.read();
    double seconds = (end.elapsedNanos() - start.elapsedNanos()) / 1e9;
    System.out.printf(
        Locale.ROOT,
        "transactions=%d transactions_per_second=%.0f log_mib_per_second=%.0f process_cpu_us=%.1f"
            + " applier_cpu_us=%.1f pending_compaction_mib=%d%n",
        transactionCount,
        transactionCount / seconds,
        logBytes / seconds / (1 << 20),
        (end.processNanos() - start.processNanos()) / 1e3 / transactionCount,
        (end.applierNanos() - start.applierNanos()) / 1e3 / transactionCount,
        database.getPendingCompactionBytes() >> 20);
  }
}
