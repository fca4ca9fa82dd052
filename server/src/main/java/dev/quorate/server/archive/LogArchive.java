package dev.quorate.server.archive;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An archive as it was when it was opened. An {@link ArchiveWriter} may extend it meanwhile.
 *
 * <p>Each file in {@code log/} is named after its first LSN, and is a series of gzip members that
 * hold encoded {@link LogEvent}s. It ends where the next file begins.
 */
public final class LogArchive {
  static final String LOG_DIRECTORY = "log";
  private static final String FILE_SUFFIX = ".log.gz";
  private static final int LSN_DIGIT_COUNT = 19;

  private final Path directory;
  private final ArchiveManifest manifest;
  private final NavigableMap<Long, Path> filesByFirstLsn = new TreeMap<>();
  private final Consumer<String> progressListener;

  private LogArchive(Path directory, ArchiveManifest manifest, Consumer<String> progressListener) {
    this.directory = directory;
    this.manifest = manifest;
    this.progressListener = progressListener;
  }

  public static boolean isArchiveDirectory(Path directory) {
    return Files.exists(directory.resolve(ArchiveManifest.FILE_NAME));
  }

  /** Opens {@code directory}; {@code progressListener} gets a line of text as reads advance. */
  public static LogArchive open(Path directory, Consumer<String> progressListener)
      throws IOException {
    LogArchive archive =
        new LogArchive(directory, ArchiveManifest.read(directory), progressListener);
    if (archive.manifest.lastLsn() == 0) {
      throw new IOException("the archive " + directory + " has no events yet");
    }
    Path logDirectory = directory.resolve(LOG_DIRECTORY);
    archive.filesByFirstLsn.putAll(listFiles(directory).headMap(archive.getLastLsn(), true));
    if (archive.filesByFirstLsn.isEmpty()) {
      throw new CorruptDataException(
          "the archive is incomplete: " + logDirectory + " has no files");
    }
    return archive;
  }

  /** Returns the log files by their first LSNs, whether or not the manifest covers them. */
  static NavigableMap<Long, Path> listFiles(Path directory) throws IOException {
    NavigableMap<Long, Path> files = new TreeMap<>();
    Path logDirectory = directory.resolve(LOG_DIRECTORY);
    if (Files.isDirectory(logDirectory)) {
      for (Path file : DurableFiles.listDirectory(logDirectory)) {
        String name = file.getFileName().toString();
        if (name.matches("0[0-9]{18}\\.log\\.gz")) {
          files.put(Long.valueOf(name.substring(0, LSN_DIGIT_COUNT)), file);
        }
      }
    }
    return files;
  }

  static Path getFile(Path directory, long firstLsn) {
    String digits = Long.toString(firstLsn);
    return directory
        .resolve(LOG_DIRECTORY)
        .resolve("0".repeat(LSN_DIGIT_COUNT - digits.length()) + digits + FILE_SUFFIX);
  }

  public Path getDirectory() {
    return directory;
  }

  public ArchiveManifest getManifest() {
    return manifest;
  }

  public long getFirstLsn() {
    return filesByFirstLsn.firstKey();
  }

  public long getLastLsn() {
    return manifest.lastLsn();
  }

  /** Returns the first LSN of each file. */
  NavigableSet<Long> getFileLsns() {
    return filesByFirstLsn.navigableKeySet();
  }

  /** Returns a reader of the events from {@code fromLsn} to {@code toLsn}, both included. */
  public ArchiveReader openReader(long fromLsn, long toLsn, String progressVerb) {
    if (fromLsn < getFirstLsn() || toLsn > getLastLsn()) {
      throw new IllegalArgumentException(
          "LSNs " + fromLsn + " to " + toLsn + " are not within " + describeContents());
    }
    return new ArchiveReader(
        filesByFirstLsn,
        fromLsn,
        toLsn,
        lsn ->
            progressListener.accept(
                "%s %,d of %,d log events"
                    .formatted(progressVerb, lsn - fromLsn + 1, toLsn - fromLsn + 1)));
  }

  /** Reads every event, which checks its checksum and its LSN. */
  public void verifyContents() throws IOException {
    try (ArchiveReader reader = openReader(getFirstLsn(), getLastLsn(), "verified")) {
      while (reader.hasNext()) {
        reader.readEvent();
      }
    }
  }

  /** Refuses a backup of another cluster, and one that this archive does not continue. */
  public void checkContinues(String clusterId, long replayLsn, long appliedLsn) throws IOException {
    if (!manifest.clusterId().equals(clusterId)) {
      throw new IOException(
          "the backup is of cluster %s, but the archive is of cluster %s"
              .formatted(clusterId, manifest.clusterId()));
    }
    if (replayLsn < getFirstLsn()) {
      throw new IOException(
          "the archive is incomplete: it begins at LSN %d, and the backup needs it from LSN %d; use a later backup"
              .formatted(getFirstLsn(), replayLsn));
    }
    if (appliedLsn > getLastLsn()) {
      throw new IOException(
          "the archive ends at LSN %d, before the backup's LSN %d; is `quorate archive run` running?"
              .formatted(getLastLsn(), appliedLsn));
    }
  }

  /**
   * Refuses a backup of another history with this cluster ID, as a repeated restore creates. Terms
   * can be equal in both, so the archiver's last position, which has a time, is compared too.
   *
   * @param storedPosition the backup's value of {@link ReservedKeys#LOG_ARCHIVE}
   */
  public void checkHistory(AppliedState backup, byte @Nullable [] storedPosition)
      throws IOException {
    Long fileLsn = filesByFirstLsn.floorKey(backup.appliedLsn());
    if (fileLsn == null) {
      return;
    }
    List<Change> positionChanges = new ArrayList<>();
    long lastTerm = 0;
    try (ArchiveReader reader = openReader(fileLsn, backup.appliedLsn(), "compared")) {
      while (reader.hasNext()) {
        LogEvent event = reader.readEvent();
        lastTerm = event.getTerm();
        if (event.getStatus() == EventStatus.COMMITTED) {
          Payload.decodeChanges(
              event.getPayload(),
              change -> {
                if (Arrays.equals(change.key(), ReservedKeys.LOG_ARCHIVE)) {
                  positionChanges.add(change);
                }
              });
        }
      }
    }
    if (lastTerm != backup.appliedTerm()
        || (!positionChanges.isEmpty()
            && !Arrays.equals(positionChanges.getLast().value(), storedPosition))) {
      throw new IOException(
          "the backup and the archive have different histories up to LSN " + backup.appliedLsn());
    }
  }

  /** Deletes the files that hold only events before {@code lsn}, and returns their count. */
  public int deleteFilesBefore(long lsn) throws IOException {
    int fileCount = 0;
    // Oldest first, so that an interruption leaves no gap.
    for (Long nextLsn;
        (nextLsn = filesByFirstLsn.higherKey(getFirstLsn())) != null && nextLsn <= lsn;
        fileCount++) {
      Files.delete(filesByFirstLsn.pollFirstEntry().getValue());
    }
    return fileCount;
  }

  /**
   * Returns the first LSN of a file that precedes the commits from {@code micros} on. It is one
   * file earlier than necessary, because a transaction's changes precede its commit. The search
   * starts at the oldest file, since a later one can start with an early time after a clock step.
   */
  long findLsnBefore(long micros) throws IOException {
    long earlierLsn = getFirstLsn();
    for (long firstLsn : getFileLsns()) {
      try (ArchiveReader reader = openReader(firstLsn, getLastLsn(), "searched")) {
        long commitMicros = Payload.NO_TIME;
        while (commitMicros == Payload.NO_TIME && reader.hasNext()) {
          commitMicros = CommitTimes.getCommitMicros(reader.readEvent());
        }
        if (commitMicros == Payload.NO_TIME || commitMicros >= micros) {
          break;
        }
        earlierLsn = firstLsn;
      } catch (CorruptDataException _) {
        // The caller's scan reports the damage if it needs this file.
      }
    }
    return Objects.requireNonNullElse(filesByFirstLsn.lowerKey(earlierLsn), earlierLsn);
  }

  public String describeContents() {
    return "the log of cluster %s from LSN %d to LSN %d, at %s"
        .formatted(
            manifest.clusterId(),
            getFirstLsn(),
            getLastLsn(),
            CommitTimes.formatTime(manifest.lastCommitMicros()));
  }
}
