package dev.quorate.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Loads of empty tables that exceed the memory of transactions. */
class BulkLoadLimitTest extends DatabaseTest {
  private static final int BUDGET_BYTES = 10 << 20;
  private static final String ROWS =
      IntStream.range(0, 40_000).mapToObj(id -> id + "\n").collect(Collectors.joining());

  @Override
  protected TestDatabase createDatabase(Path directory) {
    MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, () -> false);
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(BUDGET_BYTES * 9L / 10, budget, 1 << 20, Duration.ofSeconds(1)));
  }

  @Test
  void succeedsWhileAnotherTransactionHasMostOfTheBudget() {
    session.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE filler (payload text)");
    other.execute(
        "BEGIN; INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 2800)");

    assertThat(copyRows(ROWS)).isEqualTo("COPY 40000");
  }

  @Test
  void checksADeferrableConstraintAtTheEndOfTheStatement() {
    session.execute("CREATE TABLE t (id int UNIQUE DEFERRABLE)");

    assertThatThrownBy(() -> copyRows(ROWS + "0\n")).hasMessageContaining("duplicate key value");
    assertThat(copyRows(ROWS + "\\N\n\\N\n")).isEqualTo("COPY 40002");
  }

  @Test
  void checksADeferredConstraintAtCommit() {
    session.execute("CREATE TABLE t (id int UNIQUE INITIALLY DEFERRED); BEGIN");
    assertThat(copyRows(ROWS + "39999\n")).isEqualTo("COPY 40001");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("23505");

    session.execute("BEGIN");
    assertThat(copyRows(ROWS + "39999\n")).isEqualTo("COPY 40001");
    assertThat(session.getSqlState("DELETE FROM t WHERE id = 39999; COMMIT")).isEqualTo("00000");
  }

  private String copyRows(String rows) {
    return session.copyIn("COPY t FROM STDIN", rows.getBytes(StandardCharsets.UTF_8)).tag;
  }
}
