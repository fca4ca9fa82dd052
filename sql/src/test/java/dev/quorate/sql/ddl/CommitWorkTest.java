package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each step of a commit sees the rows and the definitions that the earlier steps have left. */
class CommitWorkTest extends DatabaseTest {
  @BeforeEach
  void createTrigger() {
    session.execute(
        """
        CREATE TABLE command (text text);
        CREATE TABLE summary (id int);
        INSERT INTO summary VALUES (0);
        CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.text; RETURN NULL; END';
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'refused'; END$$;
        CREATE CONSTRAINT TRIGGER runs AFTER INSERT ON command INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run()
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "BEGIN; CREATE TABLE earlier ()",
        "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE earlier ()"
      })
  void schemaChangeOfADeferredTriggerReachesEveryCatalog(String start) {
    session.execute(
        start
            + "; INSERT INTO command VALUES ('TRUNCATE summary; INSERT INTO summary VALUES (1)'); COMMIT");
    session.execute("INSERT INTO summary VALUES (2)");

    assertThat(session.query("TABLE summary")).containsExactly("1", "2");
    database.failOver();
    assertThat(session.query("TABLE summary")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          23505 | ALTER TABLE summary ADD UNIQUE (id) INITIALLY DEFERRED
          P0001 | CREATE CONSTRAINT TRIGGER refuses AFTER INSERT ON summary INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse()
          """)
  void workOfANewerDefinitionIsNotDiscarded(String expectedState, String definition) {
    session.execute(
        "CREATE TABLE counter AS SELECT 1 AS id; BEGIN; SELECT FROM counter FOR UPDATE");
    CompletableFuture<String> commit =
        startBlocked(
            "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO command VALUES"
                + " ('DO $$BEGIN PERFORM FROM counter FOR UPDATE; INSERT INTO summary VALUES (0); END$$'); COMMIT");
    database.connect().execute(definition);
    session.execute("COMMIT");
    assertThat(commit.join()).isEqualTo(expectedState);

    session.execute("DROP TABLE summary; CREATE TABLE summary AS SELECT 0 AS id");
    for (String end : new String[] {"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE; COMMIT"}) {
      assertThat(
              session.getSqlState(
                  "BEGIN; INSERT INTO command VALUES ('%s; INSERT INTO summary VALUES (0)'); %s"
                      .formatted(definition, end)))
          .isEqualTo(expectedState);
      session.execute("ROLLBACK");
    }
  }

  @Test
  void commitActionDeletesTheRowsOfADeferredTrigger() {
    session.execute("CREATE TEMP TABLE marker (id int) ON COMMIT DELETE ROWS");
    session.execute("INSERT INTO command VALUES ('INSERT INTO marker VALUES (1)')");

    assertThat(session.query("TABLE marker")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 00000", "2, 23503"})
  void autocommitCheckFollowsDeferredTriggers(int parentId, String expectedState) {
    session.execute(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED)");

    assertThat(
            session.getSqlState(
                "WITH added AS (INSERT INTO command VALUES ('INSERT INTO parent VALUES (%d)') RETURNING 1) INSERT INTO child TABLE added"
                    .formatted(parentId)))
        .isEqualTo(expectedState);
  }

  @Test
  void failedCommitReleasesItsLocks() {
    session.execute("SET lock_timeout = '30s'");
    Transaction transaction = database.getStorage().begin(Isolation.SERIALIZABLE);
    SessionState state = other.getState();
    // Without finishTransaction, the change has no stamp.
    transaction.runStatement(() ->
        database
            .getEngine()
            .execute(
                database.getEngine().parse("TRUNCATE summary").getFirst(),
                state,
                transaction,
                SqlEngine.NO_PARAMETERS,
                new TestSession.Result()));

    assertThat(transaction.commit()).isCompletedExceptionally();
    assertThat(session.query("DELETE FROM summary RETURNING id")).containsExactly("0");
  }

  /** {@link dev.quorate.sql.TestDatabase} compares the cached catalog with the stored one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "REASSIGN OWNED BY former TO quorate",
        "ALTER DATABASE shop OWNER TO quorate; ALTER DATABASE billing OWNER TO quorate"
      })
  void statementWithSeveralEditorsKeepsAllChanges(String change) {
    session.execute(
        "CREATE ROLE former; CREATE DATABASE shop OWNER former; CREATE DATABASE billing OWNER former");
    session.execute(change);

    assertThat(
            database
                .connectTo("shop", "quorate")
                .query("SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'public'"))
        .containsExactly("quorate");
  }
}
