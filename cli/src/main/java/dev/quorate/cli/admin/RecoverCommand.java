package dev.quorate.cli.admin;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogPosition;
import dev.quorate.server.archive.CommitTimes;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.DisasterRecovery;
import dev.quorate.server.replica.OfflineDisk;
import dev.quorate.server.replica.TrustMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lets a node vote without proof that its disk is current, or makes it a new cluster. */
@Command(
    name = "recover",
    description =
        "Shows a stopped node's log position, and optionally lets it vote without proof or makes it a new cluster.")
public final class RecoverCommand implements Callable<Integer> {
  private static final String RISK =
      """
      A trusted node votes at its next start, without proof that its disk is current. If the disk
      is an old copy, or has lost synced writes, acknowledged commits can be lost. Use this only
      when the missing nodes will not return, and on as few nodes as make a majority: those with
      the highest last term, and then the highest last LSN.\
      """;

  private static final String NEW_CLUSTER_RISK =
      """
      The new cluster has this node as its only voter, and loses every later commit, even an
      acknowledged one. The old nodes cannot join it without an empty data directory. Use this only
      when a majority is lost for good, after stopping every surviving node, and on one node only:
      that with the highest last term, and then the highest last LSN.\
      """;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The data directory of a stopped node.")
  Path dataDirectory = Path.of("");

  @Option(names = "--trust-disk", description = "Vote at the next start. This can lose commits.")
  boolean trustDisk;

  @Option(
      names = "--new-cluster",
      description = "Show what a new cluster of only this node would keep.")
  boolean createsCluster;

  @Option(
      names = "--confirm-lsn",
      paramLabel = "LSN",
      description =
          "With --new-cluster: create it, if the data ends at this LSN. This can lose commits.")
  @Nullable Long confirmedLsn;

  @Override
  public Integer call() throws IOException {
    if (createsCluster && trustDisk) {
      throw new IllegalArgumentException("--new-cluster and --trust-disk exclude each other");
    }
    if (confirmedLsn != null && !createsCluster) {
      throw new IllegalArgumentException("--confirm-lsn needs --new-cluster");
    }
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
      if (summary.clusterId() == Configuration.NO_CLUSTER && !createsCluster) {
        throw new IOException(dataDirectory + " belongs to no cluster, so it has nothing to trust");
      }
      // An election ranks logs, but a new cluster also keeps the rows that are ahead of its log.
      LogPosition end = createsCluster ? summary.getDataEnd() : summary.logEnd();
      System.out.printf(
          "Cluster %016x, current term %d; the %s ends in term %d at LSN %d.%n",
          summary.clusterId(),
          summary.term(),
          end.equals(summary.logEnd()) ? "log" : "data",
          end.term(),
          end.lsn());
      if (createsCluster) {
        createCluster(directory);
      } else {
        offerTrust(directory);
      }
    }
    return 0;
  }

  private void offerTrust(DataDirectory directory) throws IOException {
    System.out.printf("%n%s%n%n", RISK);
    if (trustDisk) {
      TrustMark.create(directory);
    }
    System.out.println(
        trustDisk
            ? "The disk is trusted for one start. Start the node before this machine reboots."
            : "This did not mark the disk as trusted. To accept the risk, add --trust-disk.");
  }

  private void createCluster(DataDirectory directory) throws IOException {
    DisasterRecovery.Plan plan = DisasterRecovery.createPlan(directory);
    DisasterRecovery.Commit commit = plan.lastCommit();
    System.out.println(
        commit == null
            ? "The last commit and its time are unknown, since the retained log does not hold it."
            : "The last commit is transaction %d at LSN %d, at %s."
                .formatted(
                    commit.transactionId(), commit.lsn(), CommitTimes.formatTime(commit.micros())));
    System.out.printf("%n%s%n%n", NEW_CLUSTER_RISK);
    if (confirmedLsn == null) {
      throw new IOException(
          "no cluster was created; to accept the loss, add --confirm-lsn " + plan.endLsn());
    }
    if (confirmedLsn != plan.endLsn()) {
      throw new IOException(
          "no cluster was created: --confirm-lsn is %d, but the data ends at LSN %d"
              .formatted(confirmedLsn, plan.endLsn()));
    }
    System.out.printf(
        "New cluster ID: %016x%nStart the node, with every planned member in --cluster. Then add and promote"
            + " the others, and take a backup.%n",
        DisasterRecovery.createCluster(directory, plan));
  }
}
