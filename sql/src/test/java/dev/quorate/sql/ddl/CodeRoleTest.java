package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.upgrade.CatalogRecords;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's code never runs with the privileges of another role that has not called it. */
class CodeRoleTest extends DatabaseTest {
  private static final String VALUE = "cardinality('{1}'::checked[])";

  @BeforeEach
  void createTenant() {
    session.execute(
        "CREATE USER tenant; CREATE SCHEMA tenant AUTHORIZATION tenant; CREATE SEQUENCE foreign_calls");
    other.execute(
        """
        SET ROLE tenant;
        CREATE FUNCTION count_call() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN IF current_user <> 'tenant' THEN PERFORM nextval('public.foreign_calls'); END IF; END $$;
        CREATE FUNCTION observe(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN PERFORM tenant.count_call(); RETURN value; END';
        CREATE DOMAIN checked AS int CHECK (observe(VALUE) > 0);
        CREATE TABLE item (id int)
        """);
  }

  private void assertNoForeignCall() {
    assertThat(session.query("SELECT is_called FROM foreign_calls")).containsExactly("f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION compute() RETURNS int RETURN %s",
        "CREATE FUNCTION compute() RETURNS int RETURN (SELECT %s FROM item)",
        "CREATE FUNCTION compute() RETURNS void BEGIN ATOMIC INSERT INTO item VALUES (%s); END",
        "CREATE FUNCTION compute(n int DEFAULT %s) RETURNS int RETURN (SELECT n FROM item)",
        "CREATE VIEW shown AS SELECT %s FROM item",
        "CREATE POLICY own ON item USING (id = %s)",
        "CREATE INDEX ON item (id) WHERE id = %s",
        "ALTER TABLE item ADD CHECK (id = %s)",
        "ALTER TABLE item ALTER id SET DEFAULT %s",
        "CREATE TRIGGER skips BEFORE UPDATE ON item FOR EACH ROW WHEN (NEW.id = %s) EXECUTE FUNCTION suppress_redundant_updates_trigger()"
      })
  void checkingAndPrintingADefinitionRunNoCode(String definition) {
    other.execute(definition.formatted(VALUE));
    other.execute("ALTER TABLE item ADD note text");
    session.execute(
        """
        GRANT SELECT ON tenant.item TO PUBLIC;
        ALTER TABLE tenant.item ADD amount int;
        SELECT pg_get_functiondef(oid), pg_get_function_sqlbody(oid) FROM pg_proc WHERE proname = 'compute';
        SELECT pg_get_constraintdef(oid) FROM pg_constraint;
        SELECT pg_get_triggerdef(oid) FROM pg_trigger;
        TABLE pg_views; TABLE pg_policies; TABLE pg_indexes; TABLE pg_depend;
        SELECT * FROM information_schema.columns WHERE table_schema = 'tenant'
        """);
    assertNoForeignCall();
  }

  @Test
  void deferredCheckRunsAsTheOwnerOfItsIndex() {
    other.execute(
        "CREATE TABLE event (id int, EXCLUDE (observe(id) WITH =) DEFERRABLE INITIALLY DEFERRED)");
    session.execute(
        "BEGIN; SET ROLE tenant; INSERT INTO tenant.event VALUES (1); RESET ROLE; COMMIT");
    assertNoForeignCall();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO public.event VALUES ('a', NULL);  COMMIT",
        "ALTER TYPE size ADD ATTRIBUTE depth int"
      })
  void ownersCodeIgnoresTheSearchPathOfAnotherRole(String sql) {
    other.execute(
        """
        CREATE TYPE size AS (width int);
        CREATE FUNCTION lower(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN PERFORM tenant.count_call(); RETURN $1; END';
        SET search_path = tenant, pg_catalog
        """);
    session.execute(
        """
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(value); END';
        CREATE TABLE event (name text, size tenant.size, EXCLUDE (fold(name) WITH =) DEFERRABLE INITIALLY DEFERRED);
        CREATE INDEX ON event (size, fold(name));
        INSERT INTO event VALUES ('b', NULL);
        GRANT INSERT ON event TO tenant
        """);
    other.execute(sql);
    assertNoForeignCall();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE FUNCTION get_bucket(value state) RETURNS int IMMUTABLE RETURN 0 + 1",
        "ALTER TYPE state RENAME VALUE 'open' TO 'draft'",
        "ALTER TYPE parcel ADD ATTRIBUTE depth int",
        "ALTER TYPE parcel DROP ATTRIBUTE width",
        "ALTER TYPE parcel RENAME ATTRIBUTE width TO depth",
        "ALTER TABLE tenant.event ATTACH PARTITION detached FOR VALUES IN (2)",
        "CREATE TABLE added PARTITION OF tenant.event FOR VALUES IN (2)"
      })
  void storedKeyRunsAsItsOwnerOverExistingRows(String change) {
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open');
        CREATE TYPE parcel AS (state state, width int);
        CREATE FUNCTION get_bucket(value state) RETURNS int IMMUTABLE RETURN 1
        """);
    other.execute(
        """
        CREATE OR REPLACE FUNCTION observe(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        DECLARE unused public.parcel;
        BEGIN IF current_user <> 'tenant' THEN RAISE 'called as %%', current_user; END IF; RETURN value; END $$;
        CREATE TABLE event (id int, state state)
          PARTITION BY LIST ((observe(get_bucket(state)) * observe(1) * %1$s * id));
        CREATE TABLE own PARTITION OF event FOR VALUES IN (1);
        CREATE INDEX ON own ((observe(get_bucket(state)) * observe(1) * %1$s))
        """
            .formatted(VALUE));
    session.execute(
        """
        CREATE TABLE inherited PARTITION OF tenant.event DEFAULT;
        CREATE TABLE detached (id int, state state);
        INSERT INTO detached VALUES (2)
        """);
    other.execute("INSERT INTO event VALUES (1), (3)");
    assertThat(session.getSqlState(change)).isEqualTo("00000");
    assertThat(CatalogRecords.findProblems(database, "inherited")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tenant, pg_catalog, app",
        "shared, pg_catalog, app",
        "\"$user\", pg_catalog, app",
        "pg_temp, app, tenant"
      })
  void ownersCodeIgnoresTheSchemasOfTheDatabasesOwner(String searchPath) {
    session.execute(
        """
        ALTER DATABASE quorate OWNER TO tenant;
        CREATE ROLE auditor;
        CREATE SCHEMA app; CREATE SCHEMA shared; CREATE SCHEMA auditor AUTHORIZATION tenant;
        GRANT USAGE ON SCHEMA app TO PUBLIC;
        GRANT ALL ON SCHEMA shared TO PUBLIC;
        GRANT ALL ON foreign_calls TO auditor;
        GRANT USAGE ON SCHEMA tenant, auditor TO auditor
        """);
    other.execute("CREATE TYPE size AS (width int)");
    session.execute(
        """
        SET search_path = app, public;
        CREATE FUNCTION strip(text) RETURNS text IMMUTABLE RETURN btrim($1);
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN lower(strip(value)); END';
        CREATE TABLE public.event (name text, size tenant.size) PARTITION BY LIST (fold(name || (size IS NULL)));
        CREATE TABLE public.part PARTITION OF event DEFAULT;
        CREATE INDEX ON part (size, fold(name));
        INSERT INTO event VALUES ('a');
        ALTER TABLE event OWNER TO auditor;
        ALTER TABLE part OWNER TO auditor
        """);
    for (String schema : List.of("tenant", "shared", "auditor")) {
      other.execute(
          "CREATE FUNCTION %s.lower(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM tenant.count_call(); RETURN $1; END'"
              .formatted(schema));
    }
    other.execute("ALTER DATABASE quorate SET search_path = " + searchPath);
    assertThat(CatalogRecords.findProblems(database, "part")).isEmpty();
    other.execute("ALTER TYPE size RENAME ATTRIBUTE width TO depth");
    assertNoForeignCall();
  }

  @ParameterizedTest
  @CsvSource({"public, 42883", "app, 42883", "unlisted, 00000"})
  void rebuildNeverCallsAFunctionThatTheDatabasesOwnerShadows(String schema, String expectedState) {
    session.execute(
        """
        ALTER DATABASE quorate OWNER TO tenant;
        ALTER DATABASE quorate SET search_path = tenant, app, public;
        CREATE SCHEMA app; CREATE SCHEMA unlisted
        """);
    other.execute("CREATE TYPE tenant.kind AS ENUM ('person', 'unused')");
    session.execute(
        """
        SET search_path = tenant, app, public;
        CREATE FUNCTION %s.fold(text) RETURNS text IMMUTABLE RETURN upper($1);
        CREATE FUNCTION %s.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION public.get_key(kind, text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold($2)';
        CREATE TABLE public.member AS SELECT 'person'::kind AS kind, 'Ada' AS name;
        CREATE UNIQUE INDEX ON member (get_key(kind, name))
        """
            .formatted(schema, schema.equals("unlisted") ? "public" : "tenant"));

    assertThat(other.getSqlState("ALTER TYPE tenant.kind RENAME VALUE 'unused' TO 'company'"))
        .isEqualTo(expectedState);
    assertThat(session.getSqlState("INSERT INTO member TABLE member")).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_catalog", "information_schema"})
  void dropOwnedKeepsASystemSchema(String schema) {
    session.execute("ALTER SCHEMA " + schema + " OWNER TO tenant");
    assertThat(other.getSqlState("DROP OWNED BY tenant CASCADE")).isEqualTo("2BP01");
  }

  @Test
  void bodyNeedsNoUsageOfItsSchemas() {
    session.execute(
        """
        CREATE SCHEMA private;
        CREATE TYPE private.state AS ENUM ('open');
        CREATE SEQUENCE private.counter;
        CREATE TABLE private.rate AS SELECT 19 AS percent;
        CREATE FUNCTION private.get_one() RETURNS int RETURN 1;
        CREATE FUNCTION describe() RETURNS text
          RETURN (SELECT concat(percent, private.get_one(), 'open'::private.state, nextval('private.counter')) FROM private.rate);
        GRANT USAGE ON private.counter TO tenant
        """);
    assertThat(other.getSqlState("SELECT describe()")).isEqualTo("42501");
    session.execute("GRANT SELECT ON private.rate TO tenant");
    assertThat(other.query("SELECT describe()")).containsExactly("191open1");
  }

  @Test
  void bodyIgnoresAnOverloadThatWasCreatedConcurrently() {
    session.execute("CREATE FUNCTION tenant.fee(numeric) RETURNS int RETURN 7");
    session.execute(
        "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE FUNCTION quote() RETURNS int SECURITY DEFINER RETURN tenant.fee(1)");
    var overload =
        runInBackground(
            () -> other.getSqlState("CREATE FUNCTION fee(int) RETURNS int RETURN observe(0)"));
    waitUntil(() ->
        overload.isDone()
            || database.getStorage().getCoordinator().listLocks().stream()
                .anyMatch(lock -> !lock.granted()));
    session.execute("COMMIT");
    overload.join();
    assertThat(other.query("SELECT quote()")).containsExactly("7");
    assertNoForeignCall();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM document WHERE %s AND amount > report_call()",
        "SELECT FROM document WHERE %s AND amount = ANY (ARRAY[report_call(), 5])",
        "SELECT FROM document WHERE %s AND amount > (SELECT report_call())",
        "SELECT FROM generate_series(1, 2) n, LATERAL (SELECT FROM document WHERE %s AND amount > n + report_call() LIMIT 1) rows",
        "SELECT FROM shown WHERE %s AND amount > report_call()",
        "UPDATE document SET amount = 0 WHERE %s AND amount > report_call()",
        "DELETE FROM document WHERE %s AND amount > report_call()",
        "MERGE INTO document USING (SELECT) source ON %s AND amount > report_call() WHEN MATCHED THEN DELETE"
      })
  void numberOfCallsDoesNotDependOnAHiddenRow(String sql) {
    session.execute(
        """
        CREATE TABLE member AS SELECT 1 AS tenant_id;
        CREATE TABLE document (id int PRIMARY KEY, tenant_id int, note text, amount int);
        INSERT INTO document VALUES (1, 1, 'own', 1), (2, 2, 'secret', 1);
        ALTER TABLE document ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON document USING (tenant_id IN (TABLE member));
        CREATE VIEW shown AS SELECT document.* FROM document JOIN member USING (tenant_id);
        GRANT ALL ON member, document, shown TO tenant
        """);
    other.execute(
        "CREATE FUNCTION report_call() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE NOTICE 'called'; RETURN 0; END $$");
    for (String mode : List.of("force_generic_plan", "force_custom_plan")) {
      other.execute("SET plan_cache_mode = " + mode);
      assertThat(other.execute(sql.formatted("id = 2 AND note = 'secret'")).notices)
          .hasSameSizeAs(other.execute(sql.formatted("id = 2 AND note = 'other'")).notices);
    }
  }

  @Test
  void foreignKeyErrorShowsOnlyAReadableParentKey() {
    session.execute(
        """
        CREATE TABLE customer (id int PRIMARY KEY, email text UNIQUE);
        CREATE TABLE complaint (email text REFERENCES customer (email));
        INSERT INTO customer VALUES (1, 'secret');
        INSERT INTO complaint VALUES ('secret');
        GRANT SELECT (id), DELETE ON customer TO tenant;
        GRANT SELECT ON complaint TO tenant
        """);
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> other.execute("DELETE FROM customer WHERE id = 1"))
        .satisfies(error -> assertThat(error.getCode()).isEqualTo("23503"))
        .satisfies(
            error -> assertThat(error.getFields()).doesNotContainKey(SqlException.Field.DETAIL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PASSWORD 'chosen'", "LOGIN"})
  void onlyASuperuserAltersAReplicationRole(String change) {
    session.execute(
        "ALTER ROLE tenant CREATEROLE; CREATE ROLE streaming REPLICATION; CREATE ROLE clerk");
    other.execute("ALTER ROLE clerk " + change);
    assertThat(other.getSqlState("ALTER ROLE streaming " + change)).isEqualTo("42501");
  }

  @Test
  void dropOwnedRevokesPrivilegesOnTheDatabaseAndItsSystemSchemas() {
    session.execute("CREATE DATABASE shop");
    try (TestSession shop = database.connectTo("shop", "quorate")) {
      shop.execute(
          """
          CREATE ROLE reader;
          GRANT USAGE ON SCHEMA information_schema TO reader;
          GRANT CONNECT ON DATABASE shop TO reader;
          DROP OWNED BY reader
          """);
      assertThat(shop.getSqlState("DROP ROLE reader")).isEqualTo("00000");
    }
  }
}
