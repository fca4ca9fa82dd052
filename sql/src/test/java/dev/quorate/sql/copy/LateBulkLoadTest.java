package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A COPY into an empty table that turns into a bulk load at half of the transaction limit. */
class LateBulkLoadTest extends DatabaseTest {
  /** At about 340 bytes a row, this many pass half of the limit but not all of it. */
  private static final int FITTING_ROW_COUNT = 20_000;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(directory, ClusterVersion.NEWEST, MemoryLimits.forHeap(20 << 20));
  }

  /** Each COPY then waits at its first row until {@link #other} rolls back. */
  @BeforeEach
  void createTableAndLockFirstRows() {
    session.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE reader");
    other.execute("BEGIN; INSERT INTO t VALUES (0), (100000)");
  }

  private CompletableFuture<String> startCopy(int firstId, int rowCount) {
    byte[] data =
        IntStream.range(firstId, firstId + rowCount)
            .mapToObj(id -> id + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    long waiterCount = database.countLockWaiters();
    CompletableFuture<String> tag =
        runInBackground(() -> {
          try (TestSession loader = database.connect()) {
            return loader.copyIn("COPY t FROM STDIN", data).tag;
          }
        });
    waitUntil(() -> database.countLockWaiters() > waiterCount);
    return tag;
  }

  @Test
  void passesTheLimitAfterAnUnrelatedSchemaChange() {
    CompletableFuture<String> copy = startCopy(0, 40_000);
    session.execute("CREATE TABLE unrelated AS SELECT 7 AS id");
    other.execute("ROLLBACK");

    assertThat(copy.join()).isEqualTo("COPY 40000");
    assertThat(session.query("SELECT count(*) FROM t")).containsExactly("40000");
    assertThat(session.query("SELECT id FROM unrelated")).containsExactly("7");
  }

  @Test
  void becomesABulkLoadInsteadOfSpilling() {
    String oldStorageId = getStorageId();
    CompletableFuture<String> copy = startCopy(0, FITTING_ROW_COUNT);
    other.execute("ROLLBACK");

    assertThat(copy.join()).isEqualTo("COPY " + FITTING_ROW_COUNT);
    assertThat(getStorageId()).isNotEqualTo(oldStorageId);
  }

  private String getStorageId() {
    return session.query("SELECT relfilenode FROM pg_class WHERE relname = 't'").getFirst();
  }

  @Test
  void keepsAGrantOnItsTable() {
    CompletableFuture<String> copy = startCopy(0, FITTING_ROW_COUNT);
    session.execute("GRANT SELECT ON t TO reader");
    other.execute("ROLLBACK");

    assertThat(copy.join()).isEqualTo("COPY " + FITTING_ROW_COUNT);
    assertThat(session.query("SET ROLE reader; SELECT count(*) FROM t"))
        .containsExactly(Integer.toString(FITTING_ROW_COUNT));
  }

  @Test
  void passesTheLimitAfterAnalyzeAndGrant() {
    CompletableFuture<String> copy = startCopy(0, 40_000);
    session.execute("ANALYZE; GRANT SELECT ON t TO reader");
    other.execute("ROLLBACK");

    assertThat(copy.join()).isEqualTo("COPY 40000");
    assertThat(session.query("SET ROLE reader; SELECT count(*) FROM t")).containsExactly("40000");
  }

  @Test
  void twoIntoOneTableDoNotDeadlock() {
    CompletableFuture<String> first = startCopy(0, FITTING_ROW_COUNT);
    CompletableFuture<String> second = startCopy(100_000, FITTING_ROW_COUNT);
    other.execute("ROLLBACK");

    assertThat(first.join()).isEqualTo(second.join());
    assertThat(session.query("SELECT count(*) FROM t"))
        .containsExactly(Integer.toString(2 * FITTING_ROW_COUNT));
  }
}
