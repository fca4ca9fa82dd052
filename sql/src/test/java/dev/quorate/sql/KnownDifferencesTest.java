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
  @ExpectedToFail("A foreign key needs an implicit cast to its parent's type")
  void foreignKeyCanReferToANarrowerType() {
    session.execute("CREATE TABLE parent (id date PRIMARY KEY)");

    assertThat(session.getSqlState("CREATE TABLE child (id timestamp REFERENCES parent)"))
        .isEqualTo("00000");
  }
}
