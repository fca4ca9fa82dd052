package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The high-water mark, in a mapped file of a memory file system: it survives {@code kill -9}, is
 * erased by a reboot, and is not rolled back with the disk. A write costs no system call.
 *
 * <p>There is one file for each cluster and node, and it names its data directory. A process with
 * another directory replaces it, so a copy that was left behind cannot find a matching mark. The
 * file also holds its own change time, which no copy can keep, so a restored mark proves nothing.
 *
 * <pre>
 * offset    0  int   format version
 *           4  int   offset of the current slot, or 0
 *           8  int   size of the directory's path, then the path
 *        4088  long  the file's change time in nanoseconds, or 0 from an earlier release
 *        4096  two slots: int size, then the mark
 * </pre>
 */
final class HighWaterMarkFile {
  /** A page is swapped out only if it goes unused for longer than this. */
  static final Duration STAMP_INTERVAL = Duration.ofMillis(500);

  private static final Logger LOGGER = LoggerFactory.getLogger(HighWaterMarkFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int CURRENT_SLOT_OFFSET = 4;
  private static final int PATH_OFFSET = 8;
  private static final int SLOT_BYTES = 4096;
  private static final int CHANGE_TIME_OFFSET = SLOT_BYTES - Long.BYTES;
  private static final int FILE_BYTES = 3 * SLOT_BYTES;

  private final Path file;
  private final Path dataDirectory;
  private final byte[] identity;
  private @Nullable ByteBuffer mapping;
  private long stampNanos;

  HighWaterMarkFile(Path memoryDirectory, Path dataDirectory, long clusterId, int nodeId) {
    this.dataDirectory = dataDirectory;
    file = memoryDirectory.resolve("quorate-%016x-%d".formatted(clusterId, nodeId));
    identity = dataDirectory.toString().getBytes(UTF_8);
  }

  /** Returns the mark that the previous process left, and deletes one of another directory. */
  byte @Nullable [] loadMark() throws IOException {
    ByteBuffer contents = readContents();
    if (contents == null) {
      return null;
    }
    if (!hasKnownFormat(contents) || isForeign(contents)) {
      deleteFile();
      return null;
    }
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      mapping = mapFile(channel);
    }
    return readCurrentSlot(contents);
  }

  /** Returns the mark of another directory or from a copy, and leaves the file unchanged. */
  byte @Nullable [] readForeignMark() throws IOException {
    ByteBuffer contents = readContents();
    return contents != null && hasKnownFormat(contents) && isForeign(contents)
        ? readCurrentSlot(contents)
        : null;
  }

  /** Returns the mark, whichever directory it names, and leaves the file unchanged. */
  byte @Nullable [] readAnyMark() throws IOException {
    ByteBuffer contents = readContents();
    return contents != null && hasKnownFormat(contents) ? readCurrentSlot(contents) : null;
  }

  private @Nullable ByteBuffer readContents() throws IOException {
    try {
      return Files.isRegularFile(file, NOFOLLOW_LINKS) && isOwnFile()
          ? ByteBuffer.wrap(Files.readAllBytes(file))
          : null;
    } catch (NoSuchFileException _) {
      return null; // Another node has deleted it as an orphan.
    }
  }

  private static boolean hasKnownFormat(ByteBuffer contents) {
    return contents.capacity() == FILE_BYTES && contents.getInt(0) == FORMAT_VERSION;
  }

  private boolean isForeign(ByteBuffer contents) throws IOException {
    return !Arrays.equals(readBytes(contents, PATH_OFFSET), identity) || isCopy(contents);
  }

  private static byte @Nullable [] readCurrentSlot(ByteBuffer contents) {
    int slotOffset = contents.getInt(CURRENT_SLOT_OFFSET);
    byte[] mark = slotOffset == 0 ? new byte[0] : readBytes(contents, slotOffset);
    return mark.length == 0 ? null : mark;
  }

  private boolean isCopy(ByteBuffer contents) throws IOException {
    long recordedNanos = contents.getLong(CHANGE_TIME_OFFSET);
    return recordedNanos != 0 && recordedNanos != readChangeTimeNanos();
  }

  private long readChangeTimeNanos() throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }

  private ByteBuffer mapFile(FileChannel channel) throws IOException {
    ByteBuffer mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    recordChangeTime(mapped);
    return mapped;
  }

  /** A store alters the change time only if its page is new to the mapping, or was swapped out. */
  private void recordChangeTime(ByteBuffer mapped) throws IOException {
    stampNanos = System.nanoTime();
    byte[] contents = new byte[FILE_BYTES];
    mapped.get(0, contents).put(0, contents);
    mapped.putLong(CHANGE_TIME_OFFSET, readChangeTimeNanos());
  }

  void deleteFile() throws IOException {
    try {
      if (Files.exists(file, NOFOLLOW_LINKS) && isOwnFile()) {
        Files.delete(file);
      }
    } catch (NoSuchFileException e) {
      if (Files.exists(file, NOFOLLOW_LINKS)) {
        throw e; // Otherwise another node has deleted it as an orphan.
      }
    }
  }

  /** Deletes the marks whose data directories are gone, if they exceed {@code maxOrphanCount}. */
  static void deleteOrphanedFiles(Path memoryDirectory, int maxOrphanCount) {
    List<Path> orphanedFiles = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(memoryDirectory, "quorate-*-*")) {
      for (Path file : files) {
        if (Files.isRegularFile(file, NOFOLLOW_LINKS)
            && Files.isWritable(file)
            && Files.size(file) == FILE_BYTES) {
          byte[] path = readBytes(ByteBuffer.wrap(Files.readAllBytes(file)), PATH_OFFSET);
          if (Files.notExists(Path.of(new String(path, UTF_8)))) {
            orphanedFiles.add(file);
          }
        }
      }
      if (orphanedFiles.size() > maxOrphanCount) {
        for (Path file : orphanedFiles) {
          Files.deleteIfExists(file);
        }
      }
    } catch (IOException | InvalidPathException e) {
      LOGGER.debug("cannot clean up {}", memoryDirectory, e);
    }
  }

  /** Any user can create a file in the memory directory, and must not forge a proof there. */
  private boolean isOwnFile() throws IOException {
    return Files.getOwner(file, NOFOLLOW_LINKS)
        .equals(Files.getOwner(dataDirectory.resolve(DataDirectory.LOCK_FILE)));
  }

  /** Replaces the mark, or erases it if empty. A kill meanwhile leaves the previous one. */
  void storeMark(byte[] mark) {
    if (mapping == null) {
      mapping = createMapping();
    }
    writeNextSlot(mapping, mark);
    // Only now is the file known to have the newest mark, whatever has been copied over it.
    if (System.nanoTime() - stampNanos >= STAMP_INTERVAL.toNanos()) {
      try {
        recordChangeTime(mapping);
      } catch (IOException e) {
        LOGGER.debug("cannot read the change time of {}", file, e);
      }
    }
  }

  private static void writeNextSlot(ByteBuffer contents, byte[] mark) {
    int slotOffset =
        contents.getInt(CURRENT_SLOT_OFFSET) == SLOT_BYTES ? 2 * SLOT_BYTES : SLOT_BYTES;
    int size = mark.length <= SLOT_BYTES - Integer.BYTES ? mark.length : 0; // No mark is safe too.
    contents.putInt(slotOffset, size).put(slotOffset + Integer.BYTES, mark, 0, size);
    VarHandle.releaseFence();
    contents.putInt(CURRENT_SLOT_OFFSET, slotOffset);
  }

  /** Like {@link #storeMark}, but in a new file, which no other process has mapped. */
  void replaceFile(byte[] mark) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    ByteBuffer contents = createContents();
    writeNextSlot(contents, mark);
    try {
      Files.deleteIfExists(temporaryFile);
      try (FileChannel channel = createFile(temporaryFile)) {
        DurableFiles.writeFully(channel, contents, 0);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
        mapping = mapFile(channel);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot replace {} atomically: {}", file, e.toString());
      deleteFile();
      mapping = null;
      storeMark(mark);
    }
  }

  private ByteBuffer createContents() {
    ByteBuffer contents = ByteBuffer.allocate(FILE_BYTES).putInt(0, FORMAT_VERSION);
    return contents.putInt(PATH_OFFSET, identity.length).put(PATH_OFFSET + Integer.BYTES, identity);
  }

  private static FileChannel createFile(Path path) throws IOException {
    var permissions =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    return FileChannel.open(path, Set.of(CREATE_NEW, READ, WRITE), permissions);
  }

  private ByteBuffer createMapping() {
    ByteBuffer contents = createContents();
    try (FileChannel channel = createFile(file)) {
      // Written first, since a store into an unallocated page of a full file system raises SIGBUS.
      DurableFiles.writeFully(channel, contents, 0);
      return mapFile(channel);
    } catch (IOException e) {
      // The mark only speeds up a restart, and a file without one proves nothing.
      LOGGER.warn(
          "cannot create {}, so a restart needs a majority of the peers: {}", file, e.toString());
      return contents.clear();
    }
  }

  private static byte[] readBytes(ByteBuffer source, int offset) {
    byte[] bytes = new byte[Math.clamp(source.getInt(offset), 0, SLOT_BYTES - Integer.BYTES)];
    source.get(offset + Integer.BYTES, bytes);
    return bytes;
  }
}
