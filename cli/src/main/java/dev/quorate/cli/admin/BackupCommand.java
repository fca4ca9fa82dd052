package dev.quorate.cli.admin;

import dev.quorate.server.NodeStatus;
import dev.quorate.storage.log.DurableFiles;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Copies a follower's rows to the machine that the command runs on. */
@Command(
    name = "backup",
    description = "Takes a consistent online backup from a follower, and verifies it.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A new or empty directory on this machine.")
  Path directory = Path.of("");

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws SQLException, IOException {
    Backup.checkEmpty(directory);
    try (AdminConnection connection = cluster.connect(status -> status.role().equals("follower"))) {
      NodeStatus status = connection.fetchStatus();
      System.out.printf(
          "Backing up node %d (%s) to %s%n", status.nodeId(), status.role(), directory);
      DurableFiles.createDirectory(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      Instant startedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      InputStream archive =
          new ArchiveInput(connection, connection.callFunction("quorate_start_backup"));
      Backup backup = Backup.create(directory, status, startedAt, archive);
      System.out.println("The backup is complete and verified: " + backup.describeContents());
    }
    return 0;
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
