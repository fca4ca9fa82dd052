package dev.quorate.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.LogPosition;
import dev.quorate.server.archive.RecoveryTarget.ArchiveEnd;
import dev.quorate.server.archive.RecoveryTarget.BeforeTransaction;
import dev.quorate.server.archive.RecoveryTarget.Lsn;
import dev.quorate.server.archive.RecoveryTarget.Time;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTargetTest {
  @TempDir Path directory;
  private LogArchive archive;

  /** A backup at LSN 2, while transaction 12 is open. */
  private AppliedState base = new AppliedState(2, 1, 1, 1, 0, new byte[0]);

  @BeforeEach
  void writeArchive() throws IOException {
    TestLog log = new TestLog();
    log.addChanges(12); // LSN 1
    log.addCommit(10, 100);
    log.addCommit(11, Payload.NO_TIME);
    log.addCommit(12, 300);
    log.addAbort(13); // LSN 5
    log.addOpening();
    log.addCommit(20, 500);
    log.addCommit(21, 400); // The clock stepped back.
    log.addCommit(22, 600); // LSN 9
    archive = log.writeArchive(directory, 1);
  }

  @Test
  void stopsAtAPrefixOfTheLog() throws IOException {
    assertThat(findPosition(new ArchiveEnd())).isEqualTo(new LogPosition(2, 9));
    assertThat(findPosition(new Lsn(2))).isEqualTo(new LogPosition(1, 2));
    assertThat(findPosition(new Lsn(5))).isEqualTo(new LogPosition(1, 5));
    assertThat(findPosition(new BeforeTransaction(11))).isEqualTo(new LogPosition(1, 2));
    assertThat(findPosition(new BeforeTransaction(12))).isEqualTo(new LogPosition(1, 3));
    assertThat(findPosition(new Time(300))).isEqualTo(new LogPosition(2, 6));
    assertThat(findPosition(new Time(499))).isEqualTo(new LogPosition(2, 6));
    assertThat(findPosition(new Time(500))).isEqualTo(new LogPosition(2, 8));
  }

  @Test
  void refusesATargetThatItCannotReachExactly() {
    assertRefused(new Lsn(1), "use an earlier backup");
    assertRefused(new Lsn(10), "is not archived");
    assertRefused(new BeforeTransaction(10), "use an earlier backup");
    assertRefused(new BeforeTransaction(13), "was aborted");
    assertRefused(new BeforeTransaction(99), "has no commit record");
    assertRefused(new Time(99), "use an earlier backup");
    assertRefused(new Time(200), "precedes the first known commit time");
    assertRefused(new Time(600), "has no commit after");
  }

  @Test
  void refusesATimeThatTheClockPassedTwice(@TempDir Path steppedDirectory) throws IOException {
    TestLog log = new TestLog();
    for (long seconds : new long[] {1, 2, 3, 86_404, 5, 6, 7, 8}) {
      log.addCommit(seconds, seconds * 1_000_000);
    }
    archive = log.writeArchive(steppedDirectory, 1);
    assertThat(findPosition(new Time(2_500_000)).lsn()).isEqualTo(2);
    assertRefused(new Time(7_500_000), "--to-lsn 3 to stop");
    Files.write(LogArchive.getFile(steppedDirectory, 5), new byte[100]);
    assertThat(findPosition(new Time(2_500_000)).lsn()).isEqualTo(2);
    assertRefused(new Time(7_500_000), "--to-lsn 7 to keep");
  }

  @Test
  void refusesABackupWithAnotherHistory() {
    base = new AppliedState(7, 3, 8, 3, 0, new byte[0]);
    assertRefused(new ArchiveEnd(), "different histories");
  }

  @Test
  void ignoresDamageAfterTheTarget() throws IOException {
    Files.write(LogArchive.getFile(directory, 8), new byte[100]);
    assertThat(findPosition(new BeforeTransaction(20)).lsn()).isEqualTo(6);
    assertRefused(new ArchiveEnd(), "the archive is damaged");
  }

  @Test
  void parsesTimesOnlyWithAnOffset() {
    long micros = CommitTimes.parseTime("2027-01-08T14:30:00.000250Z");
    assertThat(CommitTimes.formatTime(micros)).isEqualTo("2027-01-08T14:30:00.000250Z");
    assertThat(CommitTimes.parseTime("2027-01-08 15:30:00.00025+01")).isEqualTo(micros);
    assertThat(CommitTimes.parseTime("2027-01-08 20:00:00.00025+05:30")).isEqualTo(micros);
    for (String text : new String[] {"2027-01-08 14:30:00", "2027-02-30T14:30:00Z", "yesterday"}) {
      assertThatThrownBy(() -> CommitTimes.parseTime(text)).hasMessageContaining("UTC offset");
    }
  }

  private LogPosition findPosition(RecoveryTarget target) throws IOException {
    return target.findStopPoint(archive, base).position();
  }

  private void assertRefused(RecoveryTarget target, String expectedMessage) {
    assertThatThrownBy(() -> findPosition(target))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }
}
