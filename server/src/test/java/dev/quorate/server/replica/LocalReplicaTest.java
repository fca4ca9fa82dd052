package dev.quorate.server.replica;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.log.SegmentedLog;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReplicaTest {
  @TempDir Path directory;
  private InProcessCluster cluster;
  private TestRows rows;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 3);
    rows = new TestRows(cluster);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsCommitsAndUndoesOpenTransactionsThroughAFailover() throws IOException {
    Transaction open = rows.writeRows(100, 1, 100);
    rows.writeRows(0, 100, 100).commit().join();
    int formerCoordinatorId = cluster.listNodeIds().getFirst();
    cluster.stopNode(formerCoordinatorId);
    rows.writeRows(101, 1, 100).commit().join();
    assertThatThrownBy(() -> open.commit().join()).hasMessageContaining("aborted");
    cluster.startNode(formerCoordinatorId);

    for (int nodeId : cluster.listNodeIds()) {
      cluster.waitUntilReady(nodeId);
      rows.assertRows(nodeId, 0, 100, 100);
      assertThat(rows.readRow(nodeId, 100)).isNull();
      rows.assertRows(nodeId, 101, 1, 100);
      assertThat(cluster.getStatus(nodeId).lastTakeover()).contains("undid 1 ");
    }
  }

  @Test
  void rebuildsAnEmptyNodeFromASnapshotThatHasAnOpenTransaction() throws IOException {
    List<Integer> nodeIds = cluster.listNodeIds();
    int wipedId = nodeIds.getLast();
    cluster.stopNode(wipedId);
    DurableFiles.deleteRecursively(cluster.getDataDirectory(wipedId));
    for (int key = 0; key < 400; key += 10) {
      rows.writeRows(key, 10, 100_000).commit().join();
    }
    Transaction open = rows.writeRows(1000, 10, 100);
    rows.writeRows(2000, 1, 100).commit().join();
    int coordinatorId = nodeIds.getFirst();
    rows.assertRows(coordinatorId, 2000, 1, 100);
    cluster.getReplica(coordinatorId).getDatabase().flush();
    cluster.waitUntil(
        "a trimmed log", () -> cluster.getStatus(coordinatorId).logBytes() <= 16 << 20);

    cluster.startNode(wipedId);
    cluster.waitUntilReady(wipedId);
    assertThat(cluster.getStatus(wipedId).firstLsn()).isGreaterThan(1);
    open.commit().join();
    cluster.stopNode(wipedId);
    cluster.startNode(wipedId);
    cluster.waitUntilReady(wipedId);

    rows.assertRows(wipedId, 0, 400, 100_000);
    rows.assertRows(wipedId, 1000, 10, 100);
  }

  @Test
  void rebuiltNodeIsReadyOnlyOnceItHasAppliedTheLog() throws IOException {
    List<Integer> nodeIds = cluster.listNodeIds();
    int wipedId = nodeIds.getLast();
    rows.writeRows(-1, 1, 1); // An open transaction keeps the log, so the node gets no snapshot.
    rows.writeRows(0, 200_000, 1).commit().join();
    long commitLsn = cluster.getStatus(nodeIds.getFirst()).commitLsn();
    cluster.stopNode(wipedId);
    DurableFiles.deleteRecursively(cluster.getDataDirectory(wipedId));

    cluster.startNode(wipedId);
    cluster.waitUntilReady(wipedId);

    assertThat(cluster.getStatus(wipedId).appliedLsn()).isGreaterThanOrEqualTo(commitLsn);
  }

  @Test
  void holdsTheLogForALocalReaderUntilItIsReleased() throws IOException {
    int followerId = cluster.listNodeIds().getLast();
    LogHold hold = cluster.getReplica(followerId).getLogHold();
    hold.holdFrom(1);
    for (int key = 0; key < 200; key += 10) {
      rows.writeRows(key, 10, 100_000).commit().join();
    }
    rows.assertRows(followerId, 199, 1, 100_000);
    cluster.getReplica(followerId).getDatabase().flush();
    long appliedLsn = cluster.getStatus(followerId).appliedLsn();

    hold.holdFrom(3);
    cluster.waitUntil("a trim", () -> cluster.getStatus(followerId).firstLsn() == 3);
    assertThat(hold.readEvents(3, 1).getFirst().getLsn()).isEqualTo(3);
    assertThat(hold.readEvents(appliedLsn + 1_000, 1)).isEmpty();

    hold.release();
    cluster.waitUntil("a trim", () -> cluster.getStatus(followerId).logBytes() <= 16 << 20);
    assertThatThrownBy(() -> hold.readEvents(3, 1)).hasMessageContaining("trimmed");
  }

  @Test
  void readerGetsNoUncommittedEventWhileASnapshotReplacesTheLog() throws IOException {
    List<Integer> nodeIds = cluster.listNodeIds();
    int deposedId = nodeIds.getFirst();
    List<Integer> followerIds = nodeIds.subList(1, 3);
    long term = cluster.getStatus(deposedId).term();
    cluster.stopNode(deposedId);
    long uncommittedLsn = appendUnshippedEvent(deposedId, term);
    for (int key = 0; key < 400; key += 10) {
      rows.writeRows(key, 10, 100_000).commit().join();
    }
    for (int nodeId : followerIds) {
      rows.assertRows(nodeId, 399, 1, 100_000);
      cluster.getReplica(nodeId).getDatabase().flush();
      cluster.waitUntil("a trim", () -> cluster.getStatus(nodeId).firstLsn() > uncommittedLsn + 1);
    }

    cluster.startNode(deposedId);
    LogHold hold = cluster.getReplica(deposedId).getLogHold();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);

    assertThatThrownBy(
            () -> {
              while (System.nanoTime() - deadlineNanos < 0) {
                assertThat(hold.readEvents(uncommittedLsn, 1)).isEmpty();
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(20));
              }
            })
        .isInstanceOf(IOException.class)
        .hasMessageContaining("trimmed");
  }

  /** Leaves the stopped node's log as a coordinator does that was cut off. Returns the LSN. */
  private long appendUnshippedEvent(int nodeId, long term) throws IOException {
    Path logDirectory = cluster.getDataDirectory(nodeId).resolve("log");
    try (SegmentedLog log =
        SegmentedLog.open(
            logDirectory,
            directory.resolve("quarantine"),
            16 << 20,
            0,
            0,
            false,
            Assertions::fail)) {
      long lsn = log.getLastLsn() + 1;
      log.appendEvents(List.of(LogEvent.of(term, lsn, 1, EventStatus.ABORTED, Payload.EMPTY)));
      return lsn;
    }
  }

  @Test
  void countsTheSegmentOfEachRestartTowardTheRetention() throws IOException {
    long retainedBytes = 16 << 20;
    cluster.close();
    cluster =
        new InProcessCluster(
            directory.resolve("single"),
            1,
            CatchUpSettings.ofFixedRetention(retainedBytes, 1 << 30));
    for (int count = 0; count < 5; count++) {
      cluster.stopNode(1);
      cluster.startNode(1);
      cluster.waitUntilReady(1);
    }

    cluster.waitUntil("a trim", () -> cluster.getStatus(1).logBytes() <= 4 * retainedBytes);
  }

  @Test
  void repairsADamagedLogFromItsPeers() throws IOException {
    Transaction open = rows.writeRows(1000, 1, 100); // It keeps the whole log in use.
    rows.writeRows(0, 100, 1000).commit().join();
    int damagedId = cluster.listNodeIds().getLast();
    rows.assertRows(damagedId, 0, 100, 1000);
    cluster.stopNode(damagedId);
    Path segment =
        DurableFiles.listDirectory(cluster.getDataDirectory(damagedId).resolve("log")).getFirst();
    try (FileChannel channel = FileChannel.open(segment, WRITE)) {
      channel.write(ByteBuffer.allocate(64), 50_000);
    }

    cluster.startNode(damagedId);
    open.commit().join();
    cluster.waitUntilReady(damagedId);

    rows.assertRows(damagedId, 0, 100, 1000);
    rows.assertRows(damagedId, 1000, 1, 100);
  }

  @Test
  void acknowledgesNoCommitAndNoReadWithoutAMajority() {
    List<Integer> nodeIds = cluster.listNodeIds();
    Transaction transaction = rows.writeRows(0, 1, 100);
    nodeIds.subList(1, 3).forEach(cluster::stopNode);

    CompletableFuture<?> commit = transaction.commit();

    assertThatThrownBy(commit::join).hasCauseInstanceOf(TransactionException.class);
    assertThatThrownBy(() -> rows.readRow(nodeIds.getFirst(), 0))
        .isInstanceOfSatisfying(
            TransactionException.class,
            e -> assertThat(e.getReason()).isEqualTo(TransactionException.Reason.NO_QUORUM));
  }
}
