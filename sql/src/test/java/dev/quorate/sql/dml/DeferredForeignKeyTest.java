package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deferred foreign key locks its parent row when it is checked, and no earlier. */
class DeferredForeignKeyTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";
  private static final String LOCK_PARENT = "SELECT FROM parent WHERE id = 1 FOR UPDATE NOWAIT";

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent INITIALLY DEFERRED, code int);
        ALTER TABLE child ADD FOREIGN KEY (code) REFERENCES parent (code) ON DELETE CASCADE INITIALLY DEFERRED NOT VALID;
        INSERT INTO parent VALUES (1, 10);
        INSERT INTO child VALUES (0)
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO child VALUES (1, 1)",
        "INSERT INTO child VALUES (1, NULL, 10)",
        "INSERT INTO child VALUES (1, NULL, 10); UPDATE child SET id = 2 WHERE id = 1",
        "UPDATE child SET parent_id = 1",
        "INSERT INTO child VALUES (0) ON CONFLICT (id) DO UPDATE SET code = 10",
        "INSERT INTO child VALUES (1, 1); SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s"
      })
  void commitFailsIfTheParentWasDeletedAfterTheWrite(String write) {
    session.execute(BEGIN + write);
    assertThat(other.getSqlState(LOCK_PARENT)).isEqualTo("00000");
    other.execute("DELETE FROM parent");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("23503");
    assertThat(other.query("SELECT count(parent_id) + count(code) FROM child"))
        .containsExactly("0");
  }

  @Test
  void serializableCommitFailsIfTheParentWasDeletedAfterTheWrite() {
    session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO child VALUES (1, 1)");
    assertThat(other.getSqlState(LOCK_PARENT)).isEqualTo("00000");
    other.execute("DELETE FROM parent");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("23503");
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, 23503", "ROLLBACK, 00000"})
  void onlyTheCommitWaitsForTheDeletionOfTheParent(String end, String expectedSqlState) {
    session.execute(BEGIN + "DELETE FROM parent");
    other.execute(
        BEGIN + "SET lock_timeout = 1; INSERT INTO child VALUES (1, 1); RESET lock_timeout");
    CompletableFuture<String> commit = startBlocked("COMMIT");
    session.execute(end);

    assertThat(commit.join()).isEqualTo(expectedSqlState);
  }

  @Test
  void setConstraintsLocksTheParentAndRemovesTheCheck() {
    session.execute(BEGIN + "INSERT INTO child VALUES (1, 1); SET CONSTRAINTS ALL IMMEDIATE");

    assertThat(other.getSqlState(LOCK_PARENT)).isEqualTo("55P03");
    assertThat(DeferredChecks.hasPendingChecks(session.getState())).isFalse();
    session.execute("SET CONSTRAINTS ALL DEFERRED; DELETE FROM parent");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("23503");
  }
}
