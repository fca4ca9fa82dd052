package dev.quorate.cli.admin;

import dev.quorate.server.NodeStatus;
import dev.quorate.server.archive.CommitTimes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies a follower's rows to the machine that the command runs on. */
@Command(
    name = "backup",
    description = "Takes a consistent online backup from a follower, and verifies it.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A new or empty directory on this machine, or that of an interrupted backup.")
  Path directory = Path.of("");

  @Option(
      names = "--base",
      paramLabel = "BACKUP",
      description =
          "An earlier backup on the same file system. Unchanged files are hard-linked, not copied.")
  @Nullable Path baseDirectory;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws SQLException, IOException {
    OutputDirectory.checkAvailable(directory, Backup::isEntryName);
    Backup base = baseDirectory == null ? null : Backup.open(baseDirectory);
    Instant startedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Backup backup;
    try (OutputDirectory output =
        new OutputDirectory(directory, Backup::isEntryName, PartialBackup::exists)) {
      // An interrupted run has linked the files of its base already.
      backup =
          PartialBackup.exists(directory)
              ? copyRows(startedAt, null, PartialBackup.open(directory))
              : copyRows(startedAt, base, null);
      Files.delete(directory.resolve(PartialBackup.SOURCE_FILE));
      output.markComplete();
    }
    System.out.println("The backup is complete and verified: " + backup.describeContents());
    recordBackup(backup, startedAt);
    return 0;
  }

  private Backup copyRows(Instant startedAt, @Nullable Backup base, @Nullable PartialBackup partial)
      throws SQLException, IOException {
    Path earlierDirectory = base != null ? base.directory() : partial != null ? directory : null;
    byte[] listing = earlierDirectory == null ? null : Backup.encodeListing(earlierDirectory);
    try (AdminConnection connection =
        connectToSource(
            base != null ? base.manifest().nodeId() : PartialBackup.readSourceId(directory))) {
      NodeStatus status = connection.fetchStatus();
      if (base != null && !base.manifest().clusterId().equals(status.clusterId())) {
        throw new IOException(
            "--base is a backup of cluster %s, not of cluster %s"
                .formatted(base.manifest().clusterId(), status.clusterId()));
      }
      System.out.printf(
          "Backing up node %d (%s) to %s%n", status.nodeId(), status.role(), directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      Files.writeString(
          directory.resolve(PartialBackup.SOURCE_FILE), Integer.toString(status.nodeId()));
      Object backupId =
          listing == null
              ? connection.callFunction("quorate_start_backup")
              : connection.callFunction("quorate_start_backup", (Object) listing);
      return Backup.create(
          directory, status, startedAt, new ArchiveInput(connection, backupId), base, partial);
    }
  }

  /** Replicas compact independently, so only {@code nodeId} shares files with its earlier copy. */
  private AdminConnection connectToSource(@Nullable Integer nodeId)
      throws SQLException, IOException {
    if (nodeId != null) {
      try (AdminConnection probe = cluster.connect(status -> status.nodeId() == nodeId)) {
        if (probe.fetchStatus().nodeId() == nodeId) {
          return cluster.connect(status -> status.nodeId() == nodeId);
        }
      }
      System.out.println(
          "Node "
              + nodeId
              + ", the source of the earlier files, is unavailable, so all files are copied");
    }
    return cluster.connect(status -> status.role().equals("follower"));
  }

  /** It takes a new session, since the verification can outlast the source. */
  private void recordBackup(Backup backup, Instant startedAt) throws IOException {
    try (AdminConnection connection = cluster.connect()) {
      connection.callFunction(
          "quorate_record_backup", backup.readState().replayLsn(), CommitTimes.toMicros(startedAt));
    } catch (SQLException e) {
      System.err.println(
          "The backup is usable, but quorate_backup_age_seconds does not count it: "
              + e.getMessage());
    }
  }

  /** The archive, as the chunks that successive statements return. */
  private static final class ArchiveInput extends InputStream {
    private final AdminConnection connection;
    private final Object backupId;
    private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
    private boolean ended;

    ArchiveInput(AdminConnection connection, Object backupId) {
      this.connection = connection;
      this.backupId = backupId;
    }

    @Override
    public int read() throws IOException {
      fetchChunkIfEmpty();
      int value = chunk.read();
      fetchChunkIfEmpty();
      return value;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      fetchChunkIfEmpty();
      int size = chunk.read(target, offset, length);
      fetchChunkIfEmpty(); // Reading ahead lets the server see the end of the archive.
      return size;
    }

    private void fetchChunkIfEmpty() throws IOException {
      if (ended || chunk.available() > 0) {
        return;
      }
      try {
        byte[] bytes = (byte[]) connection.callNullableFunction("quorate_read_backup", backupId);
        ended = bytes == null;
        chunk = new ByteArrayInputStream(bytes == null ? new byte[0] : bytes);
      } catch (SQLException e) {
        throw new IOException("the backup is incomplete: " + e.getMessage(), e);
      }
    }
  }
}
