package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DatabaseTest {
  private static final String HAS_SCHEMA_USAGE =
      "SELECT has_schema_privilege('biller', 'information_schema', 'USAGE')";

  private TestDatabase database;
  private TestSession admin;
  private TestSession billing;

  @BeforeEach
  void createDatabase(@TempDir Path directory) {
    database = new TestDatabase(directory);
    admin = database.connect();
    admin.execute("CREATE ROLE biller LOGIN; CREATE DATABASE billing OWNER biller");
    billing = database.connectTo("billing", "biller");
  }

  @AfterEach
  void closeDatabase() {
    billing.close();
    admin.close();
    database.close();
  }

  @Test
  void equalStatementsUseTheirOwnDatabase() {
    admin.execute("CREATE TABLE item (id int); INSERT INTO item VALUES (1)");
    billing.execute("CREATE TABLE item (id text); INSERT INTO item VALUES ('b')");
    for (int round = 0; round < 3; round++) {
      assertThat(admin.query("SELECT current_database(), * FROM item"))
          .containsExactly("quorate|1");
      assertThat(billing.query("SELECT current_database(), * FROM item"))
          .containsExactly("billing|b");
      database.switchEngine();
    }
    assertThat(billing.query("SELECT billing.public.item.id FROM billing.public.item"))
        .containsExactly("b");
    for (String sql :
        List.of(
            "SELECT * FROM quorate.public.item",
            "SELECT quorate.public.item.id FROM item",
            "SELECT 'quorate.public.item'::regclass",
            "SELECT quorate.pg_catalog.abs(1)",
            "CREATE TABLE quorate.public.other ()")) {
      assertThat(billing.getSqlState(sql)).as(sql).isEqualTo("0A000");
    }
  }

  @Test
  void oidsOfAnotherDatabaseRevealNothing() {
    admin.execute(
        "CREATE SEQUENCE counter; GRANT ALL ON counter TO PUBLIC; CREATE VIEW secret AS SELECT 42; COMMENT ON VIEW secret IS 'text'");
    String view = admin.query("SELECT 'secret'::regclass::oid").getFirst();
    assertThat(
            billing.query(
                "SELECT %1$s::regclass, pg_get_viewdef(%1$s), obj_description(%1$s), (SELECT count(*) FROM pg_class WHERE oid = %1$s)"
                    .formatted(view)))
        .containsExactly(view + "|NULL|NULL|0");
    assertThat(
            billing.getSqlState(
                "SELECT nextval("
                    + admin.query("SELECT 'counter'::regclass::oid").getFirst()
                    + ")"))
        .startsWith("42");
  }

  @Test
  void rolesAndTheirCommentsAreShared() {
    admin.execute("CREATE ROLE reader; COMMENT ON ROLE reader IS 'reads'");
    billing.execute(
        "CREATE TABLE item (); GRANT SELECT ON item TO reader; COMMENT ON DATABASE billing IS 'bills'");
    database.failOver();
    for (TestSession session : List.of(admin, billing)) {
      assertThat(session.query("SELECT description FROM pg_shdescription ORDER BY 1"))
          .containsExactly("bills", "reads");
    }
    assertThat(admin.getSqlState("DROP ROLE reader")).isEqualTo("2BP01");
    admin.execute(
        "ALTER DATABASE billing SET work_mem = '9MB'; DROP DATABASE billing; DROP ROLE reader, biller");
    database.switchEngine();
    assertThat(
            admin.query(
                "SELECT (SELECT count(*) FROM pg_shdescription), (SELECT count(*) FROM pg_db_role_setting)"))
        .containsExactly("0|0");
  }

  @Test
  void advisoryLocksAndIdempotencyKeysBelongToOneDatabase() {
    try (TestSession other = database.connectTo("billing", "quorate")) {
      admin.execute("SELECT pg_advisory_lock(1), quorate_set_idempotency_key('k')");
      assertThat(other.query("SELECT pg_try_advisory_lock(1), quorate_idempotency_status('k')"))
          .containsExactly("t|not committed");
      assertThat(billing.query("SELECT pg_try_advisory_lock(1)")).containsExactly("f");
    }
  }

  @Test
  void schemaChangesOfOtherDatabasesNeitherWaitNorConflict() {
    admin.execute("BEGIN; SELECT count(*) FROM pg_type; SELECT to_regclass('item')");
    billing.execute("CREATE TABLE item ()");
    admin.execute("CREATE TABLE other (); COMMIT");
    admin.execute("BEGIN; CREATE SCHEMA ledger");
    billing.execute("SET lock_timeout = '5s'; CREATE SCHEMA ledger");
    admin.execute("COMMIT");
    assertThat(billing.query("SELECT relname FROM pg_class WHERE oid >= 16384"))
        .containsExactly("item");
  }

  @Test
  void dropFreesTheRowsAndFailsARemainingSession() {
    billing.execute(
        "CREATE TABLE item (id int UNIQUE); INSERT INTO item SELECT generate_series(1, 100)");
    billing.execute("BEGIN; SELECT count(*) FROM item");
    admin.execute("DROP DATABASE billing; CREATE DATABASE billing");
    assertThat(billing.getSqlState("INSERT INTO item VALUES (0); COMMIT")).isIn("3D000", "40001");
    billing.execute("ROLLBACK");
    assertThat(billing.getSqlState("CREATE SCHEMA other")).isEqualTo("3D000");
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    assertThat(
            reader.<Boolean>runStatement(() -> {
              try (KeyCursor cursor =
                  reader.scanWithoutValidation(
                      KeySpace.DATA.getPrefix(0), KeySpace.DATA.getEnd(), false)) {
                return cursor.next();
              }
            }))
        .isFalse();
    reader.rollback().join();
  }

  @Test
  void dropWaitsForAnOpenSchemaChangeAndRemovesItsObjects() throws Exception {
    billing.execute("BEGIN; CREATE SCHEMA late");
    CompletableFuture<?> drop =
        CompletableFuture.runAsync(() -> admin.execute("DROP DATABASE billing"));
    while (database.countLockWaiters() == 0 && !drop.isDone()) {
      Thread.sleep(1);
    }
    billing.execute("COMMIT");
    drop.join();
    database.failOver();
    admin.execute("DROP ROLE biller");
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    assertThat(
            reader
                .runStatement(() -> database.getEngine().getCatalog(reader))
                .inDatabase(billing.getState().getDatabaseOid())
                .listOwnObjects())
        .isEmpty();
    reader.rollback().join();
  }

  @Test
  void copyContinuesItsOwnSequencesAndRowIds() {
    billing.execute(
        "CREATE TABLE item (id serial); INSERT INTO item DEFAULT VALUES; CREATE TABLE keyed (id int UNIQUE); INSERT INTO keyed VALUES (1)");
    admin.execute("CREATE DATABASE copy TEMPLATE billing");
    try (TestSession copy = database.connectTo("copy", "biller")) {
      for (TestSession session : List.of(copy, billing)) {
        session.execute("INSERT INTO item DEFAULT VALUES");
        assertThat(session.query("SELECT id FROM item ORDER BY id")).containsExactly("1", "2");
        assertThat(session.getSqlState("INSERT INTO keyed VALUES (1)")).isEqualTo("23505");
      }
    }
    billing.execute("CREATE TABLE pointer (target regclass[])");
    assertThat(admin.getSqlState("CREATE DATABASE second TEMPLATE billing")).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW source AS SELECT 'item'::regclass; CREATE TABLE pointer (target source[])",
        "CREATE TABLE pointer AS SELECT 'item'::regclass::oid",
        "CREATE DOMAIN id AS oid; CREATE TABLE pointer AS SELECT ARRAY['item'::regclass::oid::id]",
        "CREATE MATERIALIZED VIEW pointer AS SELECT tableoid AS target FROM item",
        "ALTER TABLE item ADD target oid GENERATED ALWAYS AS (tableoid) STORED"
      })
  void templateWithStoredOidsIsRefused(String definition) {
    billing.execute("CREATE TABLE item AS SELECT 1 AS id; " + definition);
    assertThat(admin.getSqlState("CREATE DATABASE second TEMPLATE billing")).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT billing.public.get_one()",
        "SELECT id FROM ONLY Billing . public.item",
        "SELECT id FROM\"billing\".public.item",
        "SELECT billing.public.item.id FROM item",
        "SELECT billing.public.item.* FROM billing.public.item",
        "SELECT 1::billing.public.code::int",
        "SELECT billing.id FROM item AS billing"
      })
  void definitionThatNamesItsDatabaseWorksInACopy(String query) {
    billing.execute(
        """
        CREATE TABLE item AS SELECT 1 AS id; CREATE DOMAIN code AS int;
        CREATE FUNCTION get_one() RETURNS int RETURN 1;
        CREATE FUNCTION get_id() RETURNS int RETURN (%1$s); CREATE VIEW report AS %1$s
        """
            .formatted(query));
    admin.execute("CREATE DATABASE copy TEMPLATE billing OWNER biller");
    try (TestSession copy = database.connectTo("copy", "biller")) {
      assertThat(copy.query("SELECT get_id(), * FROM report")).containsExactly("1|1");
      copy.execute(
          "CREATE VIEW restored AS " + copy.query("SELECT pg_get_viewdef('report')").getFirst());
      assertThat(copy.getSqlState("CREATE VIEW other AS SELECT billing.public.item.id FROM item"))
          .isEqualTo("0A000");
    }
  }

  @Test
  @ExpectedToFail("A rename of a role rewrites only the definitions of its session's database")
  void roleConstantFollowsARenameFromAnotherDatabase() {
    admin.execute("CREATE ROLE clerk");
    billing.execute("CREATE VIEW report AS SELECT 'clerk'::regrole");
    admin.execute("ALTER ROLE clerk RENAME TO former; CREATE ROLE clerk");

    assertThat(billing.query("SELECT regrole::text FROM report")).containsExactly("former");
  }

  @Test
  @ExpectedToFail("Only the names in a copied definition denote the copies")
  void numericConstantDenotesTheCopyOfItsSequence() {
    billing.execute("CREATE SEQUENCE counter");
    String oid = billing.query("SELECT 'counter'::regclass::oid").getFirst();
    billing.execute("CREATE FUNCTION get_next() RETURNS int8 RETURN nextval('%s')".formatted(oid));
    admin.execute("CREATE DATABASE copy TEMPLATE billing");
    try (TestSession copy = database.connectTo("copy", "biller")) {
      assertThat(copy.getSqlState("SELECT get_next()")).isEqualTo("00000");
    }
  }

  @Test
  void oidColumnWithoutValuesIsCopied() {
    billing.execute("CREATE TABLE audit (target oid) PARTITION BY LIST (target)");
    billing.execute("CREATE TABLE audit_rest PARTITION OF audit DEFAULT");
    billing.execute("CREATE TABLE former AS SELECT 1 AS id, 1::oid; ALTER TABLE former DROP oid");
    admin.execute("CREATE DATABASE second TEMPLATE billing");
    try (TestSession copy = database.connectTo("second", "biller")) {
      assertThat(copy.query("SELECT count(*) FROM audit")).containsExactly("0");
    }
  }

  @Test
  void copyKeepsTextThatResemblesAStoredCall() {
    billing.execute("CREATE FUNCTION echo(text) RETURNS text RETURN $1");
    String name = "pg_routine_" + billing.query("SELECT 'echo'::regproc::oid").getFirst();
    billing.execute(
        """
        CREATE TYPE label AS ENUM ('%1$s');
        CREATE VIEW item AS SELECT 1 AS "it's", echo('''%1$s.echo()') AS %1$s, echo('%1$s')::label
        """
            .formatted(name));
    admin.execute("CREATE DATABASE second TEMPLATE billing");
    try (TestSession copy = database.connectTo("second", "biller")) {
      assertThat(copy.query("SELECT " + name + ", echo FROM item"))
          .containsExactly("'" + name + ".echo()|" + name);
    }
  }

  @Test
  void privilegesOfASystemSchemaBelongToOneDatabase() {
    admin.execute("REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC");
    assertThat(billing.getSqlState("TABLE information_schema.tables")).isEqualTo("00000");

    admin.execute("GRANT USAGE ON SCHEMA information_schema TO PUBLIC; CREATE ROLE auditor");
    try (TestSession operator = database.connectTo("billing", "quorate")) {
      operator.execute("REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC");
      operator.execute("GRANT USAGE ON SCHEMA information_schema TO auditor");
      operator.execute("COMMENT ON SCHEMA information_schema IS 'restricted'");
      admin.execute("ALTER DATABASE billing CONNECTION LIMIT 50");
      assertThat(billing.getSqlState("TABLE information_schema.tables")).isEqualTo("42501");
      assertThat(admin.query(HAS_SCHEMA_USAGE)).containsExactly("t");
      assertThat(admin.getSqlState("DROP ROLE auditor")).isEqualTo("2BP01");
      operator.execute("DROP OWNED BY auditor; DROP ROLE auditor");
    }
  }

  @Test
  void copyHasThePrivilegesOfItsTemplatesSystemSchemas() {
    try (TestSession operator = database.connectTo("template1", "quorate")) {
      operator.execute("REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC");
    }
    admin.execute("CREATE DATABASE restricted");
    try (TestSession operator = database.connectTo("restricted", "quorate")) {
      assertThat(operator.query(HAS_SCHEMA_USAGE)).containsExactly("f");
    }
    assertThat(billing.query(HAS_SCHEMA_USAGE)).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quorate", "billing"})
  void reassignedDatabasePassesOnItsPublicSchema(String databaseName) {
    try (TestSession operator = database.connectTo(databaseName, "quorate")) {
      operator.execute("CREATE ROLE successor; REASSIGN OWNED BY biller TO successor");
    }
    assertThat(billing.query("SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'public'"))
        .containsExactly("successor");
  }

  @Test
  void dropOwnedKeepsThePublicSchemaOfTheDatabasesOwner() {
    try (TestSession operator = database.connectTo("billing", "quorate")) {
      operator.execute("CREATE TABLE foreign_item ()");
    }
    billing.execute("CREATE TABLE own_item (); DROP OWNED BY biller CASCADE");
    assertThat(billing.query("SELECT relname FROM pg_class WHERE oid >= 16384"))
        .containsExactly("foreign_item");
    billing.execute("CREATE TABLE own_item ()");
  }

  @Test
  void ownerOfADatabaseOwnsItsPublicSchema() {
    admin.execute("CREATE ROLE successor; ALTER DATABASE billing OWNER TO successor");
    assertThat(billing.getSqlState("CREATE TABLE item ()")).isEqualTo("42501");
    assertThat(billing.query("SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'public'"))
        .containsExactly("successor");
    billing.execute("CREATE TEMPORARY TABLE first ()");
    admin.execute("REVOKE TEMP ON DATABASE billing FROM PUBLIC");
    assertThat(billing.getSqlState("CREATE TEMPORARY TABLE second ()")).isEqualTo("42501");
    assertThat(admin.query("SELECT datacl FROM pg_database WHERE datname = 'billing'"))
        .containsExactly("{=c/successor,successor=CTc/successor}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          quorate | CREATE DATABASE billing | 42P04
          quorate | CREATE DATABASE other TEMPLATE missing | 3D000
          quorate | CREATE DATABASE other LOCALE 'de_DE.UTF-8' | 0A000
          quorate | CREATE DATABASE other ENCODING 'LATIN1' | 0A000
          quorate | CREATE DATABASE other OWNER biller OWNER biller | 42601
          quorate | CREATE DATABASE other CONNECTION LIMIT -2 | 22023
          quorate | BEGIN; CREATE DATABASE other | 25001
          quorate | BEGIN; DROP DATABASE postgres | 25001
          quorate | DROP DATABASE template1 | 42809
          quorate | DROP DATABASE billing | 55006
          quorate | DROP DATABASE quorate | 0A000
          quorate | DROP DATABASE missing | 3D000
          quorate | ALTER DATABASE billing RENAME TO other | 0A000
          quorate | ALTER DATABASE postgres RENAME TO billing | 42P04
          quorate | ALTER DATABASE billing ALLOW_CONNECTIONS false | 22023
          quorate | ALTER DATABASE billing TEMPLATE template0 | 42601
          biller | CREATE DATABASE other | 42501
          biller | DROP DATABASE postgres | 42501
          biller | ALTER DATABASE postgres CONNECTION LIMIT 0 | 42501
          maker | CREATE DATABASE other TEMPLATE billing | 42501
          maker | CREATE DATABASE other OWNER biller | 42501
          """)
  void refusesStatement(String user, String sql, String expectedState) {
    admin.execute("CREATE ROLE maker CREATEDB");
    try (TestSession session = database.connectTo("billing", user)) {
      assertThat(session.getSqlState(sql)).isEqualTo(expectedState);
    }
  }

  @Test
  void clusterVersion3HasOneDatabaseThatEveryRoleMayUse(@TempDir Path directory) {
    try (TestDatabase old = new TestDatabase(directory, ClusterVersion.V3);
        TestSession session = old.connect()) {
      session.execute("CREATE ROLE reader; GRANT ALL ON DATABASE quorate TO reader");
      assertThat(session.getSqlState("CREATE DATABASE other")).isEqualTo("0A000");
      assertThat(session.getSqlState("REVOKE CONNECT ON DATABASE quorate FROM PUBLIC"))
          .isEqualTo("0A000");
      String query =
          "SELECT datacl, has_database_privilege('reader', oid, 'TEMP') FROM pg_database WHERE datname = 'quorate'";
      List<String> expected = session.query(query);
      old.raiseClusterVersion();
      assertThat(session.query(query))
          .isEqualTo(expected)
          .containsExactly("{=Tc/quorate,quorate=CTc/quorate,reader=C/quorate}|t");
      assertThat(session.query("SELECT datname FROM pg_database"))
          .containsExactly("template1", "postgres", "template0", "quorate");
    }
  }

  @Test
  void cascadeInACopyDropsItsOwnPolicyAndMaterializedView() {
    admin.execute(
        """
        CREATE TABLE member (id int);
        CREATE TABLE document (id int);
        CREATE POLICY members ON document USING (id IN (TABLE member));
        CREATE MATERIALIZED VIEW saved AS TABLE member
        """);
    admin.execute("CREATE DATABASE copy TEMPLATE quorate");
    String query = "SELECT (SELECT count(*) FROM pg_policies), (SELECT count(*) FROM pg_matviews)";
    try (TestSession copy = database.connectTo("copy", "quorate")) {
      copy.execute("DROP TABLE member CASCADE");
      assertThat(copy.query(query)).containsExactly("0|0");
    }
    assertThat(admin.query(query)).containsExactly("1|1");
  }
}
