package dev.quorate.cli.admin;

import dev.quorate.server.archive.LogArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes and maintains the log archive, for point-in-time recovery. */
@Command(
    name = "archive",
    description = "Archives the log for point-in-time recovery, and lists its transactions.",
    subcommands = ArchiveListCommand.class)
public final class ArchiveCommand {
  @Command(
      name = "run",
      description = "Copies the log from a follower to a directory on this machine, until stopped.")
  void runArchiver(
      @Parameters(
              paramLabel = "DIR",
              description = "A new or empty directory, or this cluster's archive.")
          Path directory,
      @Mixin ClusterOptions cluster)
      throws IOException, SQLException, InterruptedException {
    try (Archiver archiver = new Archiver(directory, cluster)) {
      archiver.run();
    }
  }

  @Command(name = "prune", description = "Deletes the log that only older backups need.")
  void pruneArchive(
      @Parameters(paramLabel = "DIR", description = "The archive.") Path directory,
      @Option(
              names = "--backup",
              paramLabel = "DIR",
              required = true,
              description = "The oldest backup that is kept.")
          Path backupDirectory)
      throws IOException {
    Backup backup = Backup.open(backupDirectory);
    LogArchive archive = backup.openArchive(directory);
    backup.verifyContents(); // A damaged backup cannot replace the log.
    int fileCount = archive.deleteFilesBefore(backup.readState().replayLsn());
    System.out.println(
        "Deleted " + fileCount + " files. The archive has " + archive.describeContents());
  }

  @Command(
      name = "release",
      description =
          "Ends archiving: the nodes stop keeping log for the archive. Stop the archiver first.")
  void releaseArchive(@Mixin ClusterOptions cluster) throws IOException, SQLException {
    try (AdminConnection connection = cluster.connect()) {
      connection.callFunction("quorate_release_archive");
      System.out.println("The cluster has no log archive.");
    }
  }
}
