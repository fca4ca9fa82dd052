package dev.quorate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.server.Json;
import dev.quorate.server.archive.ArchiveReader;
import dev.quorate.server.archive.CommitTimes;
import dev.quorate.server.archive.LogArchive;
import dev.quorate.server.archive.RecoveryTarget;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.OfflineDisk;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes the data directories of a new cluster from a backup, and optionally a log archive. */
@Command(
    name = "restore",
    description = "Makes a new cluster from a backup, or from a backup and the log archive.",
    footer = {
      "%nWithout --node-id, it creates DIR/node1, DIR/node2, ... for quorate dev --data-dir DIR."
          + " With it, DIR is one node's data directory: run the command on each machine, and pass"
          + " the cluster ID that the first run prints to the others."
    })
public final class RestoreCommand implements Callable<Integer> {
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

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "Then apply this log archive, up to the target or else to its end.")
  @Nullable Path archiveDirectory;

  @ArgGroup @Nullable TargetOptions targetOptions;

  /** At most one of these is set. */
  static final class TargetOptions {
    @Option(
        names = "--before-transaction",
        paramLabel = "ID",
        description = "Stop just before this transaction's commit.")
    @Nullable Long transactionId;

    @Option(
        names = "--to-time",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Keep the commits up to this time, such as 2027-01-08T14:30:00Z.")
    @Nullable Long micros;

    @Option(names = "--to-lsn", paramLabel = "LSN", description = "Keep the events up to this one.")
    long lsn;

    RecoveryTarget toTarget() {
      if (transactionId != null) {
        return new RecoveryTarget.BeforeTransaction(transactionId);
      }
      return micros != null ? new RecoveryTarget.Time(micros) : new RecoveryTarget.Lsn(lsn);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (targetOptions != null && archiveDirectory == null) {
      throw new IllegalArgumentException(
          "--before-transaction, --to-time and --to-lsn need --archive");
    }
    Backup backup = Backup.open(backupDirectory);
    OutputDirectory.checkAvailable(dataDirectory, RestoreCommand::isOutputName);
    if (nodeId != null && !memberIds.contains(nodeId)) {
      throw new IllegalArgumentException(
          "--node-id " + nodeId + " is not in --members " + memberIds);
    }
    System.out.println("Restoring " + backup.describeContents());
    backup.verifyContents();
    LogArchive archive = archiveDirectory == null ? null : backup.openArchive(archiveDirectory);
    LogPosition end = findEndPosition(backup, archive);
    long clusterId = chooseClusterId(backup, end);
    Configuration configuration =
        new Configuration(
            clusterId, memberIds.stream().map(id -> new Member(id, "", true)).toList());
    long term = OfflineDisk.chooseFirstTerm(end.term(), clusterId);
    try (OutputDirectory output =
        new OutputDirectory(dataDirectory, RestoreCommand::isOutputName)) {
      restoreNodes(backup, archive, end.lsn(), configuration, term);
      output.markComplete();
    }
    for (int memberId : getRestoredNodeIds()) {
      System.out.println("Restored node " + memberId + " in " + getNodeRoot(memberId));
    }
    System.out.printf("New cluster ID: %016x%n", clusterId);
    if (nodeId != null && clusterIdText == null && memberIds.size() > 1) {
      // The archive may grow before the next run, so its end must be named.
      String target = archive != null && targetOptions == null ? " --to-lsn " + end.lsn() : "";
      System.out.printf(
          "Restore the other nodes with --cluster-id %016x%s, then start them all.%n",
          clusterId, target);
    }
    return 0;
  }

  /** Returns whether {@code directory} has the layout of an input of this command. */
  public static boolean isBackupOrArchive(Path directory) {
    return LogArchive.isArchiveDirectory(directory)
        || (Files.exists(directory.resolve(Backup.MANIFEST_FILE))
            && Files.exists(directory.resolve(Backup.ROWS_DIRECTORY)));
  }

  private LogPosition findEndPosition(Backup backup, @Nullable LogArchive archive)
      throws IOException {
    if (archive == null) {
      return new LogPosition(backup.manifest().term(), backup.manifest().lsn());
    }
    RecoveryTarget target =
        targetOptions == null ? new RecoveryTarget.ArchiveEnd() : targetOptions.toTarget();
    RecoveryTarget.StopPoint stop = target.findStopPoint(archive, backup.readState());
    System.out.printf(
        "Applying the archive up to LSN %d; the last commit is at %s%n",
        stop.position().lsn(), CommitTimes.formatTime(stop.lastCommitMicros()));
    return stop.position();
  }

  /** Prepares the rows once, in the first node's directory. The other nodes get copies. */
  private void restoreNodes(
      Backup backup,
      @Nullable LogArchive archive,
      long endLsn,
      Configuration configuration,
      long term)
      throws IOException {
    List<Integer> nodeIds = getRestoredNodeIds();
    // An archive does not record the cluster version, which may have risen since the backup.
    int clusterVersion =
        archive == null ? backup.manifest().formatVersion() : Backup.MAX_FORMAT_VERSION;
    try (DataDirectory first = DataDirectory.openForRestore(getNodeRoot(nodeIds.getFirst()))) {
      Path checkpoint = first.createTemporaryPath("restore");
      backup.copyRows(checkpoint);
      if (archive != null) {
        try (ArchiveReader reader =
            archive.openReader(backup.readState().replayLsn(), endLsn, "applied")) {
          OfflineDisk.replayLog(first, checkpoint, reader::readBatch);
        }
      }
      for (int memberId : nodeIds.subList(1, nodeIds.size())) {
        try (DataDirectory directory = DataDirectory.openForRestore(getNodeRoot(memberId))) {
          Path copy = copyCheckpoint(checkpoint, directory.createTemporaryPath("restore"));
          initializeNode(directory, memberId, copy, configuration, term, clusterVersion);
        }
      }
      initializeNode(first, nodeIds.getFirst(), checkpoint, configuration, term, clusterVersion);
    }
  }

  /** Covers both layouts, since a rerun may add or omit {@code --node-id}. */
  private static boolean isOutputName(String name) {
    return DataDirectory.isEntryName(name) || name.matches("node[0-9]+");
  }

  private List<Integer> getRestoredNodeIds() {
    return nodeId == null ? memberIds : List.of(nodeId);
  }

  private Path getNodeRoot(int memberId) {
    return nodeId == null ? dataDirectory.resolve("node" + memberId) : dataDirectory;
  }

  private static Path copyCheckpoint(Path checkpoint, Path target) throws IOException {
    DurableFiles.createDirectory(target);
    ProgressPrinter progress = new ProgressPrinter();
    for (Path file : DurableFiles.listDirectory(checkpoint)) {
      DurableFiles.syncPath(Files.copy(file, target.resolve(file.getFileName())));
      progress.printProgress("copied " + file.getFileName() + " to " + target);
    }
    DurableFiles.syncPath(target);
    return target;
  }

  private static void initializeNode(
      DataDirectory directory,
      int memberId,
      Path checkpoint,
      Configuration configuration,
      long term,
      int clusterVersion)
      throws IOException {
    // A second restore with one cluster ID must not issue the transaction IDs of the first.
    long currentTerm = term + new SecureRandom().nextInt(OfflineDisk.TERM_GAP / 2);
    // A restore discards the later commits on purpose, so it has no lost terms and they are
    // aborted.
    OfflineDisk.initializeNode(
        directory, memberId, checkpoint, configuration, term, term, currentTerm);
    OfflineDisk.raiseFormatVersion(directory, clusterVersion);
  }

  /**
   * The low half of the ID is a checksum of the backup, the end position and the members. Nodes
   * with different rows at the same LSN could otherwise be given one ID by mistake, and would form
   * a cluster.
   */
  private long chooseClusterId(Backup backup, LogPosition end) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        (Json.format(backup.manifest()) + end.lsn() + memberIds.stream().sorted().toList())
            .getBytes(UTF_8));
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
          "--cluster-id "
              + clusterIdText
              + " belongs to another backup or other --members, or to another target");
    }
    return clusterId;
  }
}
