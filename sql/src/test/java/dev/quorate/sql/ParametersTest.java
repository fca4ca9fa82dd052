package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters where a statement treats them as constants. */
class ParametersTest extends DatabaseTest {
  @BeforeEach
  void createTable() {
    session.execute("CREATE TABLE invoice (amount int); INSERT INTO invoice VALUES (10), (20)");
  }

  @Test
  void groupingKeyDoesNotMakeOtherUsesOfItsParameterNull() {
    String sql = "SELECT $1::int, sum(amount) * $1 FROM invoice GROUP BY ROLLUP (1) ORDER BY 1";
    assertThat(execute(sql, 2L).formatRows()).containsExactly("2|60", "NULL|60");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE archive AS SELECT amount, $2 AS note FROM invoice WHERE amount > $1",
        "CREATE TEMP TABLE archive AS SELECT amount, $2 AS note FROM invoice WHERE amount > $1",
        "SELECT amount, $2 AS note INTO archive FROM invoice WHERE amount > $1"
      })
  void tableIsCreatedFromAQueryWithParameters(String sql) {
    assertThat(session.getSqlState(sql)).isEqualTo("42P02");
    assertThat(execute(sql, 10L, "late").tag).isEqualTo("SELECT 1");
    assertThat(session.query("SELECT *, pg_typeof(note) FROM archive"))
        .containsExactly("20|late|text");
  }

  @Test
  void parameterDoesNotKeepTheCollationOfItsFirstUse() {
    session.execute("CREATE TABLE tag (name text COLLATE \"C\"); INSERT INTO tag VALUES ('a')");
    String sql = "SELECT CASE WHEN name = 'b' THEN $1 ELSE name END, upper($1) FROM tag";

    assertThat(execute(sql, "é").formatRows()).containsExactly("a|É");
  }

  private TestSession.Result execute(String sql, Object... parameters) {
    return session.execute(database.getEngine().prepare(sql, new int[0]), parameters);
  }
}
