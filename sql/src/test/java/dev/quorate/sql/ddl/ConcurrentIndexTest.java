package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.codec.KeySpace;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE INDEX CONCURRENTLY beside open writers. */
class ConcurrentIndexTest extends DatabaseTest {
  private static final String CREATE_INDEX =
      "CREATE UNIQUE INDEX CONCURRENTLY by_code ON parcel (code)";

  @BeforeEach
  void createTable() {
    session.execute(
        """
        CREATE TABLE parcel (id int PRIMARY KEY, code text);
        INSERT INTO parcel VALUES (1, '1'), (2, 'x'), (3, 'y')
        """);
  }

  @Test
  void reindexResumesAFailedBuildAtItsPosition() {
    session.execute(
        "INSERT INTO parcel SELECT n, n FROM generate_series(4, 20000) n UNION ALL SELECT 19500000, '4'");
    assertThat(session.getSqlState(CREATE_INDEX)).isEqualTo("23505");
    session.execute(
        "DELETE FROM parcel WHERE id = 19500000; UPDATE parcel SET code = 'moved' WHERE id = 7");
    database.failOver();
    AtomicInteger transactionCount = new AtomicInteger();
    database.setSideTransactionListener(transactionCount::incrementAndGet);

    session.execute("REINDEX INDEX CONCURRENTLY by_code");

    assertThat(transactionCount).hasValueLessThan(10);
    assertThat(
            session.query("SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_code'::regclass"))
        .containsExactly("t");
    assertThat(
            session.query(
                "SELECT id FROM parcel WHERE code IN ('4', '7', 'moved', '20000') ORDER BY 1"))
        .containsExactly("4", "7", "20000");
    assertThat(countKeys(KeySpace.DATA, 0, Integer.MAX_VALUE)).isEqualTo(40_000);
    assertThat(session.getSqlState("REINDEX INDEX CONCURRENTLY by_code")).isEqualTo("0A000");
  }

  @Test
  void droppedIndexLeavesNoPosition() {
    session.execute("INSERT INTO parcel VALUES (4, 'x')");
    assertThat(session.getSqlState(CREATE_INDEX)).isEqualTo("23505");
    assertThat(countKeys(KeySpace.INDEX_BUILD, 0, Integer.MAX_VALUE)).isOne();

    session.execute("DROP INDEX by_code");

    assertThat(countKeys(KeySpace.INDEX_BUILD, 0, Integer.MAX_VALUE)).isZero();
  }

  @Test
  void waitingBuildBlocksNoWriter() {
    session.execute("BEGIN; UPDATE parcel SET code = 'a' WHERE id = 1");
    CompletableFuture<String> build = startBlocked(CREATE_INDEX);

    try (TestSession writer = database.connect()) {
      writer.execute("SET lock_timeout = 1");
      for (int count = 0; count < 50; count++) {
        assertThat(writer.getSqlState("UPDATE parcel SET code = 'b' WHERE id = 2"))
            .isEqualTo("00000");
      }
    }

    session.execute("COMMIT");
    assertThat(build.join()).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM parcel", "GRANT SELECT ON parcel TO PUBLIC"})
  void buildObeysTheLockTimeout(String blocker) {
    session.execute("BEGIN; " + blocker);

    assertThat(other.getSqlState("SET lock_timeout = 250; " + CREATE_INDEX)).isEqualTo("55P03");
  }

  @Test
  void buildCorrectsTheEntriesThatAnEarlierWriterMadeStale() {
    try (TestSession earlier = database.connect()) {
      database.setSideTransactionListener(() -> {
        database.setSideTransactionListener(() -> {});
        earlier.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
        session.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
        // It is planned without the index, and writes the rows only after the other session has.
        var _ =
            runInBackground(() ->
                earlier.execute(
                    """
                    UPDATE parcel SET code = 'old' || id WHERE (SELECT pg_advisory_xact_lock(1) IS NOT NULL);
                    COMMIT
                    """));
        waitUntil(() -> database.countLockWaiters() == 1);
      });
      CompletableFuture<String> build = runInBackground(() -> other.getSqlState(CREATE_INDEX));
      waitUntil(() -> database.countLockWaiters() == 2);
      try (TestSession later = database.connect()) {
        later.execute("UPDATE parcel SET code = 'new' || id");
        database.setSideTransactionListener(() -> {
          database.setSideTransactionListener(() -> {});
          later.execute("INSERT INTO parcel VALUES (4, 'new1')");
        });
        session.execute("COMMIT");

        assertThat(build.join()).isEqualTo("00000");
      }
    }

    int storageId =
        ((Index) readCatalog().findRelation(Catalog.PUBLIC_SCHEMA_OID, "by_code")).storageId();
    assertThat(countKeys(KeySpace.DATA, storageId, storageId + 1)).isEqualTo(4);
    assertThat(
            session.query(
                "SELECT id FROM parcel WHERE code IN ('new1', 'new2', 'old3') ORDER BY id"))
        .containsExactly("3", "4");
  }

  @Test
  void rowOnWhichABuildFailedCanBeCorrectedOrDeleted() {
    assertThat(session.getSqlState("CREATE INDEX CONCURRENTLY by_code ON parcel ((code::int))"))
        .isEqualTo("22P02");

    session.execute("UPDATE parcel SET code = '2' WHERE id = 2; DELETE FROM parcel WHERE id = 3");

    assertThat(session.query("REINDEX INDEX by_code; SELECT id FROM parcel WHERE code::int = 2"))
        .containsExactly("2");
  }
}
