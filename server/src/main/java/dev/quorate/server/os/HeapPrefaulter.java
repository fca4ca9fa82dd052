package dev.quorate.server.os;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the kernel allocate the pages into which ZGC's heap will grow.
 *
 * <p>The heap grows in the backlog of a failover. ZGC then allocates pages on the threads that need
 * them, one thread at a time, and a virtual machine supplies only about 300 MB a second. Its heap
 * is a file in memory, which it uses from the start, so reading ahead in that file does the work
 * beforehand. See journal/login-storm.md.
 */
public final class HeapPrefaulter {
  static final long CHUNK_BYTES = 8 << 20;

  static final Path HUGE_PAGE_SETTING =
      Path.of("/sys/kernel/mm/transparent_hugepage/shmem_enabled");

  private final Path heapFile;
  private final long softMaxBytes;
  private long endOffset;

  HeapPrefaulter(Path heapFile, long softMaxBytes) {
    this.heapFile = heapFile;
    this.softMaxBytes = softMaxBytes;
  }

  /** Returns null under another collector, and where small pages would displace huge ones. */
  public static @Nullable HeapPrefaulter findForProcess() throws IOException {
    if (Files.exists(HUGE_PAGE_SETTING)
        && Files.readString(HUGE_PAGE_SETTING).contains("[advise]")) {
      return null;
    }
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .filter(HeapPrefaulter::isHeapFile)
          .findFirst()
          .map(file -> new HeapPrefaulter(file, HeapExpander.getSoftMaxBytes()))
          .orElse(null);
    }
  }

  private static boolean isHeapFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap");
    } catch (IOException _) {
      return false; // It has been closed since the listing.
    }
  }

  /**
   * Returns up to which size a node that shares its host should have pages. More would displace the
   * page cache, and a node without load needs none.
   */
  public long computeReserveEnd(long committedBytes) {
    return committedBytes < softMaxBytes / 2
        ? 0
        : Math.min(committedBytes * 3 / 2, 2 * softMaxBytes);
  }

  /**
   * Allocates the next chunk past {@code committedBytes}, or returns false if that would end after
   * {@code limitBytes}.
   */
  public boolean prefaultChunk(long committedBytes, long limitBytes) throws IOException {
    long offset = Math.max(endOffset, committedBytes);
    if (offset + CHUNK_BYTES > limitBytes) {
      return false;
    }
    try (FileChannel file = FileChannel.open(heapFile);
        Arena arena = Arena.ofConfined()) {
      // The file has the maximum size of the heap.
      if (offset + CHUNK_BYTES > file.size()) {
        return false;
      }
      file.map(FileChannel.MapMode.READ_ONLY, offset, CHUNK_BYTES, arena).load();
    }
    endOffset = offset + CHUNK_BYTES;
    return true;
  }
}
