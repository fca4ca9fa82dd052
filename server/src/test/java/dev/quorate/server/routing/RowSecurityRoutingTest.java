package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Policies hold on every route, with the role and the settings that each statement had. */
class RowSecurityRoutingTest extends ScriptedClusterTest {
  private static final String SCHEMA =
      """
      CREATE ROLE tenant;
      CREATE TABLE stock (id int PRIMARY KEY, site int, amount int);
      INSERT INTO stock VALUES (1, 1, 0), (2, 2, 0);
      GRANT ALL ON stock TO tenant;
      ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON stock USING (site = current_setting('app.site')::int)
      """;

  @CartesianTest
  void replayUsesTheSettingOfEachStatement(
      @CartesianTest.Values(strings = {"always", "off"}) String localExecution,
      @CartesianTest.Values(
              strings = {"SET LOCAL app.site = %d", "SELECT set_config('app.site', '%d', true)"})
          String setSite) {
    ClientConnection session = beginTransaction(localExecution, "SERIALIZABLE");
    for (int site : new int[] {1, 2}) {
      session.query(setSite.formatted(site));
      assertThat(session.query("UPDATE stock SET amount = amount + site WHERE id = " + site))
          .isEqualTo("C(UPDATE 1)");
    }
    if (localExecution.equals("always") && setSite.startsWith("SET")) {
      // The coordinator must now execute the statements again.
      queryInOtherSession("UPDATE stock SET amount = amount + 10");
    }
    session.query("SET LOCAL ROLE quorate");

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(queryInOtherSession("SELECT max(amount) - min(amount) FROM stock"))
        .startsWith("D(1)");
  }

  @CartesianTest
  void writeDoesNotCommitAfterItsRowHasBeenHidden(
      @CartesianTest.Values(
              strings = {
                "UPDATE stock SET site = 2",
                "ALTER POLICY own ON stock USING (false)",
                "DROP POLICY own ON stock"
              })
          String change,
      @CartesianTest.Values(strings = {"always", "off"}) String localExecution,
      @CartesianTest.Values(strings = {"SERIALIZABLE", "READ COMMITTED"}) String isolation) {
    ClientConnection session = beginTransaction(localExecution, isolation);
    session.query("SELECT FROM stock");
    assertThat(queryInOtherSession(change)).startsWith("C(");
    session.query("UPDATE stock SET amount = 1 WHERE id = 1");
    session.query("COMMIT");

    assertThat(queryInOtherSession("SELECT max(amount) FROM stock")).startsWith("D(0)");
  }

  private ClientConnection beginTransaction(String localExecution, String isolation) {
    ClientConnection session = connect(FOLLOWER);
    session.query(SCHEMA);
    session.query(
        "SET quorate.local_execution = " + localExecution + "; SET app.site = 1; SET ROLE tenant");
    session.query("BEGIN ISOLATION LEVEL " + isolation);
    return session;
  }
}
