package dev.quorate.server.archive;

import static dev.quorate.server.archive.TestLog.CLUSTER_ID;
import static dev.quorate.server.archive.TestLog.openArchive;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.LogEvent;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogArchiveTest {
  private static final int EVENT_COUNT = 6;
  private static final int GZIP_TRAILER_BYTES = 8;

  @TempDir Path directory;
  private final TestLog log = new TestLog();

  @BeforeEach
  void buildLog() {
    for (int number = 1; number <= EVENT_COUNT; number++) {
      log.addCommit(number, 1000L * number, Change.put(new byte[] {1}, new byte[number]));
    }
  }

  @Test
  void continuesAfterACrashThatLeftATornTailAndAnUnrecordedFile() throws IOException {
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      writer.appendEvents(log.events.subList(0, 2));
      writer.syncEvents();
      writer.appendEvents(log.events.subList(2, 3));
    }
    Files.write(
        LogArchive.getFile(directory, 1), new byte[] {31, -117, 8}, StandardOpenOption.APPEND);
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      writer.appendEvents(log.events.subList(2, 5));
    }
    assertThat(readAllEvents()).isEqualTo(log.events.subList(0, 2));

    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      assertThatThrownBy(() -> writer.appendEvents(log.events.subList(3, 4)))
          .hasMessageContaining("expected LSN 3");
      writer.appendEvents(log.events.subList(2, EVENT_COUNT));
      assertThat(writer.syncEvents().lastCommitMicros()).isEqualTo(6000);
    }
    assertThat(readAllEvents()).isEqualTo(log.events);
  }

  @Test
  void continuesACopyWithAFileBeyondItsManifest() throws IOException {
    ArchiveManifest copied;
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID, 1)) {
      writer.appendEvents(log.events.subList(0, 2));
      copied = writer.syncEvents();
      writer.appendEvents(log.events.subList(2, 3));
      writer.appendEvents(log.events.subList(3, 4));
    }
    copied.write(directory);
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      writer.appendEvents(log.events.subList(2, EVENT_COUNT));
      writer.syncEvents();
    }
    assertThat(readAllEvents()).isEqualTo(log.events);
  }

  @Test
  void refusesABackupOfAnotherHistoryWithTheSameTerm() throws IOException {
    byte[] position = {1};
    log.addCommit(7, 7000, Change.put(ReservedKeys.LOG_ARCHIVE, position));
    log.addCommit(8, 8000);
    LogArchive archive = log.writeArchive(directory, Long.MAX_VALUE);
    AppliedState backup = new AppliedState(8, 1, 9, 1, 0, new byte[0]);
    archive.checkHistory(backup, position);
    assertThatThrownBy(() -> archive.checkHistory(backup, new byte[] {2}))
        .hasMessageContaining("different histories");
    assertThatThrownBy(() -> archive.checkHistory(backup, null))
        .hasMessageContaining("different histories");
  }

  @Test
  void dropsTheFileOfARunThatSyncedNothing() throws IOException {
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      writer.appendEvents(log.events.subList(0, 1));
    }
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID)) {
      writer.appendEvents(log.events.subList(3, EVENT_COUNT));
      writer.syncEvents();
    }
    assertThat(readAllEvents()).isEqualTo(log.events.subList(3, EVENT_COUNT));
  }

  @Test
  void neverReturnsOtherEventsAfterAnyByteIsDamaged() throws IOException {
    log.writeArchive(directory, Long.MAX_VALUE);
    for (Path file :
        List.of(LogArchive.getFile(directory, 1), directory.resolve(ArchiveManifest.FILE_NAME))) {
      byte[] contents = Files.readAllBytes(file);
      int detectedCount = 0;
      for (int offset = 0; offset < contents.length; offset++) {
        byte[] damaged = contents.clone();
        damaged[offset] ^= 1;
        Files.write(file, damaged);
        try {
          assertThat(readAllEvents()).isEqualTo(log.events); // Unused fields of gzip are harmless.
        } catch (IOException e) {
          assertThat(e).hasMessageContaining(file.toString());
          detectedCount++;
        }
      }
      assertThat(detectedCount).isGreaterThan(contents.length / 2);
      Files.write(file, contents);
    }
  }

  @Test
  void reportsEveryTruncation() throws IOException {
    log.writeArchive(directory, Long.MAX_VALUE);
    Path file = LogArchive.getFile(directory, 1);
    byte[] contents = Files.readAllBytes(file);
    // The last bytes before the trailer only end the compressed block.
    for (int size = 0; size < contents.length - GZIP_TRAILER_BYTES - 2; size++) {
      Files.write(file, Arrays.copyOf(contents, size));
      assertThatThrownBy(this::readAllEvents).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void reportsAMissingFile() throws IOException {
    log.writeArchive(directory, 1);
    for (int lsn : List.of(EVENT_COUNT, 3)) {
      Files.delete(LogArchive.getFile(directory, lsn));
      assertThatThrownBy(() -> openArchive(directory).verifyContents())
          .hasMessageContaining("the archive is incomplete: LSN " + lsn + " is missing");
    }
    Files.delete(directory.resolve(ArchiveManifest.FILE_NAME));
    assertThatThrownBy(() -> openArchive(directory)).hasMessageContaining("has no archive.json");
    assertThatThrownBy(() -> ArchiveWriter.open(directory, CLUSTER_ID))
        .hasMessageContaining("is not empty");
  }

  @Test
  void continuesOnlyTheBackupsThatItCovers() throws IOException {
    assertThat(log.writeArchive(directory, 1).deleteFilesBefore(3)).isEqualTo(2);

    LogArchive archive = openArchive(directory);
    archive.checkContinues(CLUSTER_ID, 3, 4);
    assertThat(readAllEvents()).isEqualTo(log.events.subList(2, EVENT_COUNT));
    assertThatThrownBy(() -> archive.checkContinues(CLUSTER_ID, 2, 4))
        .hasMessageContaining("begins at LSN 3");
    assertThatThrownBy(() -> archive.checkContinues(CLUSTER_ID, 8, 7))
        .hasMessageContaining("ends at LSN 6");
    assertThatThrownBy(() -> archive.checkContinues("other", 3, 4))
        .hasMessageContaining("of cluster other");
  }

  private List<LogEvent> readAllEvents() throws IOException {
    LogArchive archive = openArchive(directory);
    try (ArchiveReader reader =
        archive.openReader(archive.getFirstLsn(), archive.getLastLsn(), "read")) {
      return reader.readBatch();
    }
  }
}
