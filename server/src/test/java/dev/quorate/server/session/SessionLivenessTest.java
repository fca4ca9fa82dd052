package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A session answers its client, whatever it was waiting for. */
class SessionLivenessTest extends WireSessionTest {
  @Test
  void largeStatementIsReadWhileDeferredLocksAreTaken() throws Exception {
    String update = "UPDATE account SET balance = balance + 1 WHERE id = 1";
    client.query("CREATE TABLE account (id int PRIMARY KEY, balance int)");
    client.query("INSERT INTO account VALUES (1, 0)");
    try (WireClient holder = connect()) {
      holder.query("SET quorate.local_execution = off; BEGIN; " + update);
      client.query("SET quorate.local_execution = always; BEGIN; " + update);
      waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
      client.add('Q', "SELECT length('" + "x".repeat(500_000) + "')").readUntil('S');
      holder.query("COMMIT");
      assertThat(client.readUntil('Z')).isEqualTo("T D(500000) C(SELECT 1) Z(T)");
    }
  }

  @Test
  void terminationDuringCopyIsReported() throws IOException {
    client.add('Q', "COPY item FROM STDIN").readUntil('G');
    queryInOtherSession(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'COPY%'");
    assertThat(client.readUntil('Z')).isEqualTo("E(57P01) EOF");
  }
}
