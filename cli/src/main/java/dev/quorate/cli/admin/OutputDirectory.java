package dev.quorate.cli.admin;

import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A new or empty directory that a command fills. Closing it before {@link #markComplete} deletes
 * what was written. It is not renamed into place, because it may be the root of a file system.
 */
final class OutputDirectory implements Closeable {
  private final Path directory;
  private final boolean existed;
  private boolean complete;

  /** Refuses a directory that holds anything, so that no command overwrites data. */
  OutputDirectory(Path directory) throws IOException {
    checkEmpty(directory);
    this.directory = directory;
    existed = Files.exists(directory);
    DurableFiles.createDirectory(directory);
  }

  static void checkEmpty(Path directory) throws IOException {
    if (Files.exists(directory) && !DataDirectory.listEntryNames(directory).isEmpty()) {
      throw new IOException(
          directory + " is not empty; use a new directory. An interrupted run cannot be resumed");
    }
  }

  void markComplete() {
    complete = true;
  }

  @Override
  public void close() throws IOException {
    if (!complete) {
      for (String name : DataDirectory.listEntryNames(directory)) {
        DurableFiles.deleteRecursively(directory.resolve(name));
      }
      if (!existed) {
        Files.delete(directory);
      }
    }
  }
}
