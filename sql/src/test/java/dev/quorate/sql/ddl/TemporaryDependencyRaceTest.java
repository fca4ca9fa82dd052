package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Temporary DDL that waits for another session's change of an object that it uses. */
class TemporaryDependencyRaceTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  @BeforeEach
  void createObjects() {
    session.execute("CREATE TYPE state AS ENUM ('open', 'pending'); CREATE SEQUENCE counter");
  }

  @Test
  void indexUsesTheRenamedLabels() {
    other.execute(
        "CREATE TEMP TABLE job (id int, state state); INSERT INTO job VALUES (1, 'open'), (2, 'pending')");
    session.execute(
        """
        BEGIN;
        ALTER TYPE state RENAME VALUE 'open' TO 'legacy';
        ALTER TYPE state RENAME VALUE 'pending' TO 'open'
        """);
    CompletableFuture<String> creation =
        startBlocked(BEGIN + "CREATE INDEX ON job (id) WHERE state = 'open'; COMMIT");
    session.execute("COMMIT");
    creation.join();

    assertThat(other.query("SELECT 'job_id_idx'::regclass")).hasSize(1);
    assertThat(other.query("SELECT id FROM job WHERE state = 'open' AND id IN (1, 2)"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          DROP TYPE state ! state state ! 42704
          ALTER SEQUENCE counter RENAME TO renamed ! id int DEFAULT nextval('counter') ! 42P01
          """)
  void tableCannotUseANameThatIsGone(String change, String column, String expectedSqlState) {
    session.execute("BEGIN;" + change);
    CompletableFuture<String> creation =
        startBlocked(BEGIN + "CREATE TEMP TABLE job (" + column + ")");
    session.execute("COMMIT");

    assertThat(creation.join()).isEqualTo(expectedSqlState);
  }
}
