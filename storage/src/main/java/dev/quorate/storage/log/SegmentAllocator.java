package dev.quorate.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares spare segment files on its own thread, so that a commit never waits for block allocation
 * or a directory sync. While the disk is full it retries, and the log's writer waits.
 */
final class SegmentAllocator implements AutoCloseable {
  static final String SUFFIX = ".log";

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentAllocator.class);
  private static final int MIN_SPARE_COUNT = 2;
  private static final int MAX_SPARE_COUNT = 16;

  /** Stays free for the flush of the rows, without which no segment becomes obsolete. */
  private static final int RESERVED_SEGMENT_COUNT = 2;

  private static final int ZERO_FILL_BYTES = 64 << 10;
  private static final long RETRY_MILLIS = 250;

  /** A file of full size whose name sorts after every segment in use. */
  record Spare(Path file, long nonce) {}

  private record ObsoleteFile(Path path, boolean reusable) {}

  private final Path directory;
  private final int segmentBytes;
  private final Thread thread;
  private final Deque<Spare> spares = new ArrayDeque<>();
  private final Deque<ObsoleteFile> obsoleteFiles = new ArrayDeque<>();

  /** Obsolete files to delete, which stay here after a failure. Only {@link #thread} uses it. */
  private final List<Path> undeletedFiles = new ArrayList<>();

  private long nextSequence;
  private boolean closed;
  private volatile boolean failing;

  SegmentAllocator(Path directory, int segmentBytes, long nextSequence, List<Path> spareFiles) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.nextSequence = nextSequence;
    spareFiles.forEach(file -> obsoleteFiles.add(new ObsoleteFile(file, true)));
    thread = Thread.ofPlatform().name("log-allocator").daemon().unstarted(this::prepareSpares);
  }

  void start() {
    thread.start();
  }

  synchronized Spare takeSpare() throws IOException {
    while (spares.isEmpty()) {
      if (closed) {
        throw new ClosedChannelException();
      }
      awaitChange(0);
    }
    notifyAll();
    return spares.removeFirst();
  }

  synchronized boolean isExhausted() {
    return failing && spares.isEmpty();
  }

  /** Takes over a segment that holds no needed event. Segments are passed oldest first. */
  synchronized void recycleSegment(Segment segment) {
    obsoleteFiles.addLast(new ObsoleteFile(segment.getFile(), !segment.hasUnreadablePage()));
    notifyAll();
  }

  private void prepareSpares() {
    while (true) {
      try {
        ObsoleteFile obsoleteFile;
        int spareCount;
        synchronized (this) {
          if (failing && !closed && obsoleteFiles.isEmpty()) {
            awaitChange(RETRY_MILLIS);
          }
          while (!closed && obsoleteFiles.isEmpty() && spares.size() >= MIN_SPARE_COUNT) {
            awaitChange(0);
          }
          if (closed) {
            return;
          }
          obsoleteFile = obsoleteFiles.pollFirst();
          spareCount = spares.size();
        }
        long freeSegmentCount = directory.toFile().getUsableSpace() / segmentBytes;
        int maxSpareCount = freeSegmentCount > MAX_SPARE_COUNT ? MAX_SPARE_COUNT : MIN_SPARE_COUNT;
        if (obsoleteFile == null) {
          if (freeSegmentCount <= RESERVED_SEGMENT_COUNT) {
            throw new IOException("the remaining disk space is reserved for the rows");
          }
          prepareSpare(directory.resolve("spare.tmp"));
        } else if (obsoleteFile.reusable() && spareCount < maxSpareCount) {
          // If the file cannot be reused, it stays under this name.
          undeletedFiles.add(obsoleteFile.path());
          prepareSpare(obsoleteFile.path());
          undeletedFiles.removeLast();
        } else {
          undeletedFiles.add(obsoleteFile.path());
        }
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          LOGGER.error(
              "cannot allocate a log segment in {}; retrying: {}", directory, e.toString());
        }
        failing = true;
      }
      undeletedFiles.removeIf(SegmentAllocator::tryDeleteFile);
    }
  }

  private static boolean tryDeleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
      return true;
    } catch (IOException e) {
      LOGGER.warn(
          "cannot delete the obsolete log segment {}; retrying later: {}", file, e.toString());
      return false;
    }
  }

  private void prepareSpare(Path source) throws IOException {
    SegmentHeader header = SegmentHeader.createSpare();
    try (FileChannel channel = FileChannel.open(source, CREATE, WRITE)) {
      header.writeTo(channel);
      channel.truncate(segmentBytes);
      // Zeros, not fallocate: the first write to an unwritten extent would change metadata.
      ByteBuffer zeros = ByteBuffer.allocate(ZERO_FILL_BYTES);
      for (long offset = channel.size(); offset < segmentBytes; offset += zeros.limit()) {
        zeros.clear().limit((int) Math.min(ZERO_FILL_BYTES, segmentBytes - offset));
        DurableFiles.writeFully(channel, zeros, offset);
      }
      channel.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(source);
      throw e;
    }
    Path file = directory.resolve(String.format("%016x%s", nextSequence++, SUFFIX));
    DurableFiles.renameDurably(source, file);
    synchronized (this) {
      spares.addLast(new Spare(file, header.nonce()));
      notifyAll();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The callers loop.
  private void awaitChange(long timeoutMillis) throws InterruptedIOException {
    try {
      wait(timeoutMillis);
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while waiting for a log segment");
    }
  }

  /** Stops allocating; a writer that waits for a spare fails. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
