package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the actions and checks of a foreign key find the children of a removed key. */
class ChildFinderTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource({
    "SERIALIZABLE,   NO ACTION, weight,    23503, 6000|1",
    "SERIALIZABLE,   CASCADE,   weight,    00000, ''",
    "SERIALIZABLE,   SET NULL,  parent_id, 00000, 6000|NULL",
    "READ COMMITTED, NO ACTION, parent_id, 23503, 6000|1",
    "READ COMMITTED, RESTRICT,  weight,    23503, 6000|1",
    "READ COMMITTED, CASCADE,   parent_id, 00000, ''",
    "READ COMMITTED, SET NULL,  weight,    00000, 6000|NULL",
    "READ COMMITTED, NO ACTION INITIALLY DEFERRED, weight, 23503, 6000|1"
  })
  void childThatMovesDuringTheLockWaitIsFound(
      String isolation,
      String action,
      String indexedColumn,
      String expectedSqlState,
      String expectedChild) {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE %s, weight int);
        CREATE INDEX ON child (%s);
        INSERT INTO parent SELECT generate_series(-500, 1);
        INSERT INTO child VALUES (5000, 1);
        BEGIN;
        UPDATE child SET id = 6000
        """
            .formatted(action, indexedColumn));
    // With so many parents, the statement waits on its thread instead of starting again.
    CompletableFuture<String> sqlState =
        startBlocked("BEGIN ISOLATION LEVEL " + isolation + "; DELETE FROM parent; COMMIT");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo(expectedSqlState);
    assertThat(String.join(" ", session.query("SELECT id, parent_id FROM child")))
        .isEqualTo(expectedChild);
  }

  @ParameterizedTest
  @ValueSource(strings = {"64kB", "16MB"})
  void cascadesWithoutAnIndexFollowRowsThatOtherActionsMove(String workMemory) {
    session.execute(
        """
        CREATE TABLE stop (id int PRIMARY KEY);
        CREATE TABLE leg (number int, origin int REFERENCES stop ON UPDATE CASCADE,
          destination int REFERENCES stop ON UPDATE CASCADE, PRIMARY KEY (number, origin, destination));
        INSERT INTO stop SELECT generate_series(1, 300);
        INSERT INTO leg SELECT n, 1 + mod(n * 7, 300), least(n, 150) FROM generate_series(1, 3000) n;
        SET work_mem = '%s';
        UPDATE stop SET id = id - 1
        """
            .formatted(workMemory));
    assertThat(
            session.query(
                "SELECT count(*) FROM leg WHERE origin = mod(number * 7, 300) AND destination = least(number, 150) - 1"))
        .containsExactly("3000");
  }
}
