package dev.quorate.storage.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest valid log in a directory that continues from a required position. It changes no
 * file until {@link #repairFiles}.
 */
final class LogRecovery {
  /**
   * Of the segments that only laggards need, this many are read, and those in which a term begins.
   * Of the others only the header is read, so a long log does not delay a start.
   */
  private static final int VERIFIED_UNNEEDED_SEGMENT_COUNT = 8;

  private final Path directory;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private final List<Path> spareFiles = new ArrayList<>();
  private final List<Path> discardedFiles = new ArrayList<>();
  private final boolean defersNeededSegments;
  private int unneededSegmentCount;
  private long nextSequence;
  private @Nullable String damage;

  /** Scans from the newest file to the oldest, since newer segments supersede older ones. */
  LogRecovery(Path directory, long baseLsn, long baseTerm, boolean defersNeededSegments)
      throws IOException {
    this.directory = directory;
    this.defersNeededSegments = defersNeededSegments;
    boolean complete = false;
    for (Path file : DurableFiles.listDirectory(directory).reversed()) {
      String name = file.getFileName().toString();
      if (!name.matches("[0-9a-f]{16}\\" + SegmentAllocator.SUFFIX)) {
        continue;
      }
      nextSequence = Math.max(nextSequence, Long.parseLong(name, 0, 16, 16) + 1);
      SegmentHeader header = SegmentHeader.readFrom(file);
      if (header == null) {
        discardedFiles.add(file);
        if (segments.isEmpty()) {
          damage = "invalid header in " + file;
        }
      } else if (header.isSpare()) {
        spareFiles.add(file);
      } else if (complete || isSuperseded(header)) {
        discardedFiles.add(file);
      } else {
        complete = !prependSegment(new Segment(file, header), baseLsn);
      }
    }
    if (!segments.isEmpty() && segments.getFirst().getFirstLsn() > baseLsn + 1) {
      damage = "events from LSN " + (baseLsn + 1) + " are missing in " + directory;
      discardSegments();
    } else if (!containsPosition(baseLsn, baseTerm)) {
      // A snapshot was installed, and the log was not yet reset to it.
      discardSegments();
    }
  }

  private boolean isSuperseded(SegmentHeader header) {
    return !segments.isEmpty() && header.firstLsn() >= segments.getFirst().getFirstLsn();
  }

  /** Returns false if {@code segment} and all older ones are neither usable nor needed. */
  private boolean prependSegment(Segment segment, long baseLsn) throws IOException {
    Segment next = segments.peekFirst();
    if (next != null
        && (next.getFirstLsn() <= baseLsn
            ? ++unneededSegmentCount > VERIFIED_UNNEEDED_SEGMENT_COUNT
            // A segment that directly precedes baseLsn + 1 may be left from before a reset.
            : defersNeededSegments && next.getFirstLsn() > baseLsn + 1)
        && segment.getHeader().previousTerm() == next.getHeader().previousTerm()) {
      segment.deferIndexing(next.getFirstLsn() - 1);
      segments.addFirst(segment);
      return true;
    }
    ByteBuffer contents = segment.indexFrames();
    if (next == null) {
      if (segment.hasUnreadablePage()) {
        damage = "unreadable page in " + segment.getFile();
      } else if (Frame.hasSuccessor(contents, segment.getHeader().nonce())) {
        damage = "invalid frame after LSN " + segment.getLastLsn() + " in " + segment.getFile();
      }
    } else if (segment.getTerm(next.getFirstLsn() - 1) != next.getHeader().previousTerm()) {
      if (next.getFirstLsn() <= baseLsn + 1) {
        discardedFiles.add(segment.getFile());
        return false;
      }
      damage = "events before LSN " + next.getFirstLsn() + " are missing in " + segment.getFile();
      discardSegments();
    }
    segments.addFirst(segment);
    return true;
  }

  private boolean containsPosition(long lsn, long term) {
    for (Segment segment : segments.reversed()) {
      if (segment.getFirstLsn() <= lsn + 1) {
        return segment.getTerm(lsn) == term;
      }
    }
    return false;
  }

  private void discardSegments() {
    segments.forEach(segment -> discardedFiles.add(segment.getFile()));
    segments.clear();
  }

  /** Returns a description of the synced events that were lost, or null if none were. */
  @Nullable String getDamage() {
    return damage;
  }

  List<Segment> getSegments() {
    return List.copyOf(segments);
  }

  List<Path> getSpareFiles() {
    return spareFiles;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Removes the discarded files, and makes everything that the scan saw durable. */
  void repairFiles(Path quarantineDirectory) throws IOException {
    Segment last = segments.peekLast();
    if (last != null) {
      // After a failed sync, the page cache can hold clean pages that the disk lacks. Only the last
      // frame and the header can be unsynced, so writing those again suffices.
      try (FileChannel channel = FileChannel.open(last.getFile(), READ, WRITE)) {
        int offset = last.getLastFrameOffset();
        ByteBuffer frame = ByteBuffer.allocate(last.getEndOffset() - offset);
        DurableFiles.writeFully(channel, DurableFiles.readFully(channel, frame, offset), offset);
        last.getHeader().writeTo(channel);
        channel.force(false);
      }
    }
    for (Path file : discardedFiles) {
      if (damage == null) {
        Files.delete(file);
      } else {
        DurableFiles.createDirectory(quarantineDirectory);
        DurableFiles.renameDurably(file, quarantineDirectory.resolve(file.getFileName()));
      }
    }
    DurableFiles.syncPath(directory);
  }
}
