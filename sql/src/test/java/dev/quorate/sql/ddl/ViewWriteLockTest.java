package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write waits for a change of each view that it passes through. */
class ViewWriteLockTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO outer_view VALUES (2)                                             | 1,2
          INSERT INTO inner_view SELECT 2                                               | 1,2
          INSERT INTO outer_view VALUES (2) ON CONFLICT DO NOTHING                      | 1,2
          UPDATE outer_view SET id = 2                                                  | 2
          DELETE FROM outer_view                                                        | NULL
          WITH added AS (INSERT INTO outer_view VALUES (2) RETURNING id) TABLE added    | 1,2
          EXPLAIN ANALYZE INSERT INTO outer_view VALUES (2)                             | 1,2
          DO $$BEGIN INSERT INTO outer_view VALUES (2); END$$                           | 1,2
          """)
  void writeFollowsARedirectedView(String write, String expectedIds) {
    session.execute(
        """
        CREATE TABLE old_table AS SELECT 1 AS id;
        CREATE TABLE new_table (id int);
        CREATE VIEW inner_view AS SELECT id FROM old_table;
        CREATE VIEW outer_view AS SELECT id FROM inner_view;
        BEGIN ISOLATION LEVEL READ COMMITTED;
        CREATE OR REPLACE VIEW inner_view AS SELECT id FROM new_table;
        INSERT INTO new_table TABLE old_table
        """);
    CompletableFuture<String> waiting = startBlocked(write);
    session.execute("DROP TABLE old_table; COMMIT");

    assertThat(waiting.join()).isEqualTo("00000");
    assertThat(session.query("SELECT string_agg(id::text, ',' ORDER BY id) FROM outer_view"))
        .containsExactly(expectedIds);
  }
}
