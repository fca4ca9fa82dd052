package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No role keeps the schema lock, and so all other DDL, without a change or past its timeout. */
class SchemaLockTest extends DatabaseTest {
  @BeforeEach
  void createObjects() {
    session.execute("CREATE USER guest; CREATE TABLE ledger (id int PRIMARY KEY)");
    other.execute("SET lock_timeout = 1");
  }

  @Test
  void roleWithoutPrivilegesKeepsNoLock() {
    session.execute("SET ROLE guest; BEGIN; SAVEPOINT attempt");
    for (String statement :
        List.of(
            "ANALYZE",
            "ANALYZE ledger",
            "ALTER TABLE ledger ADD note text",
            "CREATE TABLE refused (id int)",
            "DROP TABLE missing",
            "DROP VIEW IF EXISTS missing",
            "ALTER TABLE IF EXISTS missing ADD note text",
            "DROP OWNED BY guest")) {
      var _ = session.getSqlState(statement);
      assertThat(other.getSqlState("BEGIN; ALTER ROLE guest NOLOGIN"))
          .as(statement)
          .isEqualTo("00000");
      other.execute("ROLLBACK");
      session.execute("ROLLBACK TO attempt");
    }
  }

  @Test
  void refusedStatementKeepsTheLockOfAnEarlierChange() {
    session.execute("BEGIN; CREATE TABLE created (id int); SAVEPOINT attempt; SET ROLE guest");

    assertThat(session.getSqlState("DROP TABLE ledger")).isEqualTo("42501");
    assertThat(other.getSqlState("CREATE TABLE unrelated (id int)")).isEqualTo("55P03");
  }

  @Test
  void skippedCreationStillSerializesMigrations() {
    session.execute("BEGIN; CREATE TABLE IF NOT EXISTS ledger (id int)");

    assertThat(other.getSqlState("DROP TABLE ledger")).isEqualTo("55P03");
  }

  @Test
  void refusesAPasswordThatIsTooLongToNormalize() {
    String statement = "ALTER ROLE guest PASSWORD '%s'";

    assertThat(session.getSqlState(statement.replace("%s", "\u0301\u0316".repeat(8_192))))
        .isEqualTo("00000");
    assertThat(session.getSqlState(statement.replace("%s", "\u0301\u0316".repeat(8_193))))
        .isEqualTo("54000");
  }

  @Test
  void checksEachRoleOfAMembershipGraphOnce() {
    String members = "guest";
    for (int number = 0; number < 70; number++) {
      session.execute("CREATE ROLE group_" + number + " ROLE " + members);
      members += ", group_" + number;
    }
    session.execute("CREATE ROLE manager CREATEROLE; SET ROLE manager");

    assertThat(session.getSqlState("ALTER ROLE guest NOLOGIN")).isEqualTo("00000");
  }

  @Test
  void longSchemaChangeObeysAnInterrupt() {
    AtomicReference<Transaction> running = new AtomicReference<>();
    session.setTransactionDecorator(transaction -> running.updateAndGet(_ -> transaction));
    CompletableFuture<String> creation =
        runInBackground(() ->
            session.getSqlState(
                "CREATE TABLE checked (id int" + ", CHECK (id > 0)".repeat(50_000) + ")"));
    waitUntil(() -> !database.getStorage().getCoordinator().listLocks().isEmpty());
    // This only makes it likely that the interrupt arrives in the loop over the constraints.
    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());

    running.get().interrupt(new SqlException(SqlState.QUERY_CANCELED, "canceled"));

    assertThat(creation).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("57014");
  }
}
