package dev.quorate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.TransactionIds;
import dev.quorate.server.Json;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.OfflineDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes the data directories of a new cluster from a backup. */
@Command(
    name = "restore",
    description = "Makes a new cluster from a backup.",
    footer = {
      "%nWithout --node-id, it creates DIR/node1, DIR/node2, ... for quorate dev --data-dir DIR."
          + " With it, DIR is one node's data directory: run the command on each machine, and pass"
          + " the cluster ID that the first run prints to the others."
    })
public final class RestoreCommand implements Callable<Integer> {
  /**
   * The new cluster skips between one and two times this many terms. The original may have held
   * elections after the backup, and the transaction IDs of those terms must not be reused.
   */
  private static final int TERM_GAP = 1 << 15;

  @Parameters(paramLabel = "BACKUP", description = "The directory that quorate backup wrote.")
  Path backupDirectory = Path.of("");

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "A new or empty directory.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--members",
      paramLabel = "N",
      split = ",",
      defaultValue = "1,2,3,4,5",
      description = "The node IDs of the new cluster. Default: ${DEFAULT-VALUE}.")
  List<Integer> memberIds = List.of();

  @Option(names = "--node-id", paramLabel = "N", description = "Restore only this node.")
  @Nullable Integer nodeId;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "The ID that the first run printed.")
  @Nullable String clusterIdText;

  @Override
  public Integer call() throws IOException {
    Backup backup = Backup.open(backupDirectory);
    Backup.checkEmpty(dataDirectory);
    if (nodeId != null && !memberIds.contains(nodeId)) {
      throw new IllegalArgumentException(
          "--node-id " + nodeId + " is not in --members " + memberIds);
    }
    long clusterId = chooseClusterId(backup);
    Configuration configuration =
        new Configuration(
            clusterId, memberIds.stream().map(id -> new Member(id, "", true)).toList());
    long term =
        backup.manifest().term() + TERM_GAP + Math.floorMod(clusterId >> Integer.SIZE, TERM_GAP);
    if (term > TransactionIds.MAX_TERM - TERM_GAP) {
      throw new IOException(
          "the backup's term "
              + backup.manifest().term()
              + " leaves no terms for a new cluster; use pg_dump");
    }
    System.out.println("Restoring " + backup.describeContents());
    backup.verifyContents(); // A damaged backup must leave no partial data directory.
    for (int memberId : nodeId == null ? memberIds : List.of(nodeId)) {
      Path root = nodeId == null ? dataDirectory.resolve("node" + memberId) : dataDirectory;
      try (DataDirectory directory = DataDirectory.open(root)) {
        Path checkpoint = directory.createTemporaryPath("restore");
        backup.copyRows(checkpoint);
        OfflineDisk.initializeNode(directory, memberId, checkpoint, configuration, term);
        if (backup.manifest().formatVersion() > 1) {
          OfflineDisk.raiseFormatVersion(directory);
        }
      }
      System.out.println("Restored node " + memberId + " in " + root);
    }
    System.out.printf("New cluster ID: %016x%n", clusterId);
    if (nodeId != null && clusterIdText == null && memberIds.size() > 1) {
      System.out.printf(
          "Restore the other nodes with --cluster-id %016x, then start them all.%n", clusterId);
    }
    return 0;
  }

  /**
   * The low half of the ID is a checksum of the backup and the members. Nodes with different rows
   * at the same LSN could otherwise be given one ID by mistake, and would form a cluster.
   */
  private long chooseClusterId(Backup backup) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        (Json.format(backup.manifest()) + memberIds.stream().sorted().toList()).getBytes(UTF_8));
    if (clusterIdText == null) {
      return new SecureRandom().nextLong(1, Integer.MAX_VALUE) << Integer.SIZE
          | checksum.getValue();
    }
    if (!clusterIdText.matches("\\p{XDigit}{16}")) {
      throw new IllegalArgumentException(
          "--cluster-id " + clusterIdText + " is not 16 hexadecimal digits");
    }
    long clusterId = HexFormat.fromHexDigitsToLong(clusterIdText);
    if ((int) clusterId != (int) checksum.getValue()) {
      throw new IllegalArgumentException(
          "--cluster-id " + clusterIdText + " belongs to another backup or other --members");
    }
    return clusterId;
  }
}
