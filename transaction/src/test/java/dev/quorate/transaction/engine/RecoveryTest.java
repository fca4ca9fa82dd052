package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.Applier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that restart, or install checkpoints, in the middle of interleaved transactions. */
class RecoveryTest extends TransactionFixture {
  private final List<LogEvent> log = new ArrayList<>();
  private long maxUnstagedCost = Applier.DEFAULT_MAX_UNSTAGED_COST;
  @TempDir Path replicaDirectory;

  @BeforeEach
  void recordLog() {
    log.add(LogEvent.of(1, 1, 0, EventStatus.OPENING, new byte[0]));
    database.setEventListener(log::add);
  }

  private Database openReplica(String name) throws IOException {
    return Database.open(
        replicaDirectory.resolve(name),
        0,
        () -> CompletableFuture.completedFuture(0L),
        maxUnstagedCost);
  }

  private void replayUpTo(Database replica, int lastLsn) {
    replica.apply(log.subList((int) replica.getAppliedState().replayLsn() - 1, lastLsn));
  }

  private static long computeChecksum(Database replica) {
    try (RowSnapshot rows = replica.acquireSnapshot().rows()) {
      return rows.computeChecksum(sizeBytes -> {});
    }
  }

  private void runInterleavedTransactions(Random random) {
    Transaction[] open = new Transaction[6];
    for (int step = 0; step < 1_500; step++) {
      int slot = random.nextInt(open.length);
      if (open[slot] == null) {
        open[slot] = begin();
      }
      int savepoint = open[slot].createSavepoint();
      put(open[slot], slot * 100 + random.nextInt(20), step);
      switch (random.nextInt(12)) {
        case 0 -> open[slot].rollbackToSavepoint(savepoint);
        case 1 -> {
          open[slot].rollback();
          open[slot] = null;
        }
        case 2, 3 -> {
          open[slot].commit();
          open[slot] = null;
        }
        default -> {}
      }
      if (step % 500 == 499) {
        database.restartTerm();
        for (int index = 0; index < open.length; index++) {
          if (open[index] != null) {
            open[index].rollback();
            open[index] = null;
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Applier.DEFAULT_MAX_UNSTAGED_COST, 1_000, 0})
  void reachesSameRowsThroughRestartsAndCheckpoints(long stagingLimit) throws IOException {
    maxUnstagedCost = stagingLimit;
    Random random = new Random(1);
    runInterleavedTransactions(random);
    for (int lsn = 1; lsn < log.size(); lsn += 1 + random.nextInt(200)) {
      Path checkpoint = replicaDirectory.resolve("checkpoint");
      try (Database source = openReplica("source");
          Database target = openReplica("target")) {
        replayUpTo(source, lsn);
        assertThat(source.createCheckpoint(checkpoint).appliedLsn()).isEqualTo(lsn);
        assertThat(source.getFlushedState().appliedLsn()).isEqualTo(lsn);
        target.installCheckpoint(checkpoint);
        replayUpTo(target, log.size());
        assertThat(target.getFlushedState().appliedLsn()).isEqualTo(lsn);
        assertThat(computeChecksum(target)).isEqualTo(computeChecksum(database.getDatabase()));
      }
    }
  }

  @Test
  void stagesConcurrentTransactionsByTheirTotalCost() {
    List<Transaction> transactions = List.of(begin(), begin(), begin(), begin());
    for (int id = 0; id < 24; id++) {
      put(transactions.get(id % 4), id, id);
    }
    transactions.forEach(transaction -> transaction.commit().join());
    try (RowStore store = RowStore.open(replicaDirectory, 0)) {
      // The limit covers the six changes of one transaction.
      Applier applier = new Applier(store, 1_000);
      log.subList(0, log.size() - 4).forEach(applier::add);
      assertThat(log.subList(log.size() - 4, log.size())).allMatch(applier::startsBatch);
      applier.getSnapshot().rows().close();
    }
  }

  @Test
  void adoptsStagedSchemaVersionOnlyAtCommit() throws IOException {
    Transaction transaction = begin();
    run(transaction, transaction::lockSchema);
    run(transaction, transaction::markSchemaChanged);
    transaction.commit().join();
    maxUnstagedCost = 0;
    try (Database replica = openReplica("replica")) {
      replica.apply(log.subList(0, log.size() - 1));
      assertThat(getSchemaVersion(replica)).isZero();
      replica.apply(List.of(log.getLast()));
      database.waitUntilApplied();
      assertThat(getSchemaVersion(replica))
          .isPositive()
          .isEqualTo(getSchemaVersion(database.getDatabase()));
    }
  }

  private static long getSchemaVersion(Database replica) {
    AppliedSnapshot snapshot = replica.acquireSnapshot();
    snapshot.rows().close();
    return snapshot.schemaVersion();
  }

  @Test
  void keepsPreviousStoreForOpenReader() throws IOException {
    commitValue(1, 10);
    int firstLsn = log.size();
    commitValue(1, 11);
    database.waitUntilApplied();
    Path checkpoint = replicaDirectory.resolve("checkpoint");
    database.getDatabase().createCheckpoint(checkpoint);
    try (Database replica = openReplica("replica")) {
      replayUpTo(replica, firstLsn);
      Transaction reader = replica.beginReadOnly(Isolation.SERIALIZABLE);
      assertThat(get(reader, 1)).isEqualTo(10);
      replica.installCheckpoint(checkpoint);
      assertThat(scan(reader, 0, 9, false)).isEqualTo(Map.of(1, 10L));
      reader.rollback();
      assertThat(replicaDirectory.resolve("replica/1")).doesNotExist();
    }
  }

  @Test
  void haltsOnCommitRecordThatDisagreesWithBuffer() throws IOException {
    commitValue(1, 10);
    LogEvent commit = log.getLast();
    byte[] payload = new byte[commit.getPayloadSize()];
    commit.getPayload().get(payload);
    LogEvent early = LogEvent.of(1, 2, commit.getTransactionId(), EventStatus.COMMITTED, payload);
    try (Database replica = openReplica("replica")) {
      assertThatThrownBy(() -> replica.apply(List.of(log.getFirst(), early)))
          .hasMessageContaining("expects 1 changes");
    }
  }
}
