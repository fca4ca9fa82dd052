package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Builds beside a writer of the table that they read, which commits before they do. */
class BusySourceTest extends ScriptedClusterTest {
  private static final String INSERT = "INSERT INTO source DEFAULT VALUES";

  static final List<String> BUILDS =
      List.of(
          "REFRESH MATERIALIZED VIEW summary",
          "REFRESH MATERIALIZED VIEW CONCURRENTLY summary",
          "REFRESH MATERIALIZED VIEW report",
          "DO 'BEGIN REFRESH MATERIALIZED VIEW summary; END'",
          "CREATE MATERIALIZED VIEW duplicate AS TABLE source",
          "CREATE TABLE duplicate AS TABLE source",
          "CREATE UNLOGGED TABLE duplicate AS TABLE source",
          "SELECT * INTO duplicate FROM source",
          "CREATE TABLE published.duplicate AS TABLE source");

  private ClientConnection session;

  @BeforeEach
  void createSource() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE source (id serial PRIMARY KEY, amount int DEFAULT 0);
        INSERT INTO source DEFAULT VALUES;
        CREATE FUNCTION to_cents(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 100';
        CREATE MATERIALIZED VIEW summary AS TABLE source;
        CREATE UNIQUE INDEX ON summary (id);
        CREATE SCHEMA published;
        CREATE PUBLICATION changes FOR TABLES IN SCHEMA published;
        CREATE MATERIALIZED VIEW report AS SELECT to_cents(amount) FROM source
        """);
  }

  @ParameterizedTest
  @FieldSource("BUILDS")
  void readCommittedBuildCommits(String buildSql) {
    assertThat(commitBesideInsert("READ COMMITTED", buildSql)).isEqualTo("C(COMMIT)");
  }

  @ParameterizedTest
  @FieldSource("BUILDS")
  void serializableBuildIsValidated(String buildSql) {
    assertThat(commitBesideInsert("SERIALIZABLE", buildSql)).isEqualTo("E(40001)");
  }

  @Test
  void serializableBuildOfATemporaryTableCommits() {
    assertThat(commitBesideInsert("SERIALIZABLE", "CREATE TEMP TABLE duplicate AS TABLE source"))
        .isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT count(*) FROM duplicate")).startsWith("D(1)");
  }

  private String commitBesideInsert(String isolation, String buildSql) {
    assertThat(session.query("BEGIN ISOLATION LEVEL " + isolation + "; " + buildSql))
        .doesNotContain("E(");
    queryInOtherSession(INSERT);
    return session.query("COMMIT");
  }
}
