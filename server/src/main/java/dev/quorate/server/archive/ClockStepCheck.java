package dev.quorate.server.archive;

import dev.quorate.replication.LogEvent;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.Objects;

/**
 * Refuses a target time that the coordinators' clocks passed more than once. No prefix of the log
 * then has all the commits before that time and none after it.
 */
final class ClockStepCheck {
  /**
   * Earlier releases read the clock before they ordered commits, so times can decrease by this
   * much. Such a commit is acknowledged after its predecessor's time. NTP steps by 128 ms or more.
   */
  private static final long MAX_REORDERING_MICROS = 100_000;

  private final long targetMicros;
  private final long stopLsn;
  private long highestMicros;
  private boolean hasClockStep;
  private long lastEarlierLsn;

  private ClockStepCheck(long targetMicros, long stopLsn) {
    this.targetMicros = targetMicros;
    this.stopLsn = stopLsn;
  }

  /** Reads the commit times after {@code stopLsn}, the first of which exceeds the target. */
  static void checkTarget(LogArchive archive, long targetMicros, long stopLsn) throws IOException {
    ClockStepCheck check = new ClockStepCheck(targetMicros, stopLsn);
    NavigableSet<Long> fileLsns = archive.getFileLsns();
    for (long fileLsn : fileLsns.tailSet(fileLsns.floor(stopLsn + 1))) {
      long endLsn = Objects.requireNonNullElse(fileLsns.higher(fileLsn), archive.getLastLsn() + 1);
      try (ArchiveReader reader = archive.openReader(fileLsn, endLsn - 1, "checked the times of")) {
        while (reader.hasNext()) {
          check.addEvent(reader.readEvent());
        }
      } catch (CorruptDataException _) {
        // Damage after the target must not prevent the restore.
      }
    }
    if (check.hasClockStep) {
      throw new IOException(
          "%s is ambiguous, because the coordinator's clock passed it and was then set back. Use --to-lsn %d to stop where it first passed that time, or --to-lsn %d to keep every commit with an earlier time"
              .formatted(CommitTimes.formatTime(targetMicros), stopLsn, check.lastEarlierLsn));
    }
  }

  private void addEvent(LogEvent event) {
    long micros = CommitTimes.getCommitMicros(event);
    if (event.getLsn() <= stopLsn || micros == Payload.NO_TIME) {
      return;
    }
    highestMicros = Math.max(highestMicros, micros);
    if (micros <= targetMicros) {
      lastEarlierLsn = event.getLsn();
      hasClockStep |= highestMicros - micros > MAX_REORDERING_MICROS;
    }
  }
}
