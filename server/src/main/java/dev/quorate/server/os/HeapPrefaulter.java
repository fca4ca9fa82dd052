package dev.quorate.server.os;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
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
  private final boolean sharesHost;
  private long endOffset;

  HeapPrefaulter(Path heapFile, long softMaxBytes, boolean sharesHost) {
    this.sharesHost = sharesHost;
    this.heapFile = heapFile;
    this.softMaxBytes = softMaxBytes;
  }

  /** Returns null under another collector, and where small pages would displace huge ones. */
  public static @Nullable HeapPrefaulter findForProcess(boolean sharesHost) throws IOException {
    if (Files.exists(HUGE_PAGE_SETTING)
        && Files.readString(HUGE_PAGE_SETTING).contains("[advise]")) {
      return null;
    }
    long softMaxBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("SoftMaxHeapSize")
                .getValue());
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .filter(HeapPrefaulter::isHeapFile)
          .findFirst()
          .map(file -> new HeapPrefaulter(file, softMaxBytes, sharesHost))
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
   * Allocates up to one chunk past {@code committedBytes}, and returns false if the reserve was
   * complete. There is none until load has taken the heap to a third of its soft limit. It is then
   * the rest of the heap, or a smaller part where several nodes would displace the page cache.
   */
  public boolean prefaultChunk(long committedBytes) throws IOException {
    long offset = Math.max(endOffset, committedBytes);
    long limitBytes =
        sharesHost ? Math.min(committedBytes * 3 / 2, 2 * softMaxBytes) : Long.MAX_VALUE;
    if (committedBytes < softMaxBytes / 3 || offset + CHUNK_BYTES > limitBytes) {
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
