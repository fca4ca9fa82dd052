package dev.quorate.storage.rows;

import com.sun.management.OperatingSystemMXBean;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Whether the kernel's page cache holds every table file. A read of them then waits for no disk, so
 * an event loop can make it, and saves the hand-off to a worker. A page can still be evicted
 * between two checks. Files that fit into free memory are loaded, as after a reboot or a bulk load.
 * See journal/row-store-layout.md.
 */
final class FileResidency {
  private static final long MIN_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_VALIDITY_NANOS = Duration.ofSeconds(20).toNanos();

  /** A check takes time in proportion to the files, and gets this fraction of a core. */
  private static final int CPU_DIVISOR = 50;

  /**
   * While files are loaded, checks get this fraction of the time, and leave the disk to the log.
   */
  private static final int LOADING_TIME_DIVISOR = 4;

  /** Files are loaded into at most this fraction of the free memory, so that they evict nothing. */
  private static final int FREE_MEMORY_DIVISOR = 2;

  private static final int CHUNK_BYTES = 1 << 20;

  /** A kernel evicts a few pages even if memory is free. A check reloads up to this fraction. */
  private static final int RELOAD_DIVISOR = 100;

  private static final int MAX_RELOADED_CHUNK_COUNT = 256;

  private enum State {
    RESIDENT,
    LOADING,
    UNCACHED
  }

  private record Chunk(Path file, long offset) {}

  private interface FileAction {
    void run(FileChannel channel) throws IOException;
  }

  private final Path directory;
  private final LongSupplier freeMemoryBytes;

  /** A result expires, since the thread that checks may itself wait for a hung disk. */
  private volatile long residentUntilNanos = System.nanoTime();

  private long nextCheckNanos = System.nanoTime();

  FileResidency(Path directory) {
    this(directory, FileResidency::readFreeMemoryBytes);
  }

  FileResidency(Path directory, LongSupplier freeMemoryBytes) {
    this.directory = directory;
    this.freeMemoryBytes = freeMemoryBytes;
  }

  boolean isResident() {
    return residentUntilNanos - System.nanoTime() > 0;
  }

  /** One thread calls this, several times a second. */
  void checkIfDue(long storedBytes) {
    long startNanos = System.nanoTime();
    if (startNanos - nextCheckNanos >= 0) {
      State state = loadFiles(storedBytes);
      int divisor = state == State.LOADING ? LOADING_TIME_DIVISOR : CPU_DIVISOR;
      long intervalNanos =
          Math.max(MIN_CHECK_INTERVAL_NANOS, (System.nanoTime() - startNanos) * divisor);
      nextCheckNanos = startNanos + Math.min(intervalNanos, MAX_VALIDITY_NANOS / 2);
      residentUntilNanos =
          startNanos
              + (state == State.RESIDENT ? Math.min(2 * intervalNanos, MAX_VALIDITY_NANOS) : 0);
    }
  }

  /** Discards the last result. Only the thread that checks may call it. */
  void invalidate() {
    residentUntilNanos = System.nanoTime();
  }

  /** Reads nothing unless the missing chunks are few, or fit into memory that nothing uses. */
  private State loadFiles(long storedBytes) {
    long maxChunkCount =
        Math.max(
            Math.min(storedBytes / RELOAD_DIVISOR / CHUNK_BYTES, MAX_RELOADED_CHUNK_COUNT),
            freeMemoryBytes.getAsLong() / FREE_MEMORY_DIVISOR / CHUNK_BYTES);
    List<Chunk> evictedChunks = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
      for (Path file : files) {
        useFile(file, channel -> addEvictedChunks(file, channel, evictedChunks, maxChunkCount));
        if (evictedChunks.size() > maxChunkCount) {
          return State.UNCACHED;
        }
      }
      int loadedCount = Math.min(evictedChunks.size(), MAX_RELOADED_CHUNK_COUNT);
      try (Arena arena = Arena.ofConfined()) {
        ByteBuffer buffer = arena.allocate(CHUNK_BYTES).asByteBuffer();
        for (Chunk chunk : evictedChunks.subList(0, loadedCount)) {
          useFile(
              chunk.file(),
              channel -> DurableFiles.readOrZeroFill(channel, buffer.clear(), chunk.offset()));
        }
      }
      return loadedCount == evictedChunks.size() ? State.RESIDENT : State.LOADING;
    } catch (IOException | DirectoryIteratorException _) {
      // Workers then read the files, and report any damage.
      return State.UNCACHED;
    }
  }

  /** The page cache does not count as free, and a container's limit applies. */
  private static long readFreeMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getFreeMemorySize();
  }

  /** The mapping is never accessed, so it adds nothing to the resident size of the process. */
  private static void addEvictedChunks(
      Path file, FileChannel channel, List<Chunk> evictedChunks, long maxChunkCount)
      throws IOException {
    long sizeBytes = channel.size();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
      for (long offset = 0;
          offset < sizeBytes && evictedChunks.size() <= maxChunkCount;
          offset += CHUNK_BYTES) {
        if (!content.asSlice(offset, Math.min(CHUNK_BYTES, sizeBytes - offset)).isLoaded()) {
          evictedChunks.add(new Chunk(file, offset));
        }
      }
    }
  }

  private static void useFile(Path file, FileAction action) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      action.run(channel);
    } catch (NoSuchFileException _) {
      // A compaction has replaced it.
    }
  }
}
