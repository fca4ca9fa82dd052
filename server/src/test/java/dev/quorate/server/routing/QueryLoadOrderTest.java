package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;

/** A build precedes a writer of its source, which precedes a reader that misses the build. */
class QueryLoadOrderTest extends ScriptedClusterTest {
  @Test
  void refreshDoesNotCommitACycle() {
    assertCommitFails("REFRESH MATERIALIZED VIEW summary", "SELECT amount = 0 FROM summary");
  }

  @Test
  void createTableAsDoesNotCommitACycle() {
    assertCommitFails(
        "CREATE TABLE closing AS TABLE source", "SELECT to_regclass('closing') IS NULL");
  }

  private void assertCommitFails(String buildSql, String isMissingSql) {
    ClientConnection builder = connect(FOLLOWER);
    builder.query(
        """
        CREATE TABLE source AS SELECT 0 AS amount;
        CREATE MATERIALIZED VIEW summary AS TABLE source;
        UPDATE source SET amount = 1
        """);
    builder.query("BEGIN; " + buildSql);
    queryInOtherSession("UPDATE source SET amount = 2");
    assertThat(queryInOtherSession("SELECT amount, (%s) FROM source".formatted(isMissingSql)))
        .startsWith("D(2,t)");

    assertThat(builder.query("COMMIT")).isEqualTo("E(40001)");
  }
}
