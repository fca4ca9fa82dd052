package dev.quorate.cli.bench;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A five-node cluster in a temporary directory, loaded with the ledger. */
final class TemporaryLedger {
  /** Something to do with the cluster, which returns whether it succeeded. */
  interface Experiment {
    boolean run(LocalCluster cluster, Target target)
        throws IOException, SQLException, InterruptedException;
  }

  @Option(names = "--shipments", paramLabel = "COUNT", description = "Shipments to load.")
  int shipmentCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory of each node, such as 2g. Default: 15%% of the machine's.")
  @Nullable String memory;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Where the cluster's directory is created. It is kept only after a failure.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  TemporaryLedger(int defaultShipmentCount) {
    shipmentCount = defaultShipmentCount;
  }

  /** Runs the experiment and returns the exit code of the command. */
  int run(Experiment experiment) throws IOException, SQLException, InterruptedException {
    Path directory = Files.createTempDirectory(parentDirectory, "quorate-");
    System.out.println("Starting five nodes in " + directory);
    try (LocalCluster cluster = LocalCluster.builder(directory).memory(memory).start()) {
      Target target = Target.of(cluster.getSqlAddresses());
      LedgerLoader.load(target, shipmentCount, LedgerLoader.DEFAULT_JOB_COUNT, System.out);
      cluster.waitUntilCaughtUp();
      if (!experiment.run(cluster, target)) {
        System.out.println("The nodes' data and logs are kept in " + directory);
        return 1;
      }
    }
    DurableFiles.deleteRecursively(directory);
    return 0;
  }
}
