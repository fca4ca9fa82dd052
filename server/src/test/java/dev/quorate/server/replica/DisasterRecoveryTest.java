package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.TransactionIds;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisasterRecoveryTest {
  private static final byte[] KEY = {1, 0, 0, 0, 1, 7};

  private final List<LogEvent> events = new ArrayList<>();
  private DataDirectory directory;

  @BeforeEach
  void openDirectory(@TempDir Path root) throws IOException {
    directory = DataDirectory.open(root);
    directory.claimForNode(2);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void outcomesAreUnknownFromTheLastTermThatIsKnownToHaveOpened() throws IOException {
    addOpening(1);
    addWrite(1, 1);
    addOpening(2);
    addCommit(2, 1, 1_000);
    addEvent(2, TransactionIds.of(2, 2), EventStatus.ABORTED, Payload.EMPTY);
    addWrite(2, 3);
    // Another coordinator may have been elected instead, with the commit record of that write.
    addOpening(3);
    writeLog();

    DisasterRecovery.createCluster(directory, DisasterRecovery.createPlan(directory));

    assertThat(readOutcome(1, 1)).isEqualTo(Outcome.ABORTED);
    assertThat(readOutcome(2, 1)).isEqualTo(Outcome.COMMITTED);
    assertThat(readOutcome(2, 2)).isEqualTo(Outcome.ABORTED);
    assertThat(readOutcome(2, 3)).isEqualTo(Outcome.EXPIRED);
    assertThat(readOutcome(3, 1)).isEqualTo(Outcome.EXPIRED);
    assertThat(readOutcome(OfflineDisk.TERM_GAP, 1)).isEqualTo(Outcome.EXPIRED);
    byte[] value =
        OfflineDisk.readStorage(directory, (_, database, _) -> database.readReservedKey(KEY));
    assertThat(value).isNull();
  }

  @Test
  void findsTheLastCommitBehindALongTransaction() throws IOException {
    addOpening(1);
    addCommit(1, 1, 1_000);
    addCommit(1, 2, 2_000);
    for (int count = 0; count < 3_000; count++) {
      addWrite(1, 3);
    }
    writeLog();

    assertThat(DisasterRecovery.createPlan(directory))
        .isEqualTo(
            new DisasterRecovery.Plan(
                3_003, new DisasterRecovery.Commit(TransactionIds.of(1, 2), 3, 2_000), 1, 1));
  }

  @Test
  void rowsThatAreAheadOfTheLogKeepTheirCommits() throws IOException {
    addOpening(1);
    addWrite(1, 1);
    addCommit(1, 2, 1_000);
    writeLog();
    addCommit(1, 3, 2_000);
    OfflineDisk.readStorage(
        directory,
        (_, database, _) -> {
          database.apply(events);
          database.flush();
          return true;
        });

    DisasterRecovery.Plan plan = DisasterRecovery.createPlan(directory);
    DisasterRecovery.createCluster(directory, plan);

    assertThat(plan).isEqualTo(new DisasterRecovery.Plan(4, null, 1, 1));
    assertThat(readOutcome(1, 3)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void survivorRanksByRowsThatAreAheadOfItsLog() throws IOException {
    addOpening(1);
    addWrite(1, 1);
    writeLog();
    assertThat(OfflineDisk.readSummary(directory).getDataEnd()).isEqualTo(new LogPosition(1, 2));
    addCommit(1, 2, 1_000);
    addCommit(1, 3, 2_000);
    OfflineDisk.readStorage(
        directory,
        (_, database, _) -> {
          database.apply(events);
          database.flush();
          return true;
        });

    OfflineDisk.Summary summary = OfflineDisk.readSummary(directory);

    assertThat(summary.logEnd()).isEqualTo(new LogPosition(1, 2));
    assertThat(summary.getDataEnd()).isEqualTo(new LogPosition(1, 4));
  }

  @Test
  void refusesAnEmptyNode() {
    assertThatThrownBy(() -> DisasterRecovery.createPlan(directory))
        .hasMessageContaining("has no data");
  }

  private void addOpening(long term) {
    addEvent(term, TransactionIds.NONE, EventStatus.OPENING, Payload.EMPTY);
  }

  private void addWrite(long term, long counter) {
    byte[] payload = Payload.encodeChanges(List.of(Change.put(KEY, new byte[] {1})));
    addEvent(term, TransactionIds.of(term, counter), EventStatus.ACTIVE, payload);
  }

  private void addCommit(long term, long counter, long micros) {
    byte[] payload = Payload.encodeCommit(Payload.COMMIT, new LoggedChanges(), List.of(), micros);
    addEvent(term, TransactionIds.of(term, counter), EventStatus.COMMITTED, payload);
  }

  private void addEvent(long term, long transactionId, EventStatus status, byte[] payload) {
    events.add(LogEvent.of(term, events.size() + 1, transactionId, status, payload));
  }

  private void writeLog() throws IOException {
    OfflineDisk.readStorage(
        directory,
        (_, _, log) -> {
          log.appendEvents(events);
          return true;
        });
  }

  private Outcome readOutcome(long term, long counter) throws IOException {
    return OfflineDisk.readStorage(
        directory,
        (_, database, _) -> {
          Transaction reader = database.beginStaleRead();
          reader.setBlocking(true);
          try {
            return reader.runStatement(() -> reader.getOutcome(TransactionIds.of(term, counter)));
          } finally {
            reader.rollback().join();
          }
        });
  }
}
