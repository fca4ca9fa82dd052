package dev.quorate.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitScannerTest {
  private static final int TABLE_ID = 7;
  private static final int INDEX_ID = 8;
  private static final Change WRITE = Change.put(KeySpace.DATA.getPrefix(TABLE_ID), new byte[1]);
  private static final Change DELETION =
      new Change.Unversioned(Change.Kind.DELETE, KeySpace.DATA.getPrefix(TABLE_ID), null);

  @TempDir Path directory;
  private final TestLog log = new TestLog();

  @Test
  void countsOnlyTheCommittedChangesOfRows() throws IOException {
    log.addChanges(
        1, DELETION, DELETION, Change.put(KeySpace.DATA.getPrefix(INDEX_ID), new byte[1]));
    log.addChanges(2, DELETION);
    log.addChanges(1, DELETION);
    log.addRollback(1, 3);
    log.addAbort(2);
    log.addCommit(1, 100, WRITE);
    log.addCommit(3, 200, Change.put(ReservedKeys.LOG_ARCHIVE, new byte[1]));
    log.addCommit(
        4,
        300,
        Change.put(ReservedKeys.SCHEMA_VERSION, new byte[8]),
        Change.deleteRange(KeySpace.DATA.getPrefix(9), KeySpace.DATA.getPrefix(10)));

    assertThat(describeCommits(0, Long.MAX_VALUE))
        .containsExactly(
            "1 item: 2 deleted, 1 written", "4 schema change; relfilenode 9: all rows discarded");
  }

  @Test
  void readsOnlyThePeriodAndSaysWhenATransactionBeganEarlier() throws IOException {
    log.addChanges(9, DELETION);
    for (int number = 1; number <= 4; number++) {
      log.addCommit(number, 100L * number, WRITE);
    }
    log.addCommit(9, 500, WRITE);
    log.addCommit(10, 600, WRITE);

    assertThat(describeCommits(400, 500))
        .containsExactly("4 item: 1 written", "9 item: 1 written; and earlier changes");
  }

  @Test
  void omitsCommitsWithoutTimesIfTheFirstTimePrecedesThePeriod() throws IOException {
    log.addCommit(1, Payload.NO_TIME, WRITE);
    log.addCommit(2, 100, WRITE);
    log.addCommit(3, 200, WRITE);
    LogArchive archive = log.writeArchive(directory, 1 << 20);
    List<Long> transactionIds = new ArrayList<>();
    CommitScanner.scanCommits(
        archive, 100, 200, commit -> transactionIds.add(commit.transactionId()));
    assertThat(transactionIds).containsExactly(1L, 2L, 3L);

    transactionIds.clear();
    CommitScanner.scanCommits(
        archive, 101, 200, commit -> transactionIds.add(commit.transactionId()));
    assertThat(transactionIds).containsExactly(3L);
  }

  @Test
  void findsTheCommitsOfAPeriodAcrossClockSteps() throws IOException {
    long[] times = {400, 9000, 410, 420, 1, 430};
    for (int index = 0; index < times.length; index++) {
      log.addCommit(index + 1, times[index], WRITE);
    }
    assertThat(describeCommits(400, 500))
        .containsExactly(
            "1 item: 1 written", "3 item: 1 written", "4 item: 1 written", "6 item: 1 written");
  }

  @Test
  void countsTheBatchesOfALoadForTheTransactionThatPublishesThem() throws IOException {
    byte[] pendingKey = KeySpace.PENDING_STORAGE.getPrefix(TABLE_ID);
    byte[] abandonedKey = KeySpace.PENDING_STORAGE.getPrefix(9);
    log.addCommit(1, 100, Change.put(abandonedKey, new byte[0]));
    log.addCommit(2, 200, Change.put(KeySpace.DATA.getPrefix(9), new byte[1]));
    log.addCommit(
        3, 300, Change.deleteRange(KeySpace.DATA.getPrefix(9), KeySpace.DATA.getPrefix(10)));
    log.addCommit(4, 400, Change.put(pendingKey, new byte[0]));
    log.addCommit(5, 500, WRITE, WRITE);
    log.addCommit(
        6,
        600,
        WRITE,
        Change.put(ReservedKeys.SCHEMA_VERSION, new byte[8]),
        new Change.Unversioned(Change.Kind.DELETE, abandonedKey, null),
        new Change.Unversioned(Change.Kind.DELETE, pendingKey, null));

    assertThat(describeCommits(0, Long.MAX_VALUE))
        .containsExactly("6 schema change; item: 3 written");
  }

  @Test
  void countsTheRowsThatALoadHasMovedOnce() throws IOException {
    byte[] oldPrefix = KeySpace.DATA.getPrefix(9);
    log.addCommit(
        1,
        100,
        Change.put(oldPrefix, new byte[1]),
        Change.deleteRange(oldPrefix, KeySpace.DATA.getPrefix(10)),
        new Change.Unversioned(Change.Kind.DELETE, KeySpace.PENDING_STORAGE.getPrefix(9), null),
        WRITE,
        Change.put(ReservedKeys.SCHEMA_VERSION, new byte[8]));

    assertThat(describeCommits(0, Long.MAX_VALUE))
        .containsExactly("1 schema change; item: 1 written");
  }

  private List<String> describeCommits(long sinceMicros, long untilMicros) throws IOException {
    LogArchive archive = log.writeArchive(directory, 1);
    new TableNames(Map.of(TABLE_ID, "item"), Set.of(TABLE_ID)).mergeInto(directory);
    new TableNames(Map.of(), Set.of(INDEX_ID)).mergeInto(directory);
    List<String> lines = new ArrayList<>();
    CommitScanner.scanCommits(
        archive,
        sinceMicros,
        untilMicros,
        commit -> lines.add(commit.transactionId() + " " + commit.describeChanges()));
    return lines;
  }
}
