package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes on a table that is large enough to be written by side transactions. */
class LargeTableTest extends DatabaseTest {
  private static final int ROW_COUNT = 40_000;

  @BeforeEach
  void createTable() {
    session.execute(
        "CREATE TABLE big AS SELECT n AS id, n * 7 AS value FROM generate_series(1, "
            + ROW_COUNT
            + ") n");
  }

  @Test
  void addedPrimaryKeyAndIndexSurviveAFailover() {
    session.execute(
        "BEGIN; DELETE FROM big WHERE id = 5; CREATE UNIQUE INDEX ON big (value); ALTER TABLE big ADD PRIMARY KEY (id)");
    assertThat(session.query("SELECT id FROM big WHERE value IN (28, 35)")).containsExactly("4");
    session.execute("COMMIT");
    database.failOver();

    assertThat(session.query("SELECT value FROM big WHERE id = " + ROW_COUNT))
        .containsExactly("280000");
    assertThat(session.getSqlState("INSERT INTO big VALUES (0, 7)")).isEqualTo("23505");
    assertThat(countDataKeys()).isEqualTo(2 * (ROW_COUNT - 1));
  }

  @Test
  void buildThatDoesNotCommitIsInvisibleAndItsStorageIsFreed() {
    session.execute("INSERT INTO big VALUES (1, 0)");
    assertThat(session.getSqlState("ALTER TABLE big ADD PRIMARY KEY (id)")).isEqualTo("23505");
    session.execute("BEGIN; CREATE INDEX unfinished ON big (value)");
    database.failOver();
    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");

    assertThat(countDataKeys()).isGreaterThan(ROW_COUNT + 1);
    assertThat(session.getSqlState("DROP INDEX unfinished")).isEqualTo("42704");
    session.execute("COMMENT ON TABLE big IS 'any schema change frees abandoned storage'");
    assertThat(countDataKeys()).isEqualTo(ROW_COUNT + 1);
    session.execute("DROP TABLE big");
    assertThat(countDataKeys()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000, ROW_COUNT})
  void duplicateIsFoundWhereverItsKeyWasWrittenInOrder(int id) {
    session.execute("INSERT INTO big VALUES (-5, -5), (%d, %d), (-9, -9)".formatted(id, id * 7));

    assertThat(session.getSqlState("ALTER TABLE big ADD PRIMARY KEY (id)")).isEqualTo("23505");
    assertThat(session.getSqlState("CREATE UNIQUE INDEX ON big (value)")).isEqualTo("23505");
    session.execute("CREATE INDEX ON big (value)");
    assertThat(session.query("SELECT count(*) FROM big WHERE value = " + id * 7))
        .containsExactly("2");
    assertThat(countDataKeys()).isEqualTo(2 * (ROW_COUNT + 3));
  }

  @Test
  void largeInsertFindsAStoredDuplicateAmongAscendingKeys() {
    session.execute("ALTER TABLE big ADD PRIMARY KEY (id); DELETE FROM big WHERE id % 9000 <> 0");
    String insert = "INSERT INTO big SELECT generate_series(1, 50000)";

    assertThat(session.getSqlState(insert)).isEqualTo("23505");
    assertThat(session.execute(insert + " ON CONFLICT DO NOTHING").tag).isEqualTo("INSERT 0 49996");
  }

  @Test
  void addingAColumnWithAConstantDefaultWritesNoRow() {
    int storageId = readCatalog().list(Table.class).getFirst().storageId();
    session.execute("ALTER TABLE big ADD extra int NOT NULL DEFAULT 2, ALTER value TYPE bigint");

    assertThat(session.query("SELECT sum(extra) FROM big")).containsExactly("80000");
    assertThat(countKeys(KeySpace.DATA, storageId, storageId + 1)).isEqualTo(ROW_COUNT);
  }

  @Test
  void copyAfterTruncateIsUndoneBySavepoint() {
    byte[] data =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> id + "\t1\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    session.execute("BEGIN; TRUNCATE big; ALTER TABLE big ADD PRIMARY KEY (id); SAVEPOINT empty");
    assertThat(session.copyIn("COPY big FROM STDIN", data).tag).isEqualTo("COPY " + ROW_COUNT);
    session.execute("ROLLBACK TO empty");
    assertThat(session.query("SELECT count(*) FROM big")).containsExactly("0");
    session.copyIn("COPY big FROM STDIN", data);
    session.execute("UPDATE big SET value = 2 WHERE id = 0; COMMIT");

    assertThat(session.query("SELECT sum(value) FROM big")).containsExactly("40001");
    assertThat(countDataKeys()).isEqualTo(ROW_COUNT);
  }

  @Test
  void concurrentBuildIndexesExactlyTheRowsThatWritersLeave() {
    session.execute("ALTER TABLE big ADD PRIMARY KEY (id)");
    CompletableFuture<String> build =
        runInBackground(
            () -> other.getSqlState("CREATE UNIQUE INDEX CONCURRENTLY by_value ON big (value)"));
    Random random = new Random(1);
    for (int step = 1; !build.isDone(); step++) {
      int id = 1 + random.nextInt(ROW_COUNT);
      session.execute(
          switch (step % 4) {
            case 0 -> "DELETE FROM big WHERE id = " + id;
            case 1 -> "INSERT INTO big VALUES (%d, %d)".formatted(ROW_COUNT + step, -step);
            case 2 -> "UPDATE big SET id = %d WHERE id = %d".formatted(-step, id);
            default -> "UPDATE big SET value = %d WHERE id = %d".formatted(-step, id);
          });
    }

    assertThat(build.join()).isEqualTo("00000");
    Index index = (Index) readCatalog().findRelation(Catalog.PUBLIC_SCHEMA_OID, "by_value");
    String rowCount = session.query("SELECT count(*) FROM big").getFirst();
    assertThat(index.valid()).isTrue();
    assertThat(countKeys(KeySpace.DATA, index.storageId(), index.storageId() + 1))
        .isEqualTo(Long.parseLong(rowCount));
    String lookUpEachRow =
        "SELECT count(*) FROM big a WHERE id = (SELECT id FROM big b WHERE b.value = a.value)";
    assertThat(session.query("EXPLAIN " + lookUpEachRow))
        .anyMatch(line -> line.contains("by_value"));
    assertThat(session.query(lookUpEachRow)).containsExactly(rowCount);
  }

  @Test
  void concurrentBuildThatWaitsForAWriterLetsOtherWritersPass() {
    session.execute("BEGIN; INSERT INTO big VALUES (-1, 7)");
    CompletableFuture<String> build =
        startBlocked("CREATE UNIQUE INDEX CONCURRENTLY by_value ON big (value)");
    try (TestSession third = database.connect()) {
      assertThat(third.execute("INSERT INTO big VALUES (-2, -2)").tag).isEqualTo("INSERT 0 1");
    }
    session.execute("COMMIT");

    assertThat(build.join()).isEqualTo("23505");
    assertThat(session.query("SELECT id FROM big WHERE value = 7 ORDER BY id"))
        .containsExactly("-1", "1");
  }

  private long countDataKeys() {
    return countKeys(KeySpace.DATA, 0, -1);
  }
}
