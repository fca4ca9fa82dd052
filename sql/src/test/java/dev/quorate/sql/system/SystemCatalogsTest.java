package dev.quorate.sql.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real clients' queries are compared with PostgreSQL in the cluster tests. */
class SystemCatalogsTest {
  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createSchema(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute(
        """
        CREATE SCHEMA "Freight";
        CREATE TYPE "Freight".state AS ENUM ('open');
        CREATE TABLE "Freight".parent (id serial PRIMARY KEY, state "Freight".state DEFAULT 'open');
        CREATE TABLE child (removed int, id int REFERENCES "Freight".parent CHECK (id > 0), label text);
        ALTER TABLE child DROP removed;
        CREATE VIEW labels AS SELECT label FROM child;
        CREATE USER reader PASSWORD 'secret';
        GRANT SELECT ON labels TO reader;
        """);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @Test
  void readsEveryRelation() {
    List<String> names = session.query("SELECT oid::regclass FROM pg_class WHERE oid < 16384");
    assertThat(names).contains("pg_class", "information_schema.columns");
    for (String name : names) {
      String columnCount =
          Integer.toString(session.execute("SELECT * FROM " + name).columns.size());
      assertThat(
              session.query(
                  "SELECT count(*) FROM pg_attribute WHERE attrelid = '" + name + "'::regclass"))
          .containsExactly(columnCount);
    }
  }

  @Test
  void showsUncommittedDdlOnlyToItsTransaction() {
    String count = "SELECT count(*) FROM pg_class WHERE relname = 'pending'";
    session.execute("BEGIN; CREATE TABLE pending (id int)");
    try (TestSession other = database.connect()) {
      assertThat(session.query(count)).containsExactly("1");
      assertThat(other.query(count)).containsExactly("0");
    }
    session.execute("ROLLBACK");
    assertThat(session.query(count)).containsExactly("0");
  }

  @Test
  void qualifiesNamesOutsideSearchPath() {
    String defaults = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum";
    assertThat(session.query(defaults))
        .containsExactly(
            "nextval('\"Freight\".parent_id_seq'::regclass)", "'open'::\"Freight\".state");
    session.execute("SET search_path = \"Freight\"");
    assertThat(session.query(defaults))
        .containsExactly("nextval('parent_id_seq'::regclass)", "'open'::state");
    assertThat(
            session.query(
                "SELECT concat_ws(' ', 'public.child'::regclass, 'state[]'::regtype, to_regclass('child'))"))
        .containsExactly("public.child state[]");
  }

  @Test
  void printsViewThatIsValidAfterRenames() {
    session.execute("ALTER TABLE child RENAME label TO title; ALTER TABLE child RENAME TO item");
    assertThat(session.query("SELECT pg_get_viewdef('labels')"))
        .containsExactly(" SELECT child.label\n   FROM item child(id, label);");
  }

  @Test
  void printsViewThatExcludesLaterColumns() {
    session.execute(
        "CREATE VIEW everything AS SELECT * FROM child; ALTER TABLE child ADD later int");
    assertThat(session.query("SELECT pg_get_viewdef('everything')"))
        .containsExactly(" SELECT child.id,\n    child.label\n   FROM child;");
  }

  @Test
  void resolvesNamesThatOtherClientsSend() {
    assertThat(session.query("SELECT 'quorate.public.child'::regclass")).containsExactly("child");
    assertThat(session.getSqlState("SELECT * FROM other.public.child")).isEqualTo("0A000");
    assertThat(
            session.query(
                "SELECT typinput = 'array_in(cstring,oid,integer)'::regprocedure FROM pg_type WHERE typname = '_int4'"))
        .containsExactly("t");
    assertThat(
            session.query(
                "SELECT prorettype::regtype FROM pg_proc WHERE oid = 'abs(bigint)'::regprocedure"))
        .containsExactly("bigint");
  }

  @Test
  void appliesPrivileges() {
    try (TestSession reader = database.connect("reader")) {
      assertThat(reader.getSqlState("SELECT rolpassword FROM pg_authid")).isEqualTo("42501");
      assertThat(reader.query("SELECT rolpassword FROM pg_roles WHERE rolname = 'reader'"))
          .containsExactly("********");
      assertThat(
              reader.query(
                  "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"))
          .containsExactly("labels");
      assertThat(
              reader.query(
                  "SELECT has_table_privilege('labels', p) FROM unnest('{select,insert}'::text[]) p"))
          .containsExactly("t", "f");
      assertThat(reader.getSqlState("DELETE FROM pg_class")).isIn("42501", "42809");
    }
    assertThat(session.query("SELECT relacl FROM pg_class WHERE relname = 'labels'"))
        .containsExactly("{quorate=arwdDxt/quorate,reader=r/quorate}");
  }

  @Test
  void systemViewsKeepTheOidsThatStoredViewsReferTo() {
    assertThat(session.query("SELECT 'information_schema.triggers'::regclass::oid"))
        .containsExactly("13126");
  }

  @Test
  void dumpNamesTheUuidFunctionThatNeedsNoExtension() {
    session.execute(
        "CREATE TABLE ticket (id uuid DEFAULT uuid_generate_v4()); CREATE VIEW fresh AS SELECT uuid_generate_v4()");
    String query =
        "SELECT pg_get_expr(adbin, adrelid), pg_get_viewdef('public.fresh') FROM pg_attrdef WHERE adrelid = 'public.ticket'::regclass";
    assertThat(session.query(query))
        .containsExactly("uuid_generate_v4()| SELECT uuid_generate_v4() AS uuid_generate_v4;");
    session.execute("SELECT set_config('search_path', '', false)");
    assertThat(session.query(query))
        .containsExactly("gen_random_uuid()| SELECT gen_random_uuid() AS uuid_generate_v4;");
    session.execute("RESET search_path");
  }

  @Test
  void indexStatisticsListEachIndex() {
    session.execute(
        "CREATE TABLE token (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), code int UNIQUE)");
    assertThat(
            session.query("SELECT indexrelname FROM pg_stat_user_indexes WHERE relname = 'token'"))
        .containsExactlyInAnyOrder("token_pkey", "token_code_key");
  }

  @Test
  void viewKeepsTheColumnsOfTheRowTypeThatItExpands() {
    session.execute("CREATE TABLE shape (id int)");
    assertThat(
            session.getSqlState(
                "CREATE VIEW shaped AS SELECT * FROM json_populate_record(NULL::shape, '{}')"))
        .isEqualTo("00000");
    session.execute("ALTER TABLE shape ADD COLUMN added int");
    assertThat(session.query("SELECT to_json(shaped) FROM shaped"))
        .containsExactly("{\"id\":null}");
  }

  @Test
  void everyIndexKeyHasAnOperatorClass() {
    session.execute(
        """
        CREATE TYPE grade AS ENUM ('a');
        CREATE TABLE keyed (a int, b varchar(5), c grade, d text[], e cidr, UNIQUE (a, b, c, d, e))
        """);
    assertThat(
            session.query(
                """
                SELECT opcname FROM pg_index JOIN pg_opclass c ON c.oid = ANY (indclass)
                WHERE indrelid = 'keyed'::regclass
                """))
        .containsExactlyInAnyOrder("int4_ops", "text_ops", "enum_ops", "array_ops", "inet_ops");
  }
}
