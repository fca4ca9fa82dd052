package dev.quorate.server.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.apply.Payload;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends to an archive, which one process at a time may do. It never extends a file of an earlier
 * run, whose tail may be torn. After an exception it must be closed.
 */
public final class ArchiveWriter implements Closeable {
  private static final String LOCK_FILE = "lock";
  private static final long DEFAULT_FILE_BYTES = 64 << 20;

  private final Path directory;
  private final long fileBytes;
  private final FileChannel lockChannel;
  private ArchiveManifest syncedManifest;
  private ArchiveManifest manifest;
  private @Nullable FileChannel channel;

  private ArchiveWriter(
      Path directory, long fileBytes, FileChannel lockChannel, ArchiveManifest manifest) {
    this.directory = directory;
    this.fileBytes = fileBytes;
    this.lockChannel = lockChannel;
    this.manifest = manifest;
    syncedManifest = manifest;
  }

  /** Returns the ID of the archive in {@code directory}, or null if there is none. */
  public static @Nullable String findArchiveId(Path directory) throws IOException {
    return Files.exists(directory.resolve(ArchiveManifest.FILE_NAME))
        ? ArchiveManifest.read(directory).archiveId()
        : null;
  }

  /** Continues the archive in {@code directory}, or starts one for {@code clusterId}. */
  public static ArchiveWriter open(Path directory, String clusterId) throws IOException {
    return open(directory, clusterId, DEFAULT_FILE_BYTES);
  }

  static ArchiveWriter open(Path directory, String clusterId, long fileBytes) throws IOException {
    DurableFiles.createDirectory(directory);
    if (findArchiveId(directory) == null
        && !Set.of(LOCK_FILE, ArchiveManifest.FILE_NAME + ".tmp")
            .containsAll(DataDirectory.listEntryNames(directory))) {
      throw new IOException(
          directory
              + " is not empty and has no "
              + ArchiveManifest.FILE_NAME
              + "; use a new directory");
    }
    FileChannel lockChannel = DurableFiles.lockFile(directory.resolve(LOCK_FILE), CREATE);
    try {
      if (findArchiveId(directory) == null) {
        long nowMicros = CommitTimes.toMicros(Instant.now());
        new ArchiveManifest(UUID.randomUUID().toString(), clusterId, 0, 0, nowMicros)
            .write(directory);
      }
      DurableFiles.createDirectory(directory.resolve(LogArchive.LOG_DIRECTORY));
      return new ArchiveWriter(directory, fileBytes, lockChannel, ArchiveManifest.read(directory));
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Returns the position of the last appended event, which may not be synced. */
  public ArchiveManifest getManifest() {
    return manifest;
  }

  /**
   * Returns the digests of the events by which another history is recognized: the last event, and
   * the last commit with a time in the same file. The archive must not be empty.
   */
  public List<EventDigest> readTailDigests() throws IOException {
    syncEvents();
    LogArchive archive = LogArchive.open(directory, _ -> {});
    List<EventDigest> digests = new ArrayList<>();
    try (ArchiveReader reader =
        archive.openReader(archive.getFileLsns().getLast(), archive.getLastLsn(), "read")) {
      while (reader.hasNext()) {
        LogEvent event = reader.readEvent();
        boolean hasTime = CommitTimes.getCommitMicros(event) != Payload.NO_TIME;
        if (hasTime) {
          digests.clear();
        }
        if (hasTime || !reader.hasNext()) {
          digests.add(EventDigest.of(event));
        }
      }
    }
    return digests;
  }

  /** Appends {@code events}, which must continue the archive unless it is empty. */
  public void appendEvents(List<LogEvent> events) throws IOException {
    if (events.isEmpty()) {
      return;
    }
    long firstLsn = manifest.lastLsn() == 0 ? events.getFirst().getLsn() : manifest.lastLsn() + 1;
    long expectedLsn = firstLsn;
    long commitMicros = manifest.lastCommitMicros();
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    for (LogEvent event : events) {
      if (event.getLsn() != expectedLsn) {
        throw new IllegalArgumentException("expected LSN " + expectedLsn + ", but got " + event);
      }
      expectedLsn++;
      encoded.writeBytes(event.getEncodedBytes());
      long micros = CommitTimes.getCommitMicros(event);
      commitMicros = micros == Payload.NO_TIME ? commitMicros : micros;
    }
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (OutputStream output = new FastGzipOutputStream(member)) {
      encoded.writeTo(output);
    }
    FileChannel target =
        channel == null || channel.size() >= fileBytes ? startFile(firstLsn) : channel;
    DurableFiles.writeFully(target, ByteBuffer.wrap(member.toByteArray()), target.size());
    LogEvent last = events.getLast();
    manifest =
        new ArchiveManifest(
            manifest.archiveId(),
            manifest.clusterId(),
            last.getLsn(),
            last.getTerm(),
            commitMicros);
  }

  /** The only file that this can overwrite is one that the manifest never covered. */
  private FileChannel startFile(long firstLsn) throws IOException {
    Path logDirectory = directory.resolve(LogArchive.LOG_DIRECTORY);
    if (channel != null) {
      syncEvents();
      channel.close();
    } else {
      // A crash or a copy can leave files beyond the manifest. Once it covered their first LSNs,
      // readers would prefer them to the complete file that starts here.
      for (Path file :
          LogArchive.listFiles(directory).tailMap(manifest.lastLsn(), false).values()) {
        Files.delete(file);
      }
    }
    channel =
        FileChannel.open(LogArchive.getFile(directory, firstLsn), CREATE, WRITE, TRUNCATE_EXISTING);
    DurableFiles.syncPath(logDirectory);
    return channel;
  }

  /** Makes the appended events durable and visible to readers, and returns their position. */
  public ArchiveManifest syncEvents() throws IOException {
    if (channel != null && !manifest.equals(syncedManifest)) {
      channel.force(true);
      manifest.write(directory);
      syncedManifest = manifest;
    }
    return syncedManifest;
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      if (channel != null) {
        channel.close();
      }
    }
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    FastGzipOutputStream(OutputStream target) throws IOException {
      super(target, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
