package dev.quorate.server;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReplicaTest {
  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsCommitsAndUndoesOpenTransactionsThroughAFailover() throws IOException {
    Transaction open = writeRows(100, 1, 100);
    writeRows(0, 100, 100).commit().join();
    int formerCoordinatorId = cluster.listNodeIds().getFirst();
    cluster.stopNode(formerCoordinatorId);
    writeRows(101, 1, 100).commit().join();
    assertThatThrownBy(() -> open.commit().join()).hasMessageContaining("aborted");
    cluster.startNode(formerCoordinatorId);

    for (int nodeId : cluster.listNodeIds()) {
      cluster.waitUntilReady(nodeId);
      assertRows(nodeId, 0, 100, 100);
      assertThat(readRow(nodeId, 100)).isNull();
      assertRows(nodeId, 101, 1, 100);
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
      writeRows(key, 10, 100_000).commit().join();
    }
    Transaction open = writeRows(1000, 10, 100);
    writeRows(2000, 1, 100).commit().join();
    int coordinatorId = nodeIds.getFirst();
    assertRows(coordinatorId, 2000, 1, 100);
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

    assertRows(wipedId, 0, 400, 100_000);
    assertRows(wipedId, 1000, 10, 100);
  }

  @Test
  void rebuiltNodeIsReadyOnlyOnceItHasAppliedTheLog() throws IOException {
    List<Integer> nodeIds = cluster.listNodeIds();
    int wipedId = nodeIds.getLast();
    writeRows(-1, 1, 1); // An open transaction keeps the log, so the node gets no snapshot.
    writeRows(0, 200_000, 1).commit().join();
    long commitLsn = cluster.getStatus(nodeIds.getFirst()).commitLsn();
    cluster.stopNode(wipedId);
    DurableFiles.deleteRecursively(cluster.getDataDirectory(wipedId));

    cluster.startNode(wipedId);
    cluster.waitUntilReady(wipedId);

    assertThat(cluster.getStatus(wipedId).appliedLsn()).isGreaterThanOrEqualTo(commitLsn);
  }

  @Test
  void repairsADamagedLogFromItsPeers() throws IOException {
    Transaction open = writeRows(1000, 1, 100); // It keeps the whole log in use.
    writeRows(0, 100, 1000).commit().join();
    int damagedId = cluster.listNodeIds().getLast();
    assertRows(damagedId, 0, 100, 1000);
    cluster.stopNode(damagedId);
    Path segment =
        DurableFiles.listDirectory(cluster.getDataDirectory(damagedId).resolve("log")).getFirst();
    try (FileChannel channel = FileChannel.open(segment, WRITE)) {
      channel.write(ByteBuffer.allocate(64), 50_000);
    }

    cluster.startNode(damagedId);
    open.commit().join();
    cluster.waitUntilReady(damagedId);

    assertRows(damagedId, 0, 100, 1000);
    assertRows(damagedId, 1000, 1, 100);
  }

  @Test
  void acknowledgesNoCommitAndNoReadWithoutAMajority() {
    List<Integer> nodeIds = cluster.listNodeIds();
    Transaction transaction = writeRows(0, 1, 100);
    nodeIds.subList(1, 3).forEach(cluster::stopNode);

    CompletableFuture<?> commit = transaction.commit();

    assertThatThrownBy(commit::join).hasCauseInstanceOf(TransactionException.class);
    assertThatThrownBy(() -> readRow(nodeIds.getFirst(), 0))
        .isInstanceOfSatisfying(
            TransactionException.class,
            e -> assertThat(e.getReason()).isEqualTo(TransactionException.Reason.NO_QUORUM));
  }

  private Transaction writeRows(int firstKey, int rowCount, int valueBytes) {
    Transaction transaction = cluster.waitForCoordinator().begin(Isolation.SERIALIZABLE);
    transaction.setBlocking(true);
    transaction.runStatement(() -> {
      for (int key = firstKey; key < firstKey + rowCount; key++) {
        transaction.getForUpdate(createKey(key), LockMode.UPDATE, ColumnMasks.ALL);
        transaction.put(createKey(key), createValue(key, valueBytes), ColumnMasks.ALL);
      }
      return null;
    });
    return transaction;
  }

  private void assertRows(int nodeId, int firstKey, int rowCount, int valueBytes) {
    for (int key = firstKey; key < firstKey + rowCount; key++) {
      assertThat(readRow(nodeId, key)).isEqualTo(createValue(key, valueBytes));
    }
  }

  private byte[] readRow(int nodeId, int key) {
    Transaction transaction =
        cluster.getReplica(nodeId).getDatabase().beginReadOnly(Isolation.SERIALIZABLE);
    transaction.setBlocking(true);
    try {
      return transaction.runStatement(() -> transaction.get(createKey(key), ColumnMasks.ALL));
    } finally {
      transaction.rollback().join();
    }
  }

  private static byte[] createKey(int key) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(1).putInt(key).array();
  }

  private static byte[] createValue(int key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new Random(key).nextBytes(value);
    return value;
  }
}
