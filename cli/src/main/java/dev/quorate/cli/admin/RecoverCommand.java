package dev.quorate.cli.admin;

import dev.quorate.replication.Configuration;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.OfflineDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lets a node vote although it cannot prove that its disk is current. */
@Command(
    name = "recover",
    description = "Shows a stopped node's log position, and optionally lets it vote without proof.")
public final class RecoverCommand implements Callable<Integer> {
  private static final String RISK =
      """
      A trusted node votes at its next start, without proof that its disk is current. If the disk
      is an old copy, or has lost synced writes, acknowledged commits can be lost. Use this only
      when the missing nodes will not return, and on as few nodes as make a majority: those with
      the highest last term, and then the highest last LSN.\
      """;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The data directory of a stopped node.")
  Path dataDirectory = Path.of("");

  @Option(names = "--trust-disk", description = "Vote at the next start. This can lose commits.")
  boolean trustDisk;

  @Override
  public Integer call() throws IOException {
    if (!OfflineDisk.isDataDirectory(dataDirectory)) {
      throw new IOException(dataDirectory + " is not a node's data directory");
    }
    // Opening the storage replaces files, which the node could not read if they were root's.
    UserPrincipal owner = OfflineDisk.getOwner(dataDirectory);
    if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(
          "%s belongs to user %s; run the command as that user, for example with sudo -u %s"
              .formatted(dataDirectory, owner.getName(), owner.getName()));
    }
    try (DataDirectory directory = DataDirectory.open(dataDirectory)) {
      OfflineDisk.Summary summary = OfflineDisk.readSummary(directory);
      if (summary.clusterId() == Configuration.NO_CLUSTER) {
        throw new IOException(dataDirectory + " belongs to no cluster, so it has nothing to trust");
      }
      System.out.printf(
          "Cluster %016x, current term %d; the log ends in term %d at LSN %d.%n%n%s%n%n",
          summary.clusterId(),
          summary.term(),
          summary.logEnd().term(),
          summary.logEnd().lsn(),
          RISK);
      if (trustDisk) {
        directory.markTrusted();
      }
      System.out.println(
          trustDisk
              ? "The disk is trusted for one start. Start the node."
              : "This did not mark the disk as trusted. To accept the risk, add --trust-disk.");
    }
    return 0;
  }
}
