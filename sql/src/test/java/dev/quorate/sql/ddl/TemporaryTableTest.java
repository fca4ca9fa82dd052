package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.codec.KeySpace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one session's script cannot show: privacy, concurrency, failover and freed storage. */
class TemporaryTableTest extends DatabaseTest {
  private static final String LARGE_QUERY = "SELECT n FROM generate_series(1, 30000) n";

  @Test
  void sessionsCreateTheSameNameWithoutWaitingOrChangingTheSharedCatalog() {
    session.execute("CREATE TABLE shared (id int)");
    Catalog before = readCatalog();
    for (TestSession each : new TestSession[] {session, other}) {
      each.execute("SET lock_timeout = 100; BEGIN; DROP TABLE IF EXISTS scratch");
      each.execute("CREATE TEMP TABLE scratch AS SELECT pg_backend_pid() AS pid");
      each.execute("CREATE INDEX ON scratch (pid); ANALYZE scratch");
    }
    for (TestSession each : new TestSession[] {session, other}) {
      assertThat(each.query("COMMIT; SELECT pid = pg_backend_pid() FROM scratch"))
          .containsExactly("t");
    }

    assertThat(readCatalog()).isSameAs(before);
    try (TestSession third = database.connect()) {
      assertThat(third.getSqlState("SELECT * FROM pg_temp_1.scratch")).isEqualTo("42P01");
    }
  }

  @Test
  void dropIfExistsFindsATableThatIsNewerThanTheSnapshot() {
    session.execute("BEGIN; SELECT 1");
    other.execute("CREATE TABLE shared (id int)");
    session.execute("DROP TABLE IF EXISTS shared; COMMIT");

    assertThat(other.getSqlState("TABLE shared")).isEqualTo("42P01");
  }

  @Test
  void largeBuildSurvivesAnotherSessionsSchemaChangeAndAFailover() {
    session.execute("BEGIN; CREATE TEMP TABLE scratch AS " + LARGE_QUERY);
    other.execute("CREATE TABLE shared (id int)");
    session.execute("COMMIT");
    database.failOver();

    assertThat(session.query("SELECT count(*) FROM scratch")).containsExactly("30000");
  }

  @Test
  void storageOfDroppedAndRolledBackTablesIsFreed() {
    session.execute("BEGIN; CREATE TEMP TABLE scratch AS " + LARGE_QUERY + "; ROLLBACK");
    session.execute("CREATE TEMP TABLE staging ON COMMIT DROP AS " + LARGE_QUERY);

    session.execute("CREATE TEMP TABLE small AS SELECT 1 AS n; BEGIN; INSERT INTO small SELECT 2");
    session.execute("ALTER TABLE small ADD PRIMARY KEY (n), ALTER n TYPE text; DROP TABLE small");
    session.execute("COMMIT");

    assertThat(countKeys(KeySpace.DATA, 0, -1)).isZero();
    assertThat(other.query("SELECT * FROM quorate_temporary_storage")).isEmpty();
  }

  @Test
  void superuserFreesTheClaimsOfAnEndedSession() {
    try (TestSession ended = database.connect()) {
      ended.execute("CREATE TEMP TABLE scratch (id serial UNIQUE); INSERT INTO scratch VALUES (1)");
    }
    String free = "SELECT quorate_free_temporary_storage(pid, id) FROM quorate_temporary_storage";
    other.execute("CREATE ROLE visitor; SET ROLE visitor");
    assertThat(other.getSqlState("SELECT quorate_free_temporary_storage(1, 1)")).isEqualTo("42501");
    assertThat(countKeys(KeySpace.DATA, 0, -1)).isEqualTo(2);

    assertThat(session.query(free)).containsOnly("t");
    assertThat(countKeys(KeySpace.DATA, 0, -1)).isZero();
    assertThat(session.query(free)).isEmpty();
  }

  @Test
  void definitionsCannotBeReadOrForgedAsASetting() {
    session.execute("CREATE TEMP TABLE scratch (id int)");

    assertThat(session.getSqlState("SHOW \"Temporary objects\"")).isEqualTo("42704");
    assertThat(session.getSqlState("SELECT set_config('Temporary objects', ';', false)"))
        .isEqualTo("42704");
  }

  @Test
  void anotherSessionDropsTheEnumOfATableOnlyWithCascade() {
    session.execute("CREATE TYPE mood AS ENUM ('sad')");
    session.execute("CREATE TEMP TABLE scratch (id serial PRIMARY KEY, value mood[])");
    session.execute(
        "CREATE TEMP TABLE kept (id int REFERENCES scratch); INSERT INTO kept VALUES (NULL)");

    assertThat(other.getSqlState("DROP TYPE mood")).isEqualTo("2BP01");
    other.execute("DROP TYPE mood CASCADE");

    session.execute("INSERT INTO kept VALUES (1)");
    assertThat(session.query("SELECT count(*) FROM kept")).containsExactly("2");
    assertThat(session.getSqlState("SELECT * FROM scratch")).isEqualTo("42P01");
    assertThat(session.getSqlState("CREATE TEMP TABLE scratch (id int)")).isEqualTo("00000");
  }

  @Test
  void dropOfAnEnumWaitsForAnUncommittedTable() {
    session.execute("CREATE TYPE mood AS ENUM ('sad')");
    session.execute("BEGIN; CREATE TEMP TABLE scratch (value mood)");
    var sqlState = startBlocked("DROP TYPE mood");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("2BP01");

    session.execute("DROP TABLE scratch");
    assertThat(other.getSqlState("DROP TYPE mood")).isEqualTo("00000");
  }

  @Test
  void renameSurvivesAnUnrelatedSchemaChange() {
    other.execute("CREATE TABLE scratch_history (id serial)");
    session.execute(
        """
        BEGIN;
        CREATE TEMP TABLE scratch (id serial PRIMARY KEY);
        INSERT INTO scratch DEFAULT VALUES;
        ALTER TABLE scratch RENAME TO renamed
        """);
    other.execute("CREATE TABLE unrelated (id int)");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
    assertThat(session.query("INSERT INTO renamed DEFAULT VALUES RETURNING id"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE copied (LIKE scratch INCLUDING DEFAULTS)",
        "ALTER TABLE permanent ALTER id SET DEFAULT nextval('scratch_id_seq')",
        "ALTER TABLE permanent ADD CHECK (id <> 'scratch'::regclass::int)",
        "CREATE VIEW next_id AS SELECT nextval('scratch_id_seq')"
      })
  void permanentDefinitionCannotNameATemporaryRelation(String statement) {
    session.execute("CREATE TABLE permanent (id int); CREATE TEMP TABLE scratch (id serial)");

    assertThat(session.getSqlState(statement)).isEqualTo("0A000");
  }

  @Test
  void largeBuildSurvivesAnUnrelatedSchemaChange() {
    database.setSideTransactionListener(
        () -> other.execute("CREATE TABLE IF NOT EXISTS unrelated (id int)"));
    session.execute("CREATE TEMP TABLE scratch AS SELECT generate_series(1, 40000) AS id");

    assertThat(session.query("SELECT count(*), to_regclass('unrelated') FROM scratch"))
        .containsExactly("40000|unrelated");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          value app.mood CHECK (value = 'sad')      | ALTER TYPE app.mood RENAME VALUE 'sad' TO 'blue' | 55006
          value text DEFAULT 'sad'::app.mood        | ALTER TYPE app.mood RENAME TO feeling            | 55006
          id int DEFAULT nextval('app.counter')     | ALTER SEQUENCE app.counter RENAME TO old         | 55006
          id int DEFAULT nextval('app.counter')     | ALTER SCHEMA app RENAME TO old                   | 55006
          id int DEFAULT nextval('app.counter')     | DROP SEQUENCE app.counter                        | 2BP01
          value app.mood                            | ALTER TYPE app.mood RENAME VALUE 'sad' TO 'blue' | 00000
          """)
  void anotherSessionCannotChangeWhatAnExpressionNames(
      String column, String change, String expectedState) {
    other.execute(
        "CREATE SCHEMA app; CREATE TYPE app.mood AS ENUM ('sad'); CREATE SEQUENCE app.counter");
    session.execute("CREATE TEMP TABLE scratch (" + column + ")");

    assertThat(other.getSqlState(change)).isEqualTo(expectedState);
    assertThat(session.getSqlState("INSERT INTO scratch DEFAULT VALUES")).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP SEQUENCE app.counter CASCADE", "DROP SCHEMA app CASCADE"})
  void anotherSessionDropsADefaultWithItsSequence(String drop) {
    other.execute("CREATE SCHEMA app; CREATE SEQUENCE app.counter; CREATE SEQUENCE kept");
    session.execute(
        "CREATE TEMP TABLE scratch (a int DEFAULT nextval('app.counter'), b int DEFAULT nextval('kept'), c serial, d oid DEFAULT '7'::regclass)");
    other.execute(drop);

    assertThat(session.query("INSERT INTO scratch DEFAULT VALUES RETURNING *"))
        .containsExactly("NULL|1|1|7");
  }

  @Test
  void droppedDefaultIgnoresARecreatedSequenceUntilItIsSetAgain() {
    String insert = "INSERT INTO scratch DEFAULT VALUES RETURNING id";
    String setDefault = "ALTER TABLE scratch ALTER id SET DEFAULT nextval('counter')";
    other.execute("CREATE SEQUENCE counter");
    session.execute("CREATE TEMP TABLE scratch (id bigint DEFAULT nextval('counter'))");
    other.execute("DROP SEQUENCE counter CASCADE; CREATE SEQUENCE counter");
    assertThat(session.query(insert)).containsExactly("NULL");

    session.execute("BEGIN; " + setDefault + "; ROLLBACK");
    database.failOver();
    assertThat(session.query(insert)).containsExactly("NULL");
    session.execute(setDefault);
    assertThat(session.query(insert)).containsExactly("1");
  }

  @Test
  void defaultSurvivesChangesOfTheRelationsThatItNames() {
    other.execute(
        """
        CREATE SEQUENCE counter;
        CREATE TABLE source (id int PRIMARY KEY, code int UNIQUE);
        CREATE VIEW summary AS SELECT 1
        """);
    session.execute(
        """
        CREATE TEMP TABLE scratch (id int DEFAULT nextval('counter'), names text[] DEFAULT
          ARRAY['source'::regclass, 'source_pkey'::regclass, 'source_code_key'::regclass,
            'summary'::regclass, 'pg_class'::regclass, 'pg_tables'::regclass])
        """);
    other.execute(
        """
        ALTER SEQUENCE counter RESTART 7;
        TRUNCATE source;
        ALTER TABLE source ALTER code TYPE text;
        REINDEX TABLE source;
        CREATE OR REPLACE VIEW summary AS SELECT 2
        """);

    assertThat(session.query("INSERT INTO scratch DEFAULT VALUES RETURNING *"))
        .containsExactly("7|{source,source_pkey,source_code_key,summary,pg_class,pg_tables}");
  }

  @Test
  void largeBuildWithAnEnumSurvivesAnUnrelatedSchemaChange() {
    session.execute("CREATE TYPE mood AS ENUM ('sad')");
    database.setSideTransactionListener(
        () -> other.execute("CREATE TABLE unrelated (id int); DROP TABLE unrelated"));

    assertThat(
            session.getSqlState(
                "BEGIN; CREATE TEMP TABLE scratch AS SELECT generate_series(1, 40000), 'sad'::mood; COMMIT"))
        .isEqualTo("00000");
  }
}
