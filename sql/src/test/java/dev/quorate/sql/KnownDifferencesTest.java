package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior, in cases where docs/compatibility.md lists a difference. */
class KnownDifferencesTest extends DatabaseTest {
  @Test
  @ExpectedToFail("The condition is tested again, so the row stays")
  void nestedNotExistsIsNotRecheckedAfterALockWait() {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, code int);
        CREATE TABLE used (code int);
        INSERT INTO item VALUES (1, 1);
        INSERT INTO used VALUES (2)
        """);
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET code = 2");
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            DELETE FROM item WHERE EXISTS (SELECT FROM used u WHERE u.code = item.id + 1
              AND NOT EXISTS (SELECT FROM used WHERE used.code = item.code));
            COMMIT
            """);
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("TABLE item")).isEmpty();
  }

  @Test
  @ExpectedToFail("A rename cannot rewrite the expressions of another session")
  void sequenceOfATemporaryDefaultCanBeRenamed() {
    other.execute("CREATE SEQUENCE counter");
    session.execute("CREATE TEMP TABLE scratch (id bigint DEFAULT nextval('counter'))");

    assertThat(other.getSqlState("ALTER SEQUENCE counter RENAME TO renamed")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("A foreign key needs an implicit cast to its parent's type")
  void foreignKeyCanReferToANarrowerType() {
    session.execute("CREATE TABLE parent (id date PRIMARY KEY)");

    assertThat(session.getSqlState("CREATE TABLE child (id timestamp REFERENCES parent)"))
        .isEqualTo("00000");
  }

  /** The invalid value shows, without timing, whether the call precedes the lock wait. */
  @Test
  @ExpectedToFail(
      value = "SET expressions are evaluated after the row lock",
      withExceptions = AssertionError.class)
  void updateSetsItsLockTimeoutBeforeItWaits() {
    session.execute("CREATE TABLE item (note text); INSERT INTO item VALUES ('')");
    session.execute("BEGIN; TABLE item FOR UPDATE");
    other.execute("SET lock_timeout = 1");
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED");

    assertThat(other.getSqlState("UPDATE item SET note = set_config('lock_timeout', 'x', true)"))
        .isEqualTo("22023");
  }

  @Test
  @ExpectedToFail("No call follows the last row")
  void setReturningFunctionCausesAnExtraVolatileCall() {
    session.execute("CREATE SEQUENCE counter");
    session.execute("SELECT nextval('counter'), generate_series(1, 2)");

    assertThat(session.query("SELECT currval('counter')")).containsExactly("3");
  }
}
