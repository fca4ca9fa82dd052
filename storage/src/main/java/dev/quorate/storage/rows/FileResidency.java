package dev.quorate.storage.rows;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Whether the kernel's page cache holds every table file. A read of them then waits for no disk, so
 * an event loop can make it, and saves the hand-off to a worker. A page can still be evicted
 * between two checks. See journal/row-store-layout.md.
 */
final class FileResidency {
  private static final long MIN_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_VALIDITY_NANOS = Duration.ofSeconds(20).toNanos();

  /** A check takes time in proportion to the files, and gets this fraction of a core. */
  private static final int CPU_DIVISOR = 50;

  private final Path directory;

  /** A result expires, since the thread that checks may itself wait for a hung disk. */
  private volatile long residentUntilNanos = System.nanoTime();

  private long nextCheckNanos = System.nanoTime();

  FileResidency(Path directory) {
    this.directory = directory;
  }

  boolean isResident() {
    return residentUntilNanos - System.nanoTime() > 0;
  }

  /** One thread calls this, several times a second. */
  void checkIfDue() {
    long startNanos = System.nanoTime();
    if (startNanos - nextCheckNanos >= 0) {
      boolean isResident = areFilesResident();
      long intervalNanos =
          Math.max(MIN_CHECK_INTERVAL_NANOS, (System.nanoTime() - startNanos) * CPU_DIVISOR);
      nextCheckNanos = startNanos + Math.min(intervalNanos, MAX_VALIDITY_NANOS / 2);
      residentUntilNanos =
          startNanos + (isResident ? Math.min(2 * intervalNanos, MAX_VALIDITY_NANOS) : 0);
    }
  }

  /** Discards the last result. Only the thread that checks may call it. */
  void invalidate() {
    residentUntilNanos = System.nanoTime();
  }

  private boolean areFilesResident() {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
      for (Path file : files) {
        if (!isFileResident(file)) {
          return false;
        }
      }
      return true;
    } catch (IOException | DirectoryIteratorException _) {
      // Workers then read the files, and report any damage.
      return false;
    }
  }

  private static boolean isFileResident(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    } catch (NoSuchFileException _) {
      // A compaction has replaced it.
      return true;
    }
  }
}
