package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior, in cases where docs/compatibility.md lists a difference. */
class KnownDifferencesTest extends DatabaseTest {

  @Test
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

  /** The invalid value shows, without timing, whether the call precedes the lock wait. */
  @Test
  void updateSetsItsLockTimeoutBeforeItWaits() {
    session.execute("CREATE TABLE item (note text); INSERT INTO item VALUES ('')");
    session.execute("BEGIN; TABLE item FOR UPDATE");
    other.execute("SET lock_timeout = 1");
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED");

    assertThat(other.getSqlState("UPDATE item SET note = set_config('lock_timeout', 'x', true)"))
        .isEqualTo("22023");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          SELECT @, generate_series(1, 2) ! 3
          SELECT generate_series(1, 2), @ FROM category ! 9
          SELECT @, generate_series(1, 2) + 1 ! 2
          SELECT @ + generate_series(1, 2) ! 2
          SELECT @, generate_series(1, id - 1) FROM category ! 6
          SELECT @, generate_series(1, 2) LIMIT 2 ! 2
          SELECT @, generate_series(1, 2) FROM category ORDER BY bound DESC ! 9
          SELECT @, generate_series(1, 2) FROM category ORDER BY 2 ! 6
          SELECT @, generate_series(1, 2) FROM category ORDER BY 1 ! 3
          SELECT @, generate_series(1, 2) FROM category ORDER BY 1, 2 ! 9
          SELECT DISTINCT @, generate_series(1, 2) FROM category ! 9
          SELECT @, generate_series(1, generate_series(1, 2)) ! 5
          SELECT @, @, generate_series(1, 2), unnest(ARRAY[1,2,3]) ! 8
          SELECT @, generate_series(1, 2), count(*) FROM category ! 3
          SELECT @, generate_series(1, 2) FROM category GROUP BY 2 ! 2
          SELECT @, generate_series(1, 2), rank() OVER () FROM category ! 9
          SELECT g FROM (SELECT @, generate_series(1, 2) AS g FROM category) s ! 9
          SELECT @, generate_series(1, 2) OFFSET 1 ! 3
          SELECT (SELECT @ + 0 * id), generate_series(1, 2) FROM category ! 9
          SELECT (SELECT @), generate_series(1, 2) FROM category ! 1
          SELECT DISTINCT ON (id) @, generate_series(1, 2) FROM category ! 9
          SELECT DISTINCT ON (id) @, generate_series(1, 2) FROM category ORDER BY id ! 9
          SELECT * FROM category c, ROWS FROM (generate_series(c.id, 2), @) f ! 1
          SELECT * FROM category c, ROWS FROM (generate_series(c.id, 2), generate_series(1, @)) f ! 1
          SELECT (SELECT n FROM (SELECT @ AS n, id) s) FROM category ! 1
          SELECT (SELECT n FROM (SELECT @ AS n, id + 1, bound) s) FROM category ! 1
          SELECT (SELECT n FROM (SELECT @ AS n, id FROM generate_series(1,1)) s) FROM category ! 1
          SELECT (SELECT n FROM (SELECT @ AS n, id LIMIT 1) s) FROM category ! 1
          SELECT (SELECT @ FROM (SELECT id) s) FROM category ! 1
          SELECT (SELECT @ FROM (SELECT id, 1 AS k) s WHERE k = 1) FROM category ! 1
          SELECT (SELECT @ FROM (SELECT id OFFSET 0) s) FROM category ! 1
          SELECT (SELECT n FROM (SELECT @ AS n, id UNION ALL SELECT 1, 2) s LIMIT 1) FROM category ! 3
          SELECT (SELECT n FROM (SELECT DISTINCT @ AS n, id) s) FROM category ! 3
          SELECT (SELECT n FROM (SELECT @ AS n, id + @) s) FROM category ! 6
          SELECT (SELECT n FROM (SELECT @ AS n, id AS i) s WHERE i > 0) FROM category ! 3
          SELECT (SELECT n FROM (SELECT @ AS n, id AS i ORDER BY i) s) FROM category ! 3
          SELECT (WITH s AS (SELECT @ AS n, id) SELECT n FROM s) FROM category ! 3
          SELECT ARRAY(SELECT n FROM (SELECT @ AS n, id) s) FROM category ! 1
          SELECT id IN (SELECT n FROM (SELECT @ AS n, id) s) FROM category ! 1
          SELECT EXISTS (SELECT @) ! 0
          SELECT EXISTS (SELECT @ FROM category) ! 0
          SELECT EXISTS (SELECT @ FROM category LIMIT 1) ! 0
          SELECT EXISTS (SELECT @ FROM category OFFSET 1) ! 2
          SELECT EXISTS (SELECT @ FROM category OFFSET 0) ! 1
          SELECT EXISTS (SELECT @ FROM category GROUP BY id) ! 0
          SELECT EXISTS (SELECT @ FROM category GROUP BY id HAVING id > 0) ! 1
          SELECT EXISTS (SELECT @, count(*) FROM category) ! 1
          SELECT EXISTS (SELECT @, generate_series(1, 2)) ! 1
          SELECT EXISTS (SELECT @, rank() OVER () FROM category) ! 1
          SELECT EXISTS (SELECT @ UNION ALL SELECT @) ! 1
          SELECT EXISTS (SELECT @ UNION SELECT @) ! 2
          SELECT EXISTS (VALUES (@)) ! 1
          SELECT EXISTS (VALUES (@), (@)) ! 1
          SELECT EXISTS (WITH w AS (SELECT 1) SELECT @ FROM w) ! 0
          SELECT EXISTS (WITH w AS (SELECT 1) SELECT @, count(*) FROM w) ! 1
          SELECT EXISTS (WITH w AS (SELECT @) SELECT * FROM w) ! 1
          SELECT EXISTS (SELECT * FROM (SELECT @) s) ! 1
          SELECT EXISTS (SELECT @ FROM category FOR UPDATE) ! 1
          SELECT EXISTS (SELECT DISTINCT @ FROM category ORDER BY 1) ! 0
          SELECT EXISTS (SELECT @ + c.id FROM category) FROM category c ! 0
          SELECT EXISTS (SELECT @ + c.id FROM category OFFSET 0) FROM category c ! 3
          SELECT EXISTS (SELECT c.id FROM category WHERE @ > 0) FROM category c ! 1
          SELECT EXISTS (SELECT c.id FROM category WHERE @ > 0 OFFSET 0) FROM category c ! 3
          SELECT EXISTS (SELECT @ FROM category OFFSET 0) FROM category c ! 1
          SELECT EXISTS (SELECT @ FROM category LIMIT (SELECT 1)) ! 1
          SELECT EXISTS (SELECT @, @, 1/(id-id), count(*) FROM category GROUP BY id, id LIMIT 0) ! 0
          SELECT EXISTS (SELECT @, 'a', NULL, count(*) FROM category) ! 1
          SELECT EXISTS (SELECT FROM category WHERE @ > 0 OFFSET 0) ! 1
          SELECT count(*) FROM category c WHERE EXISTS (SELECT @, count(*) FROM category d WHERE d.id = c.id) ! 3
          SELECT count(*) FROM category c WHERE NOT EXISTS (SELECT @ FROM category d WHERE d.id = c.id FOR UPDATE) ! 3
          SELECT count(*) FROM category c WHERE EXISTS (SELECT * FROM category d WHERE d.id = c.id AND @ > 0 FOR UPDATE) ! 3
          SELECT count(*) FROM category c WHERE EXISTS (SELECT @, d.* FROM category d WHERE d.id = c.id FOR UPDATE SKIP LOCKED) ! 3
          SELECT (SELECT n FROM (SELECT @ AS n, c.id, bound FROM category ORDER BY bound) s LIMIT 1) FROM category c ! 1
          SELECT (SELECT s FROM (SELECT @ AS n, id) s) FROM category ! 3
          SELECT (SELECT (SELECT i + @) FROM (SELECT id AS i, bound) s) FROM category ! 3
          SELECT (SELECT n FROM (SELECT @ AS n, id AS i) s WHERE EXISTS (SELECT WHERE i > 0)) FROM category ! 3
          SELECT (SELECT (WITH w AS MATERIALIZED (SELECT i) SELECT * FROM w) + @ FROM (SELECT id AS i) s) FROM category ! 3
          SELECT (id, 1) IN (SELECT i, n FROM (SELECT @ AS n, id AS i, bound) s) FROM category ! 3
          SELECT (SELECT count(*) FROM (SELECT @ AS n, id) s) FROM category ! 1
          """)
  void volatileCallCountIsPostgresqls(String query, int expectedCount) {
    session.execute(
        "CREATE SEQUENCE counter; CREATE TABLE category AS SELECT id, id AS bound FROM generate_series(1, 3) id");
    session.execute(query.replace("@", "nextval('counter')"));

    assertThat(session.query("SELECT nextval('counter') - 1")).containsExactly("" + expectedCount);
  }

  /**
   * The blocker changes the code from 1 to 2, and {@code @} is a union. The results are those of
   * PostgreSQL 15.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE item SET code = 9 FROM (SELECT 1 AS n UNION ALL SELECT 2) c WHERE n = code | 9
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c WHERE n = code | 20
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c WHERE n = code AND v < 15 | 2
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c WHERE n <= code | 10
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 3, 30) c WHERE n = code | 2
          UPDATE item SET code = w FROM (SELECT n, v + 1 AS w FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) u) c WHERE n = code | 21
          UPDATE item SET code = c.v + d.v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c JOIN (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) d USING (n) WHERE n = code | 40
          UPDATE item SET code = v FROM (VALUES (1, 10), (2, 20)) c (n, v) WHERE n = code | 2
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20.5) c WHERE n = code | 2
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10.5 AS v UNION ALL SELECT 2, 20 UNION ALL SELECT 3, 30.5) c WHERE n = code | 2
          UPDATE item SET code = v FROM (SELECT 3 AS n, 30 AS v UNION ALL (SELECT 1, 10 UNION ALL SELECT 2::int2, 20)) c WHERE n = code | 2
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v, 'a' UNION ALL SELECT 2, '20', NULL) c WHERE n = code | 20
          INSERT INTO item SELECT v FROM item JOIN (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c ON n = code FOR UPDATE OF item | 22
          WITH c AS @ UPDATE item SET code = v FROM c WHERE n = code | 20
          WITH c AS NOT MATERIALIZED @ UPDATE item SET code = v FROM c WHERE n = code | 20
          WITH c AS MATERIALIZED @ UPDATE item SET code = v FROM c WHERE n = code | 2
          WITH c AS @ UPDATE item SET code = c.v + d.v FROM c, c d WHERE c.n = code AND d.n = code | 2
          WITH c AS @, d AS (SELECT n, v + 1 AS w FROM c) UPDATE item SET code = w FROM d WHERE n = code | 21
          WITH c AS @ UPDATE item SET code = 9 WHERE code IN (SELECT n FROM c) | 9
          WITH c AS @ UPDATE item SET code = 9 WHERE EXISTS (SELECT FROM c WHERE n = code) | 9
          WITH c AS @ DELETE FROM item USING c WHERE n = code | 0
          WITH c AS (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20.5) UPDATE item SET code = v FROM c WHERE n = code | 2
          WITH c AS (SELECT 1 AS n, 10 AS v), d AS (SELECT 2, 20) UPDATE item SET code = v FROM (TABLE c UNION ALL TABLE d) u WHERE n = code | 20
          WITH c AS @ INSERT INTO item SELECT v FROM item JOIN c ON n = code FOR UPDATE OF item | 22
          WITH c AS @ INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN c ON n = code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM @ c RIGHT JOIN item ON n = code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code - 1 FOR UPDATE OF item | 12
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code + 1 FOR UPDATE OF item | 7
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n <= code FOR UPDATE OF item | 12
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n >= code FOR UPDATE OF item | 42
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n <= code WHERE coalesce(v, 0) = 10 * code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code WHERE coalesce(v, 0) < 15 FOR UPDATE OF item | 2
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code - 1 WHERE n IS NULL FOR UPDATE OF item | 2
          INSERT INTO item SELECT coalesce(w, 5) FROM item LEFT JOIN (SELECT n, coalesce(v, 0) + 1 AS w FROM @ u) c ON n = code FOR UPDATE OF item | 23
          INSERT INTO item SELECT coalesce(w, 5) FROM item LEFT JOIN (SELECT n, coalesce(v, 0) + 1 AS w FROM @ u) c ON n = code - 1 FOR UPDATE OF item | 13
          INSERT INTO item SELECT coalesce(w, 5) FROM item LEFT JOIN (SELECT n, coalesce(v, 0) + 1 AS w FROM @ u) c ON n = code + 1 FOR UPDATE OF item | 7
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN (SELECT * FROM @ u WHERE v < 15) c ON n = code FOR UPDATE OF item | 7
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN (SELECT * FROM @ u WHERE v < 25) c ON n = code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(c.v, 5) + coalesce(d.v, 100) FROM item LEFT JOIN @ c ON c.n = code LEFT JOIN @ d ON d.n = c.n + 1 FOR UPDATE OF item | 122
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN LATERAL (SELECT * FROM @ u WHERE n = code) c ON true FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20.5) c ON n = code FOR UPDATE OF item | 7
          UPDATE item SET code = v FROM (SELECT * FROM @ u WHERE v < 15) c WHERE n = code | 2
          UPDATE item SET code = v FROM (SELECT * FROM @ u ORDER BY n) c WHERE n = code | 2
          MERGE INTO item USING (SELECT 3 AS n, 30 AS v UNION ALL SELECT 1, 10) c ON n = code WHEN MATCHED THEN UPDATE SET code = v WHEN NOT MATCHED THEN INSERT VALUES (100 * n) | 402
          MERGE INTO item USING (SELECT 1 AS n, 10 AS v UNION ALL SELECT 3, 30) c ON n = code WHEN MATCHED THEN UPDATE SET code = v | 2
          UPDATE item SET code = v FROM (SELECT * FROM @ u WHERE v < 25) c WHERE n = code | 20
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20 WHERE now() IS NOT NULL) c WHERE n = code | 20
          UPDATE item SET code = v FROM (SELECT 1 AS n, 10 AS v WHERE now() IS NOT NULL UNION ALL SELECT 2, 20 WHERE now() IS NULL) c WHERE n = code | 2
          UPDATE item SET code = 9 WHERE code IN (SELECT n FROM @ u WHERE v < 25) | 9
          UPDATE item SET code = coalesce(w, 5) FROM (SELECT 3 AS n UNION ALL SELECT 1 UNION ALL SELECT 2) c LEFT JOIN (VALUES (1, 10), (3, 30)) x (m, w) ON m = n WHERE n <= code | 10
          INSERT INTO item SELECT coalesce(v, 5) FROM item LEFT JOIN @ c ON n = code AND now() IS NULL FOR UPDATE OF item | 7
          INSERT INTO item SELECT coalesce(k, 5) FROM item LEFT JOIN (SELECT n, 7 AS k FROM @ u) c ON n = code - 1 FOR UPDATE OF item | 9
          INSERT INTO item SELECT v FROM item LEFT JOIN @ c ON true WHERE n = code FOR UPDATE OF item | 22
          INSERT INTO item SELECT coalesce(v, 5) FROM (SELECT code + 0 AS m FROM item) s LEFT JOIN @ c ON n = m FOR UPDATE OF s | 22
          """)
  void joinWithAUnionOfConstantsMatchesAgainAfterALockWait(String sql, String expectedCode) {
    String union = "(SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20)";
    session.execute("CREATE TABLE item AS SELECT 1 AS code");
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET code = 2");
    CompletableFuture<String> sqlState =
        startBlocked(
            "BEGIN ISOLATION LEVEL READ COMMITTED; " + sql.replace("@", union) + "; COMMIT");
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT coalesce(sum(code), 0) FROM item"))
        .containsExactly(expectedCode);
  }

  @Test
  void outerJoinWithAUnionOfConstantsMatchesAgainAfterALockWait() {
    joinWithAUnionOfConstantsMatchesAgainAfterALockWait(
        """
        INSERT INTO item SELECT coalesce(v, 5) FROM item
        LEFT JOIN (SELECT 1 AS n, 10 AS v UNION ALL SELECT 2, 20) c ON n = code FOR UPDATE OF item
        """,
        "22");
  }

  @Test
  @ExpectedToFail("The row is rechecked against the row that it matched")
  void unionOfATableAndAConstantMatchesAgainAfterALockWait() {
    joinWithAUnionOfConstantsMatchesAgainAfterALockWait(
        """
        UPDATE item SET code = v
        FROM (SELECT code AS n, 10 AS v FROM item UNION ALL SELECT 2, 20) c WHERE n = code
        """,
        "20");
  }

  @Test
  @ExpectedToFail("The row is rechecked against the row that it matched")
  void outerJoinWithAJoinOfConstantsMatchesAgainAfterALockWait() {
    joinWithAUnionOfConstantsMatchesAgainAfterALockWait(
        """
        INSERT INTO item SELECT coalesce(v, 5) FROM item
        LEFT JOIN (@ c JOIN (VALUES (1), (2)) x (m) ON m <= n) ON n = code FOR UPDATE OF item
        """,
        "22");
  }

  @Test
  @ExpectedToFail("A subquery is correlated before its constants are folded")
  void foldedReferenceDoesNotCorrelateItsSubquery() {
    volatileCallCountIsPostgresqls("SELECT (SELECT @ WHERE true OR id > 0) FROM category", 1);
  }

  @Test
  @ExpectedToFail("EXISTS evaluates only volatile outputs, and an uncorrelated subquery is stable")
  void existsWithAnOffsetEvaluatesASubqueryOfItsOutput() {
    volatileCallCountIsPostgresqls("SELECT EXISTS (SELECT (SELECT @) FROM category OFFSET 0)", 1);
  }

  @Test
  @ExpectedToFail("A function with outer arguments runs again whenever its neighbor does")
  void functionOfRowsFromRunsOnlyForItsOwnOuterRows() {
    volatileCallCountIsPostgresqls(
        """
        SELECT (SELECT count(*) FROM category d,
          ROWS FROM (generate_series(d.id, 2), generate_series(c.id, c.id + 0 * @)) f)
        FROM category c
        """,
        3);
  }

  @Test
  void unusedOutputWithAVolatileSubqueryCorrelatesItsSubquery() {
    assertThat(
            session.query(
                """
                SELECT count(DISTINCT (SELECT a FROM (SELECT gen_random_uuid() a, (SELECT id + random()) b) s))
                FROM generate_series(1, 3) id
                """))
        .containsExactly("3");
  }

  @Test
  void unusedOutputDoesNotCorrelateItsSubquery() {
    session.execute("CREATE SEQUENCE counter");

    assertThat(
            session.query(
                "SELECT (SELECT n FROM (SELECT nextval('counter') AS n, id) s) FROM generate_series(1, 2) id"))
        .containsExactly("1", "1");
  }

  /** The results are PostgreSQL's. Without the index, it writes 'first' to the row with key 3. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          UPDATE SET note = s.note ! 3old
          DELETE ! 3old
          UPDATE SET note = s.note WHEN NOT MATCHED AND s.id = 1 THEN INSERT VALUES (s.id, s.note) ! 1first 3old
          """)
  void mergeActsOnlyWithASourceRowThatMatches(String action, String expectedRows) {
    session.execute(
        "CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'old')");
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET id = 3");
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            MERGE INTO item USING (SELECT 1, 'first' UNION ALL SELECT 3, 'third') s (id, note)
            ON s.id = item.id WHEN MATCHED THEN %s; COMMIT
            """
                .formatted(action));
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT string_agg(id || note, ' ' ORDER BY id) FROM item"))
        .containsExactly(expectedRows);
  }

  /** The lock is taken inside the view, so the enclosing query sees the newest version. */
  @ParameterizedTest
  @CsvSource({
    "visible JOIN label USING (code) FOR UPDATE OF visible",
    "visible WHERE EXISTS (SELECT FROM label WHERE label.code = visible.code) FOR UPDATE",
    "(TABLE visible) v JOIN label USING (code) FOR SHARE OF v"
  })
  void barrierViewIsLockedBeforeItIsJoined(String fromClause) {
    session.execute(
        """
        CREATE TABLE item AS SELECT 1 AS code;
        CREATE TABLE label AS SELECT generate_series(1, 2) AS code;
        CREATE TABLE result (code int);
        CREATE VIEW visible WITH (security_barrier) AS SELECT code FROM item WHERE code > 0
        """);
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET code = 2");
    CompletableFuture<String> sqlState =
        startBlocked(
            "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO result SELECT code FROM %s; COMMIT"
                .formatted(fromClause));
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("TABLE result")).containsExactly("2");
  }

  @Test
  @ExpectedToFail("The value is its escaped text, and index keys have that order")
  void highByteOfCharFollowsTheAsciiCharacters() {
    assertThat(session.query("SELECT ('a'::\"char\" < '\\200'::\"char\")::int"))
        .containsExactly("1");
  }

  @Test
  void setReturningFunctionCausesAnExtraVolatileCall() {
    session.execute("CREATE SEQUENCE counter");
    session.execute("SELECT nextval('counter'), generate_series(1, 2)");

    assertThat(session.query("SELECT currval('counter')")).containsExactly("3");
  }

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

  @Test
  void commentOnABuiltInTypeIsUnsupported() {
    assertThat(session.getSqlState("COMMENT ON TYPE int4 IS 'x'")).isEqualTo("0A000");
  }

  @Test
  @ExpectedToFail("The stored text does not record the columns that it joins")
  void bodyPermitsANewColumnOfANaturalJoin() {
    session.execute(
        """
        CREATE TABLE item (id int);
        CREATE FUNCTION compute() RETURNS int
          RETURN (SELECT 1 FROM item NATURAL JOIN (SELECT 1 AS code) AS tag)
        """);

    assertThat(session.getSqlState("ALTER TABLE item ADD code int")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The stored text does not record that the name denotes an output")
  void bodyPermitsANewColumnWithTheNameOfAGroupedOutput() {
    session.execute(
        """
        CREATE TABLE item (id int);
        CREATE FUNCTION compute() RETURNS int RETURN (SELECT id + 1 AS code FROM item GROUP BY code)
        """);

    assertThat(session.getSqlState("ALTER TABLE item ADD code int")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("Only a literal with a cast is rewritten to name its function's signature")
  void bodyPermitsAnOverloadOfAFunctionThatALiteralNames() {
    session.execute(
        """
        CREATE FUNCTION fee(int) RETURNS int RETURN 1;
        CREATE FUNCTION get_oid(regproc) RETURNS oid RETURN $1::oid;
        CREATE FUNCTION compute() RETURNS oid RETURN get_oid('fee')
        """);

    assertThat(session.getSqlState("CREATE FUNCTION fee(text) RETURNS int RETURN 2"))
        .isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The replacement rebuilds each index that calls the function")
  void replacingAnIndexedFunctionDoesNotRunIt() {
    session.execute(
        """
        CREATE FUNCTION get_rank(id int) RETURNS int IMMUTABLE RETURN id;
        CREATE TABLE item AS SELECT 0 AS id;
        CREATE INDEX ON item (get_rank(id))
        """);

    assertThat(
            session.getSqlState(
                "CREATE OR REPLACE FUNCTION get_rank(id int) RETURNS int IMMUTABLE RETURN 1 / id"))
        .isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("A rollback to a savepoint releases only row and advisory locks")
  void rollbackToASavepointReleasesATableLock() {
    session.execute("CREATE TABLE item (id int)");
    session.execute("BEGIN; SAVEPOINT unlocked; LOCK item; ROLLBACK TO unlocked");

    assertThat(other.getSqlState("BEGIN; LOCK item NOWAIT")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The JDK maps these codes as JIS does, and PostgreSQL as Microsoft does")
  void waveDashOfEucJpIsTheFullwidthTilde() {
    assertThat(session.query("SELECT to_hex(ascii(convert_from('\\xa1c1', 'EUC_JP')))"))
        .containsExactly("ff5e");
  }

  @Test
  @ExpectedToFail("Only a plain literal is stored with its schema")
  void collatedRegclassConstantKeepsItsTable() {
    session.execute(
        """
        CREATE TABLE item (id int); CREATE SCHEMA tenant; CREATE TABLE tenant.item (id int);
        CREATE VIEW report AS SELECT ('item' COLLATE "C")::regclass::oid;
        SET search_path = tenant, public
        """);

    assertThat(session.query("SELECT oid = 'public.item'::regclass FROM report"))
        .containsExactly("t");
  }

  @Test
  @ExpectedToFail("The lookup prefers the built-in function whatever the search path")
  void regprocedureConstantFollowsTheSearchPath() {
    session.execute(
        """
        CREATE FUNCTION lower(text) RETURNS text RETURN $1; SET search_path = public, pg_catalog;
        CREATE VIEW report AS SELECT 'lower(text)'::regprocedure::oid
        """);

    assertThat(session.query("SELECT oid = 'public.lower(text)'::regprocedure FROM report"))
        .containsExactly("t");
  }

  @Test
  @ExpectedToFail("The rewrite of constants ignores the schema of their type")
  void renameKeepsALiteralOfADomainNamedRegclass() {
    session.execute(
        """
        CREATE DOMAIN public.regclass AS text; CREATE TABLE item (id int);
        CREATE VIEW report AS SELECT 'item'::public.regclass; ALTER TABLE item RENAME TO part
        """);

    assertThat(session.query("TABLE report")).containsExactly("item");
  }

  @Test
  void stableFunctionCanNotify() {
    session.execute(
        "CREATE FUNCTION announce() RETURNS void STABLE LANGUAGE sql AS $$SELECT pg_notify('jobs', '')$$");
    assertThat(session.getSqlState("SELECT announce()")).isEqualTo("00000");
  }

  @Test
  void skippedInsertKeepsNoLock() {
    session.execute(
        "CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE); INSERT INTO stop VALUES (1, 1)");
    session.execute(
        "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (8, 1) ON CONFLICT DO NOTHING");
    other.execute("SET lock_timeout = 1");
    assertThat(other.getSqlState("INSERT INTO stop VALUES (8, 8)")).isEqualTo("00000");
  }

  @Test
  void upsertThatAwaitedAnInsertDoesNotDeadlockWithADelete() {
    session.execute("CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE, n int)");
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (1, 1)");
    String upsert =
        "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (2, 1) ON CONFLICT (code) DO UPDATE SET n = 1";
    CompletableFuture<String> first = runInBackground(() -> rollBackOnError(other, upsert));
    try (TestSession third = database.connect()) {
      CompletableFuture<String> second = runInBackground(() -> rollBackOnError(third, upsert));
      waitUntil(() -> database.countLockWaiters() == 2);
      session.execute("COMMIT");
      waitUntil(() -> (first.isDone() || second.isDone()) && database.countLockWaiters() == 1);
      String deleteState =
          rollBackOnError(first.isDone() ? other : third, "DELETE FROM stop; COMMIT");

      assertThat(List.of(first.join(), second.join(), deleteState)).containsOnly("00000");
    }
  }

  private static String rollBackOnError(TestSession client, String sql) {
    String sqlState = client.getSqlState(sql);
    if (!sqlState.equals("00000")) {
      client.execute("ROLLBACK");
    }
    return sqlState;
  }

  @Test
  @ExpectedToFail("A serializable insertion awaits only a pending write of the index entry")
  void serializableDuplicateOfAnUpdatedRowWaitsForItsWriter() {
    session.execute(
        "CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO stop VALUES (1, 1)");
    session.execute("BEGIN; UPDATE stop SET n = 1");
    other.execute("SET lock_timeout = 1; BEGIN ISOLATION LEVEL SERIALIZABLE");
    assertThat(other.getSqlState("INSERT INTO stop VALUES (8, 1)")).isEqualTo("55P03");
  }

  @Test
  void duplicateOfAnUpdatedRowWaitsForItsWriter() {
    session.execute(
        "CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO stop VALUES (1, 1)");
    session.execute("BEGIN; UPDATE stop SET n = 1");
    other.execute("SET lock_timeout = 1; BEGIN ISOLATION LEVEL READ COMMITTED");
    assertThat(other.getSqlState("INSERT INTO stop VALUES (8, 1)")).isEqualTo("55P03");
  }

  @Test
  void ownerOfATemporaryTableCannotBeDropped() {
    other.execute("CREATE ROLE importer");
    session.execute("SET ROLE importer; CREATE TEMP TABLE scratch (id int)");
    assertThat(other.getSqlState("DROP ROLE importer")).isEqualTo("2BP01");
  }

  @Test
  void sharedDependenciesIncludeOtherDatabases() {
    session.execute("CREATE ROLE biller");
    session.execute("CREATE DATABASE billing OWNER biller");
    try (TestSession billing = database.connectTo("billing", "biller")) {
      billing.execute("CREATE TABLE invoice (id int)");
      String query =
          "SELECT deptype FROM pg_shdepend WHERE classid = 'pg_class'::regclass AND refobjid = 'biller'::regrole";
      assertThat(List.of(billing.query(query), session.query(query))).containsOnly(List.of("o"));
    }
  }

  @Test
  void publicationChangeDoesNotBlockTheDdlOfAnotherDatabase() {
    session.execute("CREATE DATABASE billing");
    try (TestSession billing = database.connectTo("billing", "quorate")) {
      session.execute("BEGIN; CREATE PUBLICATION changes FOR ALL TABLES");
      billing.execute("SET lock_timeout = 1");
      assertThat(billing.getSqlState("CREATE TABLE invoice (id int)")).isEqualTo("00000");
    }
  }
}
