package dev.quorate.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlKindTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          READ    | SELECT 1
          READ    | /* load entity */ (select 'a; commit') union select 'b';
          READ    | SET LOCAL lock_timeout = 5
          READ    | SELECT pg_advisory_xact_lock(1)
          WRITE   | SELECT 1 INTO copied
          WRITE   | WITH moved AS (DELETE FROM a RETURNING *) SELECT * FROM moved
          WRITE   | UPDATE a SET b = CASE WHEN c THEN 1 END; SELECT 1
          CONTROL | UPDATE a SET b = 1; COMMIT
          CONTROL | end
          CONTROL | GRANT SELECT ON a TO b
          CONTROL | EXPLAIN ANALYZE DELETE FROM a
          SESSION | SET search_path = other
          SESSION | SELECT set_config('search_path', 'other', false)
          SESSION | SELECT pg_try_advisory_lock(1)
          SESSION | CREATE TEMP TABLE a (b int)
          SESSION | /* nested /* comment */ select */ COMMIT
          """)
  void classifiesByTheMostCautiousStatement(SqlKind expected, String sql) throws SQLException {
    assertThat(SqlKind.classify(sql)).isEqualTo(expected);
  }

  @Test
  void skipsLongCommentsWithoutRecursion() throws SQLException {
    assertThat(SqlKind.classify("-- comment\n".repeat(100_000) + "DELETE FROM a"))
        .isEqualTo(SqlKind.WRITE);
  }
}
