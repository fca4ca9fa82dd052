package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The memory limit and the temporary files of one execution. Closing it deletes the files. */
public final class Workspace implements AutoCloseable {
  private final long memoryLimitBytes;
  private final Path temporaryDirectory;
  private @Nullable List<FileChannel> files;

  /** {@code memoryLimitBytes} applies to each operator that holds rows, like {@code work_mem}. */
  public Workspace(long memoryLimitBytes, Path temporaryDirectory) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.temporaryDirectory = temporaryDirectory;
  }

  long getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  FileChannel createFile() throws IOException {
    FileChannel file =
        FileChannel.open(
            Files.createTempFile(Files.createDirectories(temporaryDirectory), "spill", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    if (files == null) {
      files = new ArrayList<>();
    }
    files.add(file);
    return file;
  }

  void deleteFile(FileChannel file) {
    if (files != null && files.remove(file)) {
      try {
        file.close();
      } catch (IOException e) {
        throw toSqlException(e);
      }
    }
  }

  static SqlException toSqlException(IOException cause) {
    return new SqlException(SqlState.IO_ERROR, "could not access a temporary file: " + cause);
  }

  @Override
  public void close() {
    while (files != null && !files.isEmpty()) {
      deleteFile(files.getLast());
    }
  }
}
