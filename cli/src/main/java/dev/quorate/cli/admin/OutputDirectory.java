package dev.quorate.cli.admin;

import static dev.quorate.server.replica.DataDirectory.INCOMPLETE_FILE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * A directory that a command fills. Closing it before {@link #markComplete} deletes what was
 * written. It is not renamed into place, because it may be the root of a file system.
 *
 * <p>Instead it holds a marker file from before the first write until after the last. The marker's
 * lock tells a running command from a killed one, whose output the next run deletes or resumes.
 */
final class OutputDirectory implements Closeable {
  private final Path directory;
  private final Path markerFile;
  private final Predicate<String> isOutputName;
  private final boolean existed;
  private final FileChannel markerLock;
  private final Predicate<Path> isResumable;
  private boolean complete;

  /** {@code isOutputName} accepts the entries that the command writes. No other is ever deleted. */
  OutputDirectory(Path directory, Predicate<String> isOutputName) throws IOException {
    this(directory, isOutputName, _ -> false);
  }

  /** The incomplete output of a {@code directory} that {@code isResumable} is not deleted. */
  OutputDirectory(Path directory, Predicate<String> isOutputName, Predicate<Path> isResumable)
      throws IOException {
    this.isResumable = isResumable;
    this.directory = directory;
    this.isOutputName = isOutputName;
    markerFile = directory.resolve(INCOMPLETE_FILE);
    boolean marked = checkAvailable(directory, isOutputName);
    existed = Files.exists(directory);
    DurableFiles.createDirectory(directory);
    markerLock = DurableFiles.lockFile(markerFile, marked ? WRITE : CREATE_NEW);
    try {
      // Another run may have completed between the opening of its marker and the lock.
      if (!Files.exists(markerFile)) {
        throw new IOException(directory + " is in use by another process");
      }
      if (marked && !isResumable.test(directory)) {
        System.out.println("Deleting the output of an interrupted run in " + directory);
        deleteOutput();
      }
      DurableFiles.syncPath(directory);
    } catch (IOException | RuntimeException e) {
      markerLock.close();
      throw e;
    }
  }

  /**
   * Refuses a directory that holds anything but incomplete output, so that no command overwrites
   * data. Returns whether it has the marker.
   */
  static boolean checkAvailable(Path directory, Predicate<String> isOutputName) throws IOException {
    List<String> names =
        Files.exists(directory) ? DataDirectory.listEntryNames(directory) : List.of();
    boolean marked = names.contains(INCOMPLETE_FILE);
    for (String name : names) {
      if (!marked || !(name.equals(INCOMPLETE_FILE) || isOutputName.test(name))) {
        throw new IOException(
            directory + " is not empty: it contains " + name + "; use a new directory");
      }
    }
    return marked;
  }

  /** The output must be durable already. */
  void markComplete() throws IOException {
    Files.delete(markerFile);
    complete = true;
    DurableFiles.syncPath(directory);
  }

  private void deleteOutput() throws IOException {
    for (String name : DataDirectory.listEntryNames(directory)) {
      if (isOutputName.test(name)) {
        DurableFiles.deleteRecursively(directory.resolve(name));
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (markerLock) {
      if (!complete && isResumable.test(directory)) {
        System.err.println("Repeat the command to resume it, or delete " + directory);
      } else if (!complete) {
        deleteOutput();
        DurableFiles.syncPath(directory);
        Files.delete(markerFile);
        if (!existed && DurableFiles.listDirectory(directory).isEmpty()) {
          Files.delete(directory);
        }
      }
    }
  }
}
