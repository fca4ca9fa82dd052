package dev.quorate.cli.admin;

import dev.quorate.server.Json;
import dev.quorate.server.admin.Verification;
import dev.quorate.server.admin.Verification.ReplicaChecksum;
import dev.quorate.server.archive.LogArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares the replicas with each other and the indexes with their tables, or checks a backup. */
@Command(
    name = "verify",
    description =
        "Compares a checksum of every replica's rows at one LSN and every index with its table, or checks a backup or an archive.")
public final class VerifyCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--backup", paramLabel = "DIR", description = "Check this backup instead.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description =
          "Check this log archive instead; with --backup, also that it continues the backup.")
  @Nullable Path archiveDirectory;

  @Override
  public Integer call() throws SQLException, IOException, InterruptedException {
    if (backupDirectory != null || archiveDirectory != null) {
      verifyFiles();
      return 0;
    }
    Verification verification = compareReplicas();
    for (ReplicaChecksum replica : verification.replicas()) {
      String checksum = Objects.requireNonNullElse(replica.checksum(), "unavailable");
      System.out.printf("node %-4d %s%n", replica.nodeId(), checksum);
    }
    String failure =
        verification.hasMismatch() ? "The replicas DIFFER" : "Not every replica was compared";
    System.out.println(
        (verification.hasPassed() ? "All replicas are identical" : failure)
            + " at LSN "
            + verification.lsn()
            + ".");
    boolean tablesAgree = verifyTables();
    return verification.hasPassed() && tablesAgree ? 0 : 1;
  }

  private void verifyFiles() throws IOException {
    Backup backup = backupDirectory == null ? null : Backup.open(backupDirectory);
    if (backup != null) {
      backup.verifyContents();
      System.out.println("The backup is intact: " + backup.describeContents());
    }
    if (archiveDirectory != null) {
      LogArchive archive =
          backup == null
              ? LogArchive.open(archiveDirectory, new ProgressPrinter()::printProgress)
              : backup.openArchive(archiveDirectory);
      archive.verifyContents();
      System.out.println("The archive is intact: " + archive.describeContents());
    }
  }

  /** One node suffices, since the replicas have been compared. */
  private boolean verifyTables() throws SQLException, IOException, InterruptedException {
    ProgressPrinter progress = new ProgressPrinter();
    try (AdminConnection connection = cluster.connect()) {
      while (connection.callFunction("quorate_pending_migrations") instanceof Long count
          && count > 0) {
        progress.printProgress("waiting for the migration of " + count + " indexes and tables");
        Thread.sleep(POLL_INTERVAL);
      }
      List<Long> tableOids = connection.listTableOids();
      connection.disableTimeout();
      int failedCount = 0;
      for (int index = 0; index < tableOids.size(); index++) {
        progress.printProgress("comparing table " + (index + 1) + " of " + tableOids.size());
        if (connection.callNullableFunction("quorate_verify_table", tableOids.get(index))
                instanceof String problems
            && !problems.isEmpty()) {
          System.out.println(problems);
          failedCount++;
        }
      }
      System.out.println(
          failedCount == 0
              ? "All indexes and generated columns agree with their tables."
              : failedCount + " of " + tableOids.size() + " tables have PROBLEMS.");
      return failedCount == 0;
    }
  }

  private Verification compareReplicas() throws SQLException, IOException, InterruptedException {
    ProgressPrinter progress = new ProgressPrinter();
    try (AdminConnection connection = cluster.connect()) {
      Object lsn = connection.callFunction("quorate_start_verification");
      while (true) {
        String json = (String) connection.callFunction("quorate_verification_status", lsn);
        Verification verification = Json.parse(json, Verification.class);
        if (verification.hasFinished()) {
          return verification;
        }
        progress.printProgress(
            "MiB read by each replica: "
                + verification.replicas().stream()
                    .map(replica -> replica.scannedBytes() >> 20)
                    .toList());
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
