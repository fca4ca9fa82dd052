package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogHistory;
import dev.quorate.sql.catalog.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes wait for one another only if they are related. */
class ConcurrentSchemaChangeTest extends DatabaseTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @BeforeEach
  void createObjects() {
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open', 'done');
        CREATE DOMAIN amount AS int;
        CREATE TABLE account (id int PRIMARY KEY, note text);
        CREATE TABLE shipment (id int PRIMARY KEY, account_id int REFERENCES account, state state);
        CREATE TABLE event (day int, body text) PARTITION BY RANGE (day);
        CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (2);
        CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (2) TO (3);
        CREATE SEQUENCE "Odd ""name"" 's";
        CREATE SCHEMA billing;
        CREATE ROLE clerk;
        CREATE ROLE auditor;
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
        CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE first (id serial PRIMARY KEY) | CREATE TABLE second (id serial PRIMARY KEY)
          CREATE TABLE ledger (id int)               | CREATE TABLE billing.ledger (id int)
          CREATE INDEX ON shipment (account_id)      | CREATE INDEX ON account (note)
          CREATE INDEX ON shipment (state)           | TRUNCATE event
          CREATE INDEX ON event_1 (body)             | DROP TABLE event_2
          ALTER TABLE account ADD shipment int       | ALTER TABLE shipment ADD account int
          CREATE TABLE ledger (id int)               | GRANT USAGE ON SCHEMA public TO clerk
          CREATE VIEW first AS SELECT id FROM account | CREATE VIEW second AS SELECT id FROM account
          GRANT SELECT ON account TO clerk           | ALTER ROLE clerk PASSWORD 'secret'
          ALTER TABLE account ADD total amount       | ANALYZE shipment
          CREATE TYPE pair AS (a int, b int)         | DROP FUNCTION twice
          """)
  void unrelatedChangesDoNotWait(String first, String second) {
    other.execute("SET lock_timeout = '5s'");
    session.execute("BEGIN; " + first);

    assertThat(other.getSqlState(second)).isEqualTo("00000");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
    var catalog = CatalogListing.list(session);
    database.switchEngine();
    assertThat(CatalogListing.list(database.connect())).isEqualTo(catalog);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE ledger (id int) | CREATE VIEW ledger AS SELECT 1 | 42P07
          CREATE TABLE ledger (id int) | CREATE TYPE ledger AS ENUM () | 42710
          CREATE TABLE ledger (id int) | CREATE TABLE IF NOT EXISTS ledger (id int) | 00000
          CREATE TABLE billing.ledger (id int) | DROP SCHEMA billing | 2BP01
          DROP SCHEMA billing | CREATE TABLE billing.ledger (id int) | 3F000
          CREATE VIEW notes AS SELECT note FROM account | ALTER TABLE account DROP note | 2BP01
          ALTER TABLE account DROP note | CREATE VIEW notes AS SELECT note FROM account | 42703
          CREATE TABLE ledger (totals amount[]) | DROP DOMAIN amount | 2BP01
          DROP DOMAIN amount | CREATE TABLE ledger (totals amount[]) | 42704
          CREATE INDEX ON account (twice(id)) | DROP FUNCTION twice | 2BP01
          DROP FUNCTION twice | CREATE INDEX ON account (twice(id)) | 42883
          ALTER TABLE account ALTER id SET DEFAULT nextval('"Odd ""name"" ''s"') | DROP SEQUENCE "Odd ""name"" 's" | 2BP01
          ALTER TYPE state RENAME VALUE 'open' TO 'new' | CREATE VIEW pending AS SELECT id FROM shipment WHERE state = 'open' | 22P02
          GRANT SELECT ON account TO clerk | DROP ROLE clerk | 2BP01
          DROP ROLE clerk | GRANT SELECT ON account TO clerk | 42704
          GRANT clerk TO auditor | GRANT auditor TO clerk | 0LP01
          ALTER TABLE account OWNER TO clerk | CREATE SEQUENCE numbers OWNED BY account.id | 55000
          CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (3) TO (5) | CREATE TABLE event_4 PARTITION OF event FOR VALUES FROM (4) TO (6) | 42P17
          CREATE TRIGGER skip BEFORE INSERT ON account FOR EACH ROW EXECUTE FUNCTION ignore() | DROP FUNCTION ignore | 2BP01
          ALTER TABLE shipment DROP CONSTRAINT shipment_account_id_fkey | COMMENT ON CONSTRAINT shipment_account_id_fkey ON shipment IS 'x' | 42704
          ALTER TABLE account RENAME TO customer | GRANT SELECT ON account TO clerk | 42P01
          """)
  void relatedChangeWaitsAndSeesTheResult(String first, String second, String expectedState) {
    session.execute("BEGIN; " + first);
    CompletableFuture<String> waiting = startBlocked(second);

    session.execute("COMMIT");

    assertThat(waiting).succeedsWithin(TIMEOUT).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"ledger_pkey, PRIMARY KEY (id)", "ledger_id_check, CHECK (id > 0)"})
  void generatedNameWaitsForAChangeThatFreesIt(String name, String constraint) {
    session.execute("CREATE TABLE holder (id int, CONSTRAINT " + name + " " + constraint + ")");
    session.execute("BEGIN; DROP TABLE holder");
    CompletableFuture<String> waiting =
        startBlocked("CREATE TABLE ledger (id int, " + constraint + ")");

    session.execute("COMMIT");

    assertThat(waiting).succeedsWithin(TIMEOUT).isEqualTo("00000");
    assertThat(
            session.query("SELECT conname FROM pg_constraint WHERE conrelid = 'ledger'::regclass"))
        .containsExactly(name);
  }

  @Test
  void replacementByAnEqualDefinitionKeepsItsNames() {
    String definition = "CREATE OR REPLACE VIEW summary AS SELECT id FROM account";
    session.execute(definition + "; BEGIN; " + definition);
    CompletableFuture<String> waiting = startBlocked("ALTER TABLE account SET SCHEMA billing");

    session.execute("COMMIT");

    assertThat(waiting).succeedsWithin(TIMEOUT).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void savepointUndoesOnlyItsOwnChanges(String isolation) {
    session.execute("BEGIN ISOLATION LEVEL " + isolation + "; CREATE TABLE kept (id int)");
    session.execute("SAVEPOINT attempt; CREATE TABLE undone (id int)");
    other.execute("CREATE TABLE concurrent (id int)");
    session.execute("INSERT INTO undone VALUES (1); ROLLBACK TO attempt");
    other.execute("CREATE TABLE undone (name text)");
    session.execute("ALTER TABLE concurrent ADD note text; COMMIT");

    database.switchEngine();
    assertThat(database.connect().execute("SELECT * FROM kept, undone, concurrent").columns)
        .extracting(column -> column.name())
        .containsExactly("id", "name", "id", "note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void indexBuildOutlastsUnrelatedChanges(String isolation) {
    session.execute("INSERT INTO account SELECT n, md5(n::text) FROM generate_series(1, 60000) n");
    CompletableFuture<String> build =
        runInBackground(() ->
            session.getSqlState(
                "BEGIN ISOLATION LEVEL %s; CREATE INDEX by_note ON account (note)"
                    .formatted(isolation)));
    // Each of these also looks for the storage of failed builds.
    do {
      other.execute("TRUNCATE event");
    } while (!build.isDone());
    other.execute("TRUNCATE event");

    assertThat(build.join()).isEqualTo("00000");
    session.execute("COMMIT");
    String query = "SELECT count(*) FROM (SELECT note FROM account ORDER BY note LIMIT 900) notes";
    assertThat(other.query("EXPLAIN " + query).toString()).contains("by_note");
    assertThat(other.query(query)).containsExactly("900");
    assertThat(
            other.query(
                "SELECT count(*) FROM generate_series(1, 60000, 59) n WHERE EXISTS (SELECT FROM account WHERE note = md5(n::text) OFFSET 0)"))
        .containsExactly("1017");
  }

  @Test
  void catalogHistoryFollowsTheOrderOfCommits() {
    session.execute("CREATE PUBLICATION everything FOR ALL TABLES");
    session.execute("BEGIN; ALTER TABLE account ADD total int; ALTER TABLE account ADD due int");
    other.execute("SET lock_timeout = '5s'; CREATE TABLE ledger (id int)");
    Catalog between = readCatalog();
    session.execute("COMMIT");

    Catalog restored =
        readInTransaction(reader ->
            CatalogHistory.restoreCatalog(
                reader,
                database.getEngine().getCatalog(reader),
                CatalogHistory.readNumber(reader) - 1));
    assertThat(restored.list(Table.class)).isEqualTo(between.list(Table.class));
  }

  @Test
  void migrationThatReadsTheCatalogKeepsOtherChangesWaiting() {
    other.execute("SET lock_timeout = 1");
    session.execute("BEGIN; ALTER TABLE account ADD total int; SELECT count(*) FROM pg_attribute");

    assertThat(other.getSqlState("TRUNCATE event")).isEqualTo("55P03");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
  }

  @Test
  void catalogReadFailsIfAnEarlierChangeCommitsFirst() {
    other.execute("BEGIN; CREATE TABLE ledger (id int)");
    session.execute("BEGIN; ALTER TABLE account ADD total int; SELECT count(*) FROM pg_attribute");
    other.execute("COMMIT");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }
}
