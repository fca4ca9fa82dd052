package dev.quorate.sql.dml;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.LockWaitScenario;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement's result after a lock wait is PostgreSQL's, however it is executed. */
class LockWaitVariantsTest extends DatabaseTest {
  private static final int SPILL_BYTES = 40_000;

  enum Variant {
    EVENT_LOOP,
    GENERIC_PLAN_ON_WORKER,
    CUSTOM_PLAN,
    PARALLEL_PLAN,
    FUNCTION,
    SPILLED_HOLDER
  }

  private final class SessionClient implements LockWaitScenario.Client {
    private final TestSession client;

    SessionClient(TestSession client) {
      this.client = client;
    }

    @Override
    public String run(String sql) {
      try {
        return client.query(sql).stream().sorted().collect(joining(" ")).replace('|', ',');
      } catch (SqlException e) {
        return e.getCode();
      } catch (TransactionException e) {
        return e.getReason().getSqlState();
      }
    }

    @Override
    public CompletableFuture<String> start(String sql) {
      CompletableFuture<String> result = runInBackground(() -> run(sql));
      waitUntil(() -> result.isDone() || database.countLockWaiters() > 0);
      return result;
    }

    @Override
    public String await(CompletableFuture<String> result) {
      return result.join();
    }
  }

  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()).withSpillBytes(SPILL_BYTES));
  }

  @ParameterizedTest
  @EnumSource
  void resultIsPostgresqls(Variant variant) {
    session.execute(LockWaitScenario.SCHEMA);
    session.execute("CREATE TABLE filler (id int PRIMARY KEY)");
    session.execute("INSERT INTO filler SELECT generate_series(1, 200)");
    configureWaiter(variant);
    List<String> differences = new ArrayList<>();
    try (TestSession third = database.connect()) {
      SessionClient holder = new SessionClient(session);
      for (LockWaitScenario scenario : LockWaitScenario.readAll()) {
        if (variant == Variant.SPILLED_HOLDER && needsRowVersions(scenario)) {
          continue;
        }
        LockWaitScenario adapted =
            switch (variant) {
              case FUNCTION -> scenario.moveToFunction(holder);
              case SPILLED_HOLDER ->
                  scenario.withFirst(scenario.first() + "; UPDATE filler SET id = id");
              default -> scenario;
            };
        String actual = adapted.run(holder, new SessionClient(other), new SessionClient(third));
        if (!actual.equals(scenario.expected())) {
          differences.add(scenario + " gave " + actual + "\n");
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void statementThatCannotRunAgainContinuesAfterASpilledUpdate() {
    session.execute(LockWaitScenario.SCHEMA);
    session.execute("INSERT INTO stock (id, quantity) SELECT generate_series(1, 200), 0");
    session.execute("BEGIN; UPDATE stock SET quantity = 10");
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            UPDATE stock SET quantity = quantity + 1 WHERE id = setval('counter', 1); COMMIT
            """);
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT quantity FROM stock WHERE id = 1")).containsExactly("11");
  }

  @Test
  void insertDoesNotWaitForItsOwnUndoneSpilledWrite() {
    session.execute(LockWaitScenario.SCHEMA);
    session.execute("INSERT INTO stock SELECT n, 0, 0, n FROM generate_series(1, 1000) n");
    session.execute(
        """
        BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM stock WHERE id = 1 FOR UPDATE;
        SAVEPOINT locked; UPDATE stock SET quantity = 1; ROLLBACK TO locked
        """);

    assertThat(
            session.query(
                "INSERT INTO stock VALUES (0, 0, 0, 1) ON CONFLICT DO NOTHING RETURNING id"))
        .isEmpty();
    assertThat(session.getSqlState("INSERT INTO stock VALUES (0, 0, 0, 1)")).isEqualTo("23505");
  }

  /** A custom plan would use the index, and so return the rows in the opposite order. */
  @Test
  void shortStatementIsNotPlannedAgainForALockWait() {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, rank int, n int);
        CREATE INDEX ON item (rank);
        INSERT INTO item SELECT id, 100 - id, 0 FROM generate_series(1, 100) id
        """);
    SqlStatement update =
        database
            .getEngine()
            .prepare(
                "UPDATE item SET n = 1 WHERE $1::int IS NULL OR rank < $1 RETURNING id",
                new int[0]);
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
    other.execute(update, 0L);
    session.execute("BEGIN; SELECT FROM item WHERE id = 100 FOR UPDATE");
    CompletableFuture<List<String>> rows =
        runInBackground(() -> other.execute(update, 2L).formatRows());
    waitUntilBlocked(rows);
    session.execute("COMMIT");

    assertThat(rows.join()).containsExactly("99", "100");
  }

  @Test
  void updateReachesAMovedRowWhoseKeyHasAnEqualRow() {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, price int);
        INSERT INTO item SELECT generate_series(0, 5000), 10
        """);
    session.execute("BEGIN; SELECT FROM item WHERE id = 0 FOR UPDATE");
    other.startStatementsBlocking();
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            UPDATE item SET price = 11 WHERE id % 10000 IN (0, 5000); COMMIT
            """);
    try (TestSession writer = database.connect()) {
      writer.execute(
          """
          BEGIN ISOLATION LEVEL READ COMMITTED;
          UPDATE item SET id = id + 10000 WHERE id > 0;
          INSERT INTO item SELECT generate_series(1, 5000), 10; COMMIT
          """);
    }
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT id FROM item WHERE price = 11")).contains("0", "15000");
  }

  /** A spilled commit leaves no versions, which show lock modes and equal updates. */
  private static boolean needsRowVersions(LockWaitScenario scenario) {
    return scenario.statement().contains("KEY SHARE")
        || (scenario.statement().contains("nextval") && scenario.first().endsWith("kind = 1"));
  }

  private void configureWaiter(Variant variant) {
    switch (variant) {
      case GENERIC_PLAN_ON_WORKER -> {
        other.execute("SET plan_cache_mode = force_generic_plan");
        other.startStatementsBlocking();
      }
      case CUSTOM_PLAN -> other.execute("SET plan_cache_mode = force_custom_plan");
      case PARALLEL_PLAN -> {
        other.execute("SET parallel_setup_cost = 0");
        other.startStatementsBlocking();
      }
      default -> {}
    }
  }
}
