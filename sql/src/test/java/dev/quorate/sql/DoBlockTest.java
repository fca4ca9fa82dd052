package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.transaction.Transaction;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What do-blocks.sql cannot record: notices, concurrency, and differences from PostgreSQL. */
class DoBlockTest extends DatabaseTest {
  @Test
  void raiseFormatsItsArgumentsAndObeysTheMessageLevel() {
    String sql =
        "DO $$ BEGIN RAISE DEBUG 'hidden'; RAISE WARNING '% of 100%%: %', true, NULL; END $$";
    assertThat(session.execute(sql).notices)
        .containsExactly(
            new Notice(Notice.Severity.WARNING, SqlState.WARNING, "t of 100%: <NULL>"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE RULE silent AS ON INSERT TO item DO NOTHING",
        "SAVEPOINT inner_work",
        "COPY (SELECT 1) TO STDOUT"
      })
  void handlerDoesNotHideARefusedFeature(String statement) {
    assertThat(
            session.getSqlState(
                "DO $$ BEGIN " + statement + "; EXCEPTION WHEN others THEN NULL; END $$"))
        .isEqualTo("0A000");
  }

  @Test
  void handlerDoesNotCatchAnInterrupt() {
    session.execute("CREATE TABLE counter AS SELECT 0 AS value");
    session.execute("BEGIN; UPDATE counter SET value = 10");
    AtomicReference<Transaction> waiter = new AtomicReference<>();
    other.setTransactionDecorator(transaction -> {
      waiter.set(transaction);
      return transaction;
    });
    CompletableFuture<String> sqlState =
        startBlocked("DO 'BEGIN DELETE FROM counter; EXCEPTION WHEN others THEN NULL; END'");

    Objects.requireNonNull(waiter.get())
        .interrupt(new SqlException(SqlState.INSUFFICIENT_RESOURCES, "lock wait timed out"));

    assertThat(sqlState.join()).isEqualTo("53000");
  }

  @Test
  void nestingIsLimited() {
    assertThat(session.getSqlState("DO $$" + " BEGIN".repeat(100_000) + "$$")).isEqualTo("54001");
  }

  @Test
  void conditionIsEvaluatedAgainAfterAConcurrentSchemaChange() {
    String sql =
        "DO $$ BEGIN IF to_regclass('item') IS NULL THEN CREATE TABLE item (id int); END IF; END $$";
    session.execute("BEGIN; " + sql);
    CompletableFuture<String> sqlState = startBlocked(sql);
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
  }

  @Test
  void conflictRerunsTheWholeBlockOnce() {
    session.execute(
        "CREATE TABLE counter (id int PRIMARY KEY, value int); INSERT INTO counter VALUES (1, 0)");
    session.execute("BEGIN; UPDATE counter SET value = 10");
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            DO $$ BEGIN
              INSERT INTO counter SELECT 2, value FROM counter;
              UPDATE counter SET value = value + 1;
            EXCEPTION WHEN others THEN NULL; END $$
            """);
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT * FROM counter")).containsExactly("1|11", "2|11");
  }
}
