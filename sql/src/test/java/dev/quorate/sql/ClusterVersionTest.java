package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.ddl.CatalogUpgrade;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.type.Resources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVersionTest {
  @Test
  void functionKeepsItsOidOfVersion3(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      assertThat(session.query("SELECT 'to_regproc'::regproc::oid")).containsExactly("8067");
      assertThat(session.query("SELECT 8060::regprocedure"))
          .containsExactly("col_description(oid,integer)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW report AS SELECT added_function(id) FROM host",
        "CREATE INDEX ON host (added_function(id))",
        "ALTER TABLE host ALTER id SET DEFAULT added_function(1)",
        "ALTER TABLE host ADD CHECK (added_function(id) > 0)"
      })
  void definitionWithANewFunctionNeedsVersion4(String statement, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V3)) {
      database.addExtension(
          new Extension() {
            @Override
            public void defineFunctions(FunctionRegistry.Builder builder) {
              builder.define("added_function(int4) int4").asUnary((_, value) -> value);
            }
          });
      try (TestSession session = database.connect()) {
        session.execute(
            "CREATE TABLE host (id int PRIMARY KEY CHECK (abs(id) + 1 > 0)); SELECT added_function(1)");
        session.execute("CREATE VIEW relation AS SELECT relname FROM pg_class");
        assertThat(session.getSqlState(statement)).isEqualTo("0A000");
        database.raiseClusterVersion();
        assertThat(session.getSqlState(statement)).isEqualTo("00000");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TYPE pair AS (first int, second int)",
        "CREATE DOMAIN positive AS int",
        "CREATE TYPE band AS RANGE (subtype = float8)",
        "CREATE TABLE audit (old_row host)",
        "ALTER TABLE host ADD flags bit(2)",
        "ALTER TABLE host ADD periods daterange[]",
        "ALTER TABLE host ADD CHECK ('[1,5)'::int4range @> id)",
        "CREATE VIEW report AS SELECT B'1' AS flag",
        "ALTER TABLE host ADD EXCLUDE (id WITH =)",
        "CREATE INDEX ON host USING gin (tags)",
        "CREATE INDEX ON host USING brin (id)",
        "CREATE MATERIALIZED VIEW report AS SELECT id FROM host",
        "CREATE POLICY own ON host USING (id > 0)",
        "GRANT SELECT (id) ON host TO PUBLIC",
        "CREATE VIEW report AS SELECT id FROM host WITH CHECK OPTION",
        "SET DateStyle = 'ISO, DMY'",
        "SELECT set_config('client_encoding', 'LATIN1', false)",
        "ALTER ROLE quorate SET DateStyle = German",
        "CREATE ROLE exporter IN ROLE pg_monitor",
        "CREATE EXTENSION pgcrypto"
      })
  void newKindOfObjectNeedsVersion4(String statement, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V3);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE host (id int PRIMARY KEY, tags text[])");
      assertThat(session.getSqlState(statement)).isIn("0A000", "42704");
      database.raiseClusterVersion();
      assertThat(session.getSqlState(statement)).isEqualTo("00000");
    }
  }

  /** The expected OIDs are the rows of pg_type at c8213dc3 that have an array type. */
  @Test
  void onlyTheTypesOfVersion3CanBeStoredAtVersion3(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V3);
        TestSession session = database.connect()) {
      List<String> storableOids = new ArrayList<>();
      for (String oid :
          session.query(
              "SELECT oid FROM pg_type WHERE typarray <> 0 AND typtype NOT IN ('p', 'c') ORDER BY 1")) {
        String name = session.query("SELECT format_type(" + oid + ", NULL)").getFirst();
        String sqlState = session.getSqlState("CREATE TABLE t%s (c %s)".formatted(oid, name));
        assertThat(session.getSqlState("CREATE TABLE a%s (c %s[])".formatted(oid, name)))
            .as(name)
            .isEqualTo(name.endsWith("vector") ? "0A000" : sqlState);
        if (sqlState.equals("00000") && !name.endsWith("vector")) {
          storableOids.add(oid);
        }
      }
      assertThat(String.join(" ", storableOids))
          .isEqualTo(
              "16 17 18 19 20 21 23 24 25 26 28 114 650 700 701 869 1033 1042 1043 1082 1083 1114 1184 1186 1266 1700 2202 2203 2204 2205 2206 2950 3802 4089 4096 5069");
    }
  }

  @Test
  void raiseFromVersion4ChangesNoValueAndKeepsIndexesInUse(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V4);
        TestSession session = database.connect()) {
      session.execute(
          """
          CREATE TABLE fee (amount numeric, tax numeric(10, 2) GENERATED ALWAYS AS (amount / 10) STORED);
          CREATE INDEX fee_double ON fee ((amount * 2));
          INSERT INTO fee SELECT n + 0.67 FROM generate_series(25, 1000) n;
          ALTER TABLE fee ALTER tax TYPE numeric(12, 4)
          """);
      String query = "SELECT tax FROM fee WHERE amount * 2 = 51.34";

      database.raiseClusterVersion();

      assertThat(session.query("EXPLAIN " + query)).asString().contains("fee_double");
      database.migrate();
      assertThat(session.query(query)).containsExactly("2.5700");
    }
  }

  /** Stored views refer to system relations by OID. Those from 15900 on belong to the server. */
  @Test
  void systemRelationKeepsItsOidOfVersion3(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      assertThat(session.query("SELECT oid || ':' || relname FROM pg_class"))
          .containsAll(
              Resources.readWords(CatalogUpgrade.class, "version-3-relations.txt").stream()
                  .filter(entry -> !entry.startsWith("159"))
                  .map(entry -> entry.substring(0, entry.lastIndexOf(':')))
                  .toList());
    }
  }
}
