package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An index on a user's function yields no deleted, repeated or non-matching row. */
class RoutineIndexTest extends DatabaseTest {
  /** Leaves stale entries for rows 1 to 3: 1 is deleted, and 2 and 3 have the codes 12 and 13. */
  private void createStaleIndex(String index) {
    session.execute(
        """
        CREATE TABLE setting AS SELECT 0 AS shift;
        CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + shift FROM setting';
        CREATE TABLE item (id int PRIMARY KEY, code int);
        INSERT INTO item SELECT id, id FROM generate_series(1, 3) id;
        INSERT INTO item SELECT id, id FROM generate_series(1000, 1500) id;
        %s;
        UPDATE setting SET shift = 100;
        DELETE FROM item WHERE id = 1;
        UPDATE item SET code = code + 10 WHERE id < 4;
        UPDATE setting SET shift = 0
        """
            .formatted(index));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (shift(code))                    | shift(code) = 1                              | 0
          (shift(code))                    | shift(code) = 2                              | 0
          (shift(code))                    | shift(code) BETWEEN 1 AND 3                  | 0
          (shift(code))                    | shift(code) BETWEEN 1 AND 200                | 2
          (shift(code))                    | shift(code) IN (2, 12, 112)                  | 1
          (id, shift(code))                | id = 2 AND shift(code) > 0                   | 1
          (code) WHERE shift(code) < 50    | shift(code) < 50 AND code = 2                | 0
          (code) WHERE shift(code) < 50    | shift(code) < 50 AND code < 3                | 0
          USING gin ((ARRAY[shift(code)])) | ARRAY[shift(code)] && ARRAY[1, 2, 3]         | 0
          """)
  void scanRechecksItsRows(String index, String condition, int expectedCount) {
    createStaleIndex("CREATE INDEX stale ON item " + index);
    String query = "SELECT count(*) FROM item WHERE " + condition;

    assertThat(session.query(query)).containsExactly(Integer.toString(expectedCount));
    assertThat(session.query("DELETE FROM item WHERE " + condition + " RETURNING id"))
        .hasSize(expectedCount);
  }

  @Test
  void invertedScanReturnsARowOnce() {
    createStaleIndex("CREATE INDEX ON item USING gin ((ARRAY[shift(code)]))");
    session.execute("UPDATE item SET code = 22 WHERE id = 2");

    assertThat(session.query("SELECT id FROM item WHERE ARRAY[shift(code)] && ARRAY[2, 22]"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "ON CONFLICT DO NOTHING", "ON CONFLICT (shift(code)) DO UPDATE SET code = -1"})
  void staleEntryIsNoDuplicate(String clause) {
    createStaleIndex("CREATE UNIQUE INDEX ON item (shift(code))");

    assertThat(session.query("INSERT INTO item VALUES (4, 1), (5, 2) " + clause + " RETURNING id"))
        .containsExactly("4", "5");
    assertThat(session.getSqlState("INSERT INTO item VALUES (6, 2)")).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOTHING", "(shift(code)) DO UPDATE SET code = 1000"})
  void upsertDoesNotLockTheEntryBeforeItsRow(String action) {
    createStaleIndex("CREATE UNIQUE INDEX ON item (shift(code))");
    session.execute(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM item WHERE id = 1000 FOR UPDATE");
    CompletableFuture<String> upsert =
        runInBackground(
            () -> other.getSqlState("INSERT INTO item VALUES (4, 1000) ON CONFLICT " + action));
    waitUntil(() -> upsert.isDone() || database.countLockWaiters() > 0);

    assertThat(session.getSqlState("DELETE FROM item WHERE id = 1000; COMMIT")).isEqualTo("00000");
    assertThat(upsert.join()).isEqualTo("00000");
  }

  @Test
  void oneStatementCannotRepeatAKey() {
    createStaleIndex("CREATE UNIQUE INDEX ON item (shift(code))");

    assertThat(session.getSqlState("INSERT INTO item VALUES (4, 1), (5, 1)")).isEqualTo("23505");
    assertThat(
            session.query(
                "INSERT INTO item VALUES (4, 1), (5, 1) ON CONFLICT DO NOTHING RETURNING id"))
        .containsExactly("4");
    assertThat(session.getSqlState("UPDATE item SET code = 7 WHERE id IN (2, 3)"))
        .isEqualTo("23505");
    assertThat(session.getSqlState("UPDATE item SET id = -id")).isEqualTo("00000");
  }

  @Test
  void deletionKeepsTheEntryOfAnotherRow() {
    createStaleIndex("CREATE UNIQUE INDEX ON item (shift(code))");
    session.execute("INSERT INTO item VALUES (4, 12); DELETE FROM item WHERE id = 2");

    assertThat(session.getSqlState("INSERT INTO item VALUES (5, 12)")).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          to_text(status)              | ALTER TYPE status RENAME VALUE 'open' TO 'new'
          get_first(id)                | ALTER TYPE status RENAME VALUE 'open' TO 'new'
          parse(id) IS NOT NULL        | ALTER TYPE address ADD ATTRIBUTE zip text
          call_inner(id)               | CREATE OR REPLACE FUNCTION get_inner(int) RETURNS text LANGUAGE sql RETURN 'new'
          call_inner(id)               | ALTER FUNCTION get_inner RENAME TO get_old; ALTER FUNCTION get_first RENAME TO get_inner
          """)
  void changeOfAResultRebuildsTheIndex(String key, String change) {
    session.execute(
        """
        CREATE TYPE status AS ENUM ('open', 'done');
        CREATE TYPE address AS (city text);
        CREATE FUNCTION to_text(anyenum) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text';
        CREATE FUNCTION get_first(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT enum_first(NULL::status)::text';
        CREATE FUNCTION parse(int) RETURNS address IMMUTABLE LANGUAGE sql AS $$SELECT jsonb_populate_record(NULL::address, '{"city": "Oslo"}')$$;
        CREATE FUNCTION get_inner(int) RETURNS text LANGUAGE sql RETURN 'old';
        CREATE FUNCTION call_inner(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT get_inner($1)';
        CREATE TABLE ticket AS SELECT 1 AS id, 'open'::status AS status
        """);
    session.execute("CREATE UNIQUE INDEX ON ticket ((%s))".formatted(key));
    if (!change.startsWith("ALTER FUNCTION")) {
      other.execute("CREATE TEMP TABLE staged (LIKE ticket INCLUDING ALL)");
      assertThat(session.getSqlState(change)).isEqualTo("55006");
      other.execute("DROP TABLE staged");
    }
    session.execute(change);

    assertThat(session.getSqlState("INSERT INTO ticket TABLE ticket")).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          23514 | ALTER TYPE status RENAME VALUE 'open' TO 'new'
          00000 | ALTER TYPE status RENAME VALUE 'done' TO 'closed'
          23514 | CREATE OR REPLACE FUNCTION to_text(status) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1::text)'
          00000 | CREATE OR REPLACE FUNCTION to_text(status) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1::text)'
          """)
  void changeMustLeaveRowsInTheirPartitions(String expectedState, String change) {
    session.execute(
        """
        CREATE TYPE status AS ENUM ('open', 'done');
        CREATE FUNCTION to_text(status) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text';
        CREATE TABLE ticket (status status) PARTITION BY LIST (to_text(status));
        CREATE TABLE open_ticket PARTITION OF ticket FOR VALUES IN ('open');
        CREATE TABLE other_ticket PARTITION OF ticket DEFAULT;
        INSERT INTO ticket VALUES ('open'), ('done')
        """);

    assertThat(session.getSqlState(change)).isEqualTo(expectedState);
  }

  @Test
  void concurrentBuildChecksItsDefinition() {
    session.execute("CREATE TABLE ticket (id oid); CREATE TEMP TABLE staged ()");

    assertThat(
            session.getSqlState(
                "CREATE INDEX CONCURRENTLY ON ticket (id) WHERE id <> 'staged'::regclass"))
        .isEqualTo("0A000");
  }

  @Test
  void labelThatTheCodeNamesCanBeRenamed() {
    String function =
        "CREATE OR REPLACE FUNCTION is_open(status) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = '%s'$$;";
    session.execute("CREATE TYPE status AS ENUM ('open');" + function.formatted("open"));
    session.execute(
        "CREATE TABLE ticket AS SELECT 'open'::status AS status; CREATE UNIQUE INDEX ON ticket (is_open(status))");
    session.execute("ALTER TYPE status RENAME VALUE 'open' TO 'new';" + function.formatted("new"));

    assertThat(session.getSqlState("INSERT INTO ticket TABLE ticket")).isEqualTo("23505");
  }

  @Test
  void temporaryTableOutlivesADroppedFunction() {
    session.execute("CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 2 * $1");
    other.execute(
        """
        CREATE TEMP TABLE staged (id int CHECK (twice(id) > 0), total int DEFAULT twice(1), EXCLUDE (twice(id) WITH =));
        CREATE INDEX ON staged (id) WHERE twice(id) > 0;
        INSERT INTO staged VALUES (1)
        """);
    session.execute("DROP FUNCTION twice CASCADE");

    assertThat(other.query("INSERT INTO staged VALUES (1), (0); TABLE staged"))
        .containsExactly("1|2", "1|NULL", "0|NULL");
  }

  @Test
  void temporaryTableOutlivesTheTypeOfAColumn() {
    session.execute(
        """
        BEGIN;
        CREATE TEMP TABLE part (id int) ON COMMIT DROP;
        CREATE TEMP TABLE whole (part part, id int);
        INSERT INTO whole VALUES (ROW(1), 2);
        COMMIT
        """);

    assertThat(session.query("TABLE whole")).containsExactly("2");
  }
}
