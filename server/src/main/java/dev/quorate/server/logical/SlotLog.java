package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.LogHold;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.log.SegmentedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The events that this node has for slots, or for the archive: its log, and a copy of the earlier
 * events that a rebuild has skipped. One thread changes the copy, and any thread reads.
 *
 * <p>The copy is a second log, in a directory that is named after its first LSN.
 */
final class SlotLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotLog.class);
  private static final int SEGMENT_BYTES = 4 << 20;

  private final LogHold log;
  private final Path directory;
  private volatile @Nullable SegmentedLog copy;

  /** Until an earlier process's copy is open, this node must not report its events as trimmed. */
  private volatile boolean isRecovered;

  SlotLog(LogHold log, Path directory) {
    this.log = log;
    this.directory = directory;
  }

  /** Opens the copy that an earlier process has left, unless that has been done. */
  void recoverCopy() throws IOException {
    if (isRecovered) {
      return;
    }
    if (Files.isDirectory(directory)) {
      for (Path entry : DurableFiles.listDirectory(directory)) {
        if (entry.getFileName().toString().matches("[0-9]{1,18}")) {
          openCopy(Long.parseLong(entry.getFileName().toString()));
          break;
        }
      }
    }
    isRecovered = true;
  }

  private SegmentedLog openCopy(long firstLsn) throws IOException {
    DurableFiles.createDirectory(directory);
    SegmentedLog opened =
        SegmentedLog.open(
            directory.resolve(Long.toString(firstLsn)),
            directory.resolve("quarantine"),
            SEGMENT_BYTES,
            firstLsn - 1,
            /* baseTerm= */ 0,
            /* defersNeededSegments= */ false,
            damage -> LOGGER.warn("{} is damaged, and is copied again: {}", directory, damage));
    copy = opened;
    return opened;
  }

  /** Returns whether neither log has {@code lsn}, because it precedes this node's own. */
  boolean isTrimmed(long lsn) {
    return isRecovered && log.isTrimmed(lsn) && findCopyWith(lsn) == null;
  }

  /** Returns the first LSN from {@code lsn} on that the copy lacks. */
  long findCopyEnd(long lsn) {
    SegmentedLog current = findCopyWith(lsn);
    return current == null ? lsn : current.getLastLsn() + 1;
  }

  private @Nullable SegmentedLog findCopyWith(long lsn) {
    SegmentedLog current = copy;
    return current != null && lsn >= current.getFirstLsn() && lsn <= current.getLastLsn()
        ? current
        : null;
  }

  long getSizeBytesFrom(long lsn) {
    SegmentedLog current = findCopyWith(lsn);
    return log.getSizeBytesFrom(lsn) + (current == null ? 0 : current.getSizeBytesFrom(lsn));
  }

  long getCopySizeBytes() {
    SegmentedLog current = copy;
    return current == null ? 0 : current.getSizeBytesFrom(current.getFirstLsn());
  }

  /** Is {@link LogHold#readEvents} for both logs. */
  List<LogEvent> readEvents(long fromLsn, int maxBytes, LongConsumer beforeRead)
      throws IOException {
    SegmentedLog current = log.isTrimmed(fromLsn) ? findCopyWith(fromLsn) : null;
    return current == null
        ? log.readEvents(fromLsn, maxBytes, beforeRead)
        : current.readEvents(fromLsn, Long.MAX_VALUE, maxBytes, beforeRead);
  }

  /** Stores the committed {@code events} durably. They replace a copy that they do not continue. */
  void appendToCopy(List<LogEvent> events) throws IOException {
    SegmentedLog current = copy;
    if (current == null || current.getLastLsn() + 1 != events.getFirst().getLsn()) {
      deleteCopy();
      current = openCopy(events.getFirst().getLsn());
    }
    try {
      current.appendEvents(events);
    } catch (IOException e) {
      // The next recovery cuts the torn tail.
      isRecovered = false;
      closeCopy();
      throw e;
    }
  }

  /** Deletes the copy if a reader that starts at {@code lsn} has no use for it. */
  void releaseCopyBefore(long lsn) throws IOException {
    SegmentedLog current = copy;
    if (current != null && (lsn > current.getLastLsn() || !log.isTrimmed(lsn))) {
      deleteCopy();
    }
  }

  void deleteCopy() throws IOException {
    closeCopy();
    DurableFiles.deleteRecursively(directory);
  }

  void closeCopy() throws IOException {
    SegmentedLog current = copy;
    copy = null;
    if (current != null) {
      current.close();
    }
  }
}
