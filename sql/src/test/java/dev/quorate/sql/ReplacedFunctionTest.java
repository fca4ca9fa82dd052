package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index follows the code of the functions that it calls. */
class ReplacedFunctionTest {
  private static final String REPLACE =
      "CREATE OR REPLACE FUNCTION get_code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT %s'";

  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute(REPLACE.formatted("$1"));
    session.execute(
        """
        CREATE FUNCTION call_get_code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN GET_CODE (n); END';
        CREATE TABLE stop (id int PRIMARY KEY, code int);
        INSERT INTO stop VALUES (1, 1), (2, 2)
        """);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"get_code", "call_get_code"})
  void deletedRowLeavesNoEntry(String function) {
    session.execute("CREATE UNIQUE INDEX ON stop (" + function + "(code))");
    session.execute(REPLACE.formatted("$1 + 10"));
    session.execute("DELETE FROM stop WHERE id = 1");

    assertThat(session.getSqlState("INSERT INTO stop VALUES (3, -9)")).isEqualTo("00000");
    assertThat(session.getSqlState("INSERT INTO stop VALUES (4, 2)")).isEqualTo("23505");
  }

  @Test
  void replacementThatViolatesAnIndexIsRefused() {
    session.execute("CREATE UNIQUE INDEX ON stop (get_code(code))");

    assertThat(session.getSqlState(REPLACE.formatted("0"))).isEqualTo("23505");
    assertThat(session.query("SELECT get_code(2)")).containsExactly("2");
  }

  @Test
  void replacementWithTheSameCodeKeepsTheIndex() {
    session.execute("CREATE INDEX stop_code ON stop (get_code(code))");
    session.execute(REPLACE.formatted("$1"));

    assertThat(session.query("SELECT relfilenode = oid FROM pg_class WHERE relname = 'stop_code'"))
        .containsExactly("t");
  }
}
