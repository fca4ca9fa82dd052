package dev.quorate.storage.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest {
  private static final int SEGMENT_BYTES = 16 << 10;

  @TempDir Path directory;
  @TempDir Path quarantineDirectory;
  private final List<String> damageReports = new ArrayList<>();
  private final List<LogEvent> expectedEvents = new ArrayList<>();
  private final Random random = new Random(1);
  private SegmentedLog log;

  @BeforeEach
  void openLog() throws IOException {
    openLog(0, 0);
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void randomAppendsTruncationsAndRestartsMatchAList() throws IOException {
    long term = 1;
    for (int step = 0; step < 300; step++) {
      int action = random.nextInt(10);
      if (action == 0 && !expectedEvents.isEmpty()) {
        int keptCount = Math.max(0, expectedEvents.size() - random.nextInt(40));
        expectedEvents.subList(keptCount, expectedEvents.size()).clear();
        log.truncateAfter(keptCount);
        term++;
      } else if (action == 1) {
        closeLog();
        openLog();
      } else {
        appendEvents(term, 1 + random.nextInt(10), 1 + random.nextInt(900));
      }
      assertThat(readAllEvents()).isEqualTo(expectedEvents);
    }
    assertThat(damageReports).isEmpty();
  }

  @Test
  void storesAnEventLargerThanASegmentAndAFrame() throws IOException {
    appendEvents(1, 1, 100);
    appendEvents(1, 2, 3 << 20);
    appendEvents(1, 1, 100);
    closeLog();
    openLog();
    assertThat(readAllEvents()).isEqualTo(expectedEvents);
  }

  @Test
  void cutsATornTailWithoutReportingDamage() throws IOException {
    appendEvents(1, 5, 100);
    appendEvents(1, 5, 100);
    closeLog();
    corruptEvent(7);
    openLog();
    assertThat(readAllEvents()).isEqualTo(expectedEvents.subList(0, 5));
    assertThat(damageReports).isEmpty();
  }

  @Test
  void reportsDamageBeforeASyncMarkOnce() throws IOException {
    appendEvents(1, 5, 100);
    appendEvents(1, 5, 100);
    log.writeSyncMark();
    closeLog();
    corruptEvent(7);
    openLog();
    closeLog();
    openLog();
    assertThat(readAllEvents()).isEqualTo(expectedEvents.subList(0, 5));
    assertThat(damageReports).singleElement().asString().contains("after LSN 5");
  }

  @Test
  void cutsAtDamageInAnEarlierSegment() throws IOException {
    appendFrames(100);
    corruptEvent(30);
    assertThatThrownBy(this::readAllEvents).isInstanceOf(CorruptDataException.class);
    closeLog();
    openLog();
    assertThat(readAllEvents()).isEqualTo(expectedEvents.subList(0, 29));
    assertThat(quarantineDirectory).isNotEmptyDirectory();
    assertThat(damageReports).hasSize(1);
  }

  @Test
  void dropsDamagedSegmentsThatAreNotNeeded() throws IOException {
    appendFrames(100);
    closeLog();
    corruptEvent(30);
    openLog(80, 1);
    assertThat(log.getFirstLsn()).isBetween(31L, 81L);
    assertThat(log.getLastLsn()).isEqualTo(100);
    assertThat(damageReports).isEmpty();
  }

  @Test
  void readsOldSegmentsOnlyOnDemandUnlessATermBeginsInThem() throws IOException {
    appendFrames(100);
    for (int index = 0; index < 300; index++) {
      appendEvents(2, 1, 1000);
    }
    closeLog();
    openLog(400, 2);
    assertThat(log.findUnverifiedRange(50).term()).isEqualTo(1);
    assertThat(log.findUnverifiedRange(101)).isNull();
    assertThat(log.findUnverifiedRange(150).term()).isEqualTo(2);
    assertThat(log.findUnverifiedRange(390)).isNull();
    assertThat(readAllEvents()).isEqualTo(expectedEvents);
  }

  @Test
  void reportsDamageAndGapsInOldSegmentsWhenTheyAreRead() throws IOException {
    appendFrames(400);
    closeLog();
    corruptEvent(100);
    Files.delete(DurableFiles.listDirectory(directory).get(2));
    openLog(400, 1);
    for (long lsn : List.of(40L, 100L)) {
      assertThatThrownBy(() -> log.readEvents(lsn, 400, 1))
          .isInstanceOf(CorruptDataException.class);
    }
    assertThat(log.readEvents(150, 150, 1)).containsExactly(expectedEvents.get(149));
  }

  @Test
  void reportsAMissingSegment() throws IOException {
    appendFrames(100);
    closeLog();
    Files.delete(DurableFiles.listDirectory(directory).getFirst());
    openLog();
    assertThat(log.getLastLsn()).isZero();
    assertThat(damageReports).hasSize(1);
  }

  @Test
  void recyclesTrimmedSegmentsWithoutRevivingTheirFrames() throws IOException {
    for (int round = 0; round < 10; round++) {
      appendFrames(100);
      log.trimBefore(log.getLastLsn() - 20);
      assertThat(log.getSizeBytes()).isBetween(2L * SEGMENT_BYTES, 3L * SEGMENT_BYTES);
    }
    assertThat(log.readEvents(1, 1000, 1 << 20)).isEmpty();
    closeLog();
    assertThat(DurableFiles.listDirectory(directory)).hasSizeLessThan(30);
    openLog(990, 1);
    assertThat(readAllEvents())
        .isEqualTo(expectedEvents.subList((int) log.getFirstLsn() - 1, 1000));
    assertThat(damageReports).isEmpty();
  }

  @Test
  void continuesAfterASnapshotThatItDoesNotContain() throws IOException {
    appendFrames(20);
    closeLog();
    openLog(10, 7);
    assertThat(log.getFirstLsn()).isEqualTo(11);
    assertThat(log.getLastLsn()).isEqualTo(10);
    assertThat(damageReports).isEmpty();
  }

  @Test
  void refusesAGap() {
    LogEvent event = LogEvent.of(1, 2, 1, EventStatus.ACTIVE, new byte[0]);
    assertThatThrownBy(() -> log.appendEvents(List.of(event))).hasMessageContaining("LSN 1");
  }

  @Test
  void defersNeededSegmentsToTheirFirstRead() throws IOException {
    appendFrames(100);
    closeLog();
    openLog(0, 0, true);
    assertThat(log.findUnverifiedRange(50)).isNotNull();
    long lastLsn = log.findUnverifiedRange(50).lastLsn();
    assertThat(log.readEvents(50, 100, Integer.MAX_VALUE))
        .isEqualTo(expectedEvents.subList(49, (int) lastLsn));
    assertThat(log.getPaddingBytesAfter(lastLsn)).isLessThan(1_100);
    assertThat(readAllEvents()).isEqualTo(expectedEvents);
  }

  private void openLog(long baseLsn, long baseTerm) throws IOException {
    openLog(baseLsn, baseTerm, false);
  }

  private void openLog(long baseLsn, long baseTerm, boolean defersNeededSegments)
      throws IOException {
    log =
        SegmentedLog.open(
            directory,
            quarantineDirectory,
            SEGMENT_BYTES,
            baseLsn,
            baseTerm,
            defersNeededSegments,
            damageReports::add);
  }

  private void appendFrames(int frameCount) throws IOException {
    for (int index = 0; index < frameCount; index++) {
      appendEvents(1, 1, 1000);
    }
  }

  private void appendEvents(long term, int eventCount, int payloadBytes) throws IOException {
    List<LogEvent> events = new ArrayList<>();
    for (int index = 1; index <= eventCount; index++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      events.add(LogEvent.of(term, expectedEvents.size() + index, 1, EventStatus.ACTIVE, payload));
    }
    log.appendEvents(events);
    expectedEvents.addAll(events);
  }

  private List<LogEvent> readAllEvents() throws IOException {
    List<LogEvent> events = new ArrayList<>();
    while (log.getFirstLsn() + events.size() <= log.getLastLsn()) {
      List<LogEvent> batch = log.readEvents(log.getFirstLsn() + events.size(), Long.MAX_VALUE, 999);
      assertThat(batch).isNotEmpty();
      events.addAll(batch);
    }
    return events;
  }

  private void corruptEvent(int lsn) throws IOException {
    String event =
        new String(expectedEvents.get(lsn - 1).getEncodedBytes(), StandardCharsets.ISO_8859_1);
    for (Path file : DurableFiles.listDirectory(directory)) {
      int offset = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(event);
      if (offset >= 0) {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
          channel.write(ByteBuffer.allocate(16), offset + LogEvent.HEADER_BYTES);
        }
        return;
      }
    }
    throw new AssertionError("LSN " + lsn + " is in no file");
  }
}
