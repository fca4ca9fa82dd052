package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingStorageTest extends DatabaseTest {
  @Test
  void loadOfANestedStatementIsVisibleToLockedReadsAndToTheNextStatement() {
    byte[] key = KeySpace.DATA.getPrefix(1_000_000);
    CoordinatedTransaction transaction =
        (CoordinatedTransaction) database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.setBlocking(true);
    byte[] lockedValue =
        transaction.runStatement(() -> {
          transaction.runNestedStatement(() -> {
            StorageLoader loader = transaction.createLoader();
            loader.put(key, key);
            loader.flush();
            return null;
          });
          return transaction.getForUpdate(key, LockMode.UPDATE, ColumnMasks.ALL);
        });
    // A statement also keeps its view if a commit is applied just after it has taken its position.
    transaction.keepSnapshot();
    byte[] laterValue = transaction.runStatement(() -> transaction.get(key, ColumnMasks.ALL));
    transaction.rollback().join();

    assertThat(Arrays.asList(lockedValue, laterValue)).containsExactly(key, key);
  }

  /** A transaction that writes 20,000 rows then spills. */
  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()).withSpillBytes(1 << 20));
  }

  @ParameterizedTest
  @CsvSource({"SERIALIZABLE, 0", "READ_COMMITTED, 0", "READ_COMMITTED, 20000"})
  void loadThatCommitsAfterTheCollectorsSnapshotKeepsItsRows(
      Isolation isolation, int laterRowCount) {
    session.execute("CREATE TABLE filler (id int)");
    session.execute("BEGIN; CREATE TABLE archive AS SELECT generate_series(1, 20000)");
    session.execute("INSERT INTO filler SELECT generate_series(1, " + laterRowCount + ")");
    int storageId =
        readInTransaction(reader -> {
          try (KeyCursor records =
              reader.scanWithoutValidation(
                  KeySpace.PENDING_STORAGE.getPrefix(0),
                  KeySpace.PENDING_STORAGE.getEnd(),
                  false)) {
            assertThat(records.next()).isTrue();
            return KeySpace.getId(records.getKey());
          }
        });

    Transaction side = database.getStorage().begin(isolation);
    side.setBlocking(true);
    boolean isDiscarded =
        side.runStatement(() -> {
          session.execute("COMMIT");
          return PendingStorage.tryDiscard(side, storageId);
        });
    side.commit().join();

    assertThat(isDiscarded).isFalse();
    assertThat(other.query("SELECT count(*) FROM archive")).containsExactly("20000");
  }
}
