package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PendingStorageTest extends DatabaseTest {
  @ParameterizedTest
  @EnumSource(Isolation.class)
  void loadThatCommitsAfterTheCollectorsSnapshotKeepsItsRows(Isolation isolation) {
    session.execute("BEGIN; CREATE TABLE archive AS SELECT generate_series(1, 20000)");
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
