package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Builds that must not fail from the writers of the table that they read. */
class BusySourceTest extends ScriptedClusterTest {
  private static final String INSERT = "INSERT INTO source DEFAULT VALUES";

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
        CREATE MATERIALIZED VIEW report AS SELECT to_cents(amount) FROM source
        """);
  }

  @Test
  void refreshCommits() {
    assertBuildCommits("REFRESH MATERIALIZED VIEW summary");
  }

  @Test
  void createTableAsCommits() {
    assertBuildCommits("CREATE TABLE duplicate AS TABLE source");
  }

  @Test
  @ExpectedToFail("Only a statement that is not nested waives its reads")
  void refreshInARoutineCommits() {
    assertBuildCommits("DO 'BEGIN REFRESH MATERIALIZED VIEW summary; END'");
  }

  @Test
  @ExpectedToFail("A volatile function counts as a write, even if it writes nothing")
  void refreshWithAVolatileFunctionCommits() {
    assertBuildCommits("REFRESH MATERIALIZED VIEW report");
  }

  private void assertBuildCommits(String buildSql) {
    session.query("BEGIN; " + buildSql);
    queryInOtherSession(INSERT);

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }
}
