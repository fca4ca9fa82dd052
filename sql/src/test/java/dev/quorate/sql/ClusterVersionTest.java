package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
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

  @TempDir Path directory;

  @Test
  void acceptsTheDefinitionsThatEveryReleaseBinds() {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V1);
        TestSession session = database.connect()) {
      assertThat(
              session.getSqlState(
                  """
                  CREATE TABLE host (id serial, token uuid DEFAULT gen_random_uuid(), name text CHECK (trim(name) LIKE 'a%'));
                  CREATE VIEW summary AS
                      SELECT row_number() OVER (), concat(id, name, 1), row_to_json(host), text(id), pg_size_pretty(id), name IS DISTINCT FROM NULL, relname FROM host, pg_class
                  """))
          .isEqualTo("00000");
    }
  }

  @Test
  void version2RefusesADistinctTestOfJson() {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V2);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE event (body json, data bytea CHECK (data LIKE 'a%'))");
      assertThat(
              session.getSqlState("CREATE VIEW v AS SELECT body IS DISTINCT FROM NULL FROM event"))
          .isEqualTo("0A000");
      assertThat(session.getSqlState("SELECT body IS DISTINCT FROM NULL FROM event"))
          .isEqualTo("00000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXCEPT SELECT 9", "INTERSECT SELECT 2"})
  void version2RefusesAViewWithARecursiveReferenceInASetOperation(String operation) {
    String query =
        "WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL (SELECT id + 1 FROM r WHERE id < 4 %s)) TABLE r";
    String definition = "CREATE VIEW v AS " + query.formatted(operation);
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V2);
        TestSession session = database.connect()) {
      assertThat(session.getSqlState(definition)).isEqualTo("0A000");
      session.execute(query.formatted(operation));
      session.execute("CREATE VIEW plain AS " + query.formatted(""));
      database.raiseClusterVersion();
      session.execute(definition);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE device (id int PRIMARY KEY, address inet)",
        "ALTER TABLE host ADD networks cidr[]",
        "CREATE VIEW address AS SELECT name::inet FROM host",
        "CREATE INDEX ON host ((name::inet))",
        "ALTER TABLE host ALTER name SET DEFAULT uuid_generate_v4()",
        "ALTER TABLE host ADD CHECK (name::inet << '10.0.0.0/8')",
        "CREATE VIEW document AS SELECT row_to_json(host, true) FROM host",
        "CREATE VIEW marked AS SELECT jsonb_set_lax('{}', '{a}', '1')",
        "ALTER TABLE host ADD CHECK (name::bytea LIKE 'a%')",
        "CREATE VIEW total AS SELECT DISTINCT sum(random()) FROM host GROUP BY id ORDER BY sum(random())",
        "CREATE VIEW today AS SELECT NULLIF(current_date, localtimestamp)",
        "CREATE TEMP TABLE event (day date CHECK (NULLIF(day, timestamp 'epoch') IS NOT NULL))",
        "CREATE VIEW priority AS VALUES (1) ORDER BY \"*VALUES*\".column1",
        "CREATE VIEW size AS SELECT pg_size_pretty(id::numeric) FROM host",
        "CREATE VIEW overlap AS SELECT (now(), interval '1 day') OVERLAPS (now(), now())",
        "ALTER TABLE host ADD CHECK (name::json IS DISTINCT FROM NULL)",
        "ALTER TABLE host ADD UNIQUE (name) DEFERRABLE",
        "ALTER TABLE host ENABLE ROW LEVEL SECURITY",
        "REVOKE DELETE ON host FROM quorate",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC"
      })
  void refusesWhatAnOlderMemberCannotReadUntilTheVersionIsRaised(String statement) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V1);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE host (id int PRIMARY KEY, name text)");
      assertThat(session.getSqlState(statement)).isEqualTo("0A000");
      database.raiseClusterVersion();
      database.switchEngine();
      assertThat(session.getSqlState(statement)).isEqualTo("00000");
    }
  }
}
