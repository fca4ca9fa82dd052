package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.Random;

/** Writes and checks rows whose incompressible values are a function of their keys. */
record TestRows(InProcessCluster cluster) {
  Transaction writeRows(int firstKey, int rowCount, int valueBytes) {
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

  void assertRows(int nodeId, int firstKey, int rowCount, int valueBytes) {
    for (int key = firstKey; key < firstKey + rowCount; key++) {
      assertThat(readRow(nodeId, key)).isEqualTo(createValue(key, valueBytes));
    }
  }

  byte[] readRow(int nodeId, int key) {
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
