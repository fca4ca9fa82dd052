package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.codec.KeySpace;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Builds that are large enough to commit their entries in batches. */
class LoadedStorageTest extends DatabaseTest {
  private static final int ROW_COUNT = 40_000;

  @Test
  void failedLoadsDoNotAccumulate() {
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(
              session.getSqlState(
                  "CREATE TABLE report AS SELECT 1 / (%d - id) FROM generate_series(1, %<d) id"
                      .formatted(ROW_COUNT)))
          .isEqualTo("22012");
    }

    assertThat(countKeys(KeySpace.DATA, 0, -1)).isLessThan(ROW_COUNT);
  }

  @Test
  void buildOnATemporaryTableIgnoresUnrelatedSchemaChanges() {
    session.execute(
        "CREATE TEMPORARY TABLE staging AS SELECT generate_series(1, " + ROW_COUNT + ") id");
    AtomicInteger tableCount = new AtomicInteger();
    database.setSideTransactionListener(() ->
        other.execute("CREATE TABLE unrelated_" + tableCount.incrementAndGet() + " (id int)"));

    assertThat(session.getSqlState("ALTER TABLE staging ADD PRIMARY KEY (id), ADD UNIQUE (id)"))
        .isEqualTo("00000");
    assertThat(tableCount).hasValue(2);
  }

  @Test
  void temporaryTableIsDroppedAfterAnUnrelatedSchemaChange() {
    session.execute("SELECT pg_advisory_lock(1)");
    CompletableFuture<String> block =
        startBlocked(
            """
            DO $$ BEGIN
              CREATE TEMPORARY TABLE staging (id int);
              PERFORM pg_advisory_lock(1);
              DROP TABLE staging;
            END $$
            """);
    session.execute("CREATE TABLE unrelated (id int); SELECT pg_advisory_unlock(1)");

    assertThat(block.join()).isEqualTo("00000");
  }
}
