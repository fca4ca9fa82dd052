package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior, in cases where docs/compatibility.md lists a difference. */
class KnownDifferencesTest extends DatabaseTest {

  @Test
  @ExpectedToFail("A rename cannot rewrite the expressions of another session")
  void sequenceOfATemporaryDefaultCanBeRenamed() {
    other.execute("CREATE SEQUENCE counter");
    session.execute("CREATE TEMP TABLE scratch (id bigint DEFAULT nextval('counter'))");

    assertThat(other.getSqlState("ALTER SEQUENCE counter RENAME TO renamed")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The parent row would depend on the session's time zone")
  void timestamptzCanReferToADate() {
    session.execute("CREATE TABLE parent (id date PRIMARY KEY)");

    assertThat(session.getSqlState("CREATE TABLE child (id timestamptz REFERENCES parent)"))
        .isEqualTo("00000");
  }
}
