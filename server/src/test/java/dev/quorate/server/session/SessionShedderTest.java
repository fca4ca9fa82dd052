package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Shedding;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SessionShedderTest {
  @Test
  void slowNodeReleasesItsLocksAndRefusesLoginsUntilItRecovers(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient healthy = new WireClient(cluster.getPort(COORDINATOR));
        WireClient holder = new WireClient(cluster.getPort(FOLLOWER));
        WireClient idle = new WireClient(cluster.getPort(FOLLOWER))) {
      healthy.query("CREATE TABLE account (id int PRIMARY KEY, balance int)");
      healthy.query("INSERT INTO account VALUES (1, 0)");
      holder.query("SET quorate.local_execution = off; BEGIN; UPDATE account SET balance = 10");

      cluster.getNode(FOLLOWER).slowReason = "this node is slow";

      assertThat(healthy.query("UPDATE account SET balance = balance + 1 RETURNING balance"))
          .contains("D(1)");
      assertThat(holder.readUntil('Z')).isEqualTo("E(57P01) EOF");
      assertThat(idle.readUntil('Z')).isEqualTo("E(57P01) EOF");
      TestCluster.assertSqlState("57P03", () -> cluster.connect(FOLLOWER));

      cluster.getNode(FOLLOWER).slowReason = null;

      try (Connection connection = cluster.connect(FOLLOWER)) {
        assertThat(TestCluster.queryValue(connection, "SELECT balance FROM account"))
            .isEqualTo("1");
      }
    }
  }

  @Test
  void slowNodeWhoseSymptomHasGoneKeepsItsSessions(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient holder = new WireClient(cluster.getPort(FOLLOWER))) {
      holder.query("CREATE TABLE account (id int PRIMARY KEY)");
      holder.query("SET quorate.local_execution = off; BEGIN; INSERT INTO account VALUES (1)");

      cluster.getNode(FOLLOWER).shedding = Shedding.NONE;
      cluster.getNode(FOLLOWER).slowReason = "this node is slow";

      assertThat(holder.query("SELECT pg_sleep(0.5); COMMIT")).endsWith("C(COMMIT) Z(I)");
      TestCluster.assertSqlState("57P03", () -> cluster.connect(FOLLOWER));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "FULL, 1, 0, 0, 100, 2",
    "FULL, 1, 0, 150, 100, 150",
    "FULL, 1, 0, 3000, 2000, 200",
    "FULL, 1, 700, 3000, 2000, 100",
    "FULL, 1, 0, 3000, 27000, 600",
    "FULL, 3, 0, 3000, 2000, 600",
    "FULL, 3, 0, 0, 5000, 300",
    "THROTTLED, 1, 0, 3000, 27000, 25"
  })
  void quotaOfTheFirstStepsOnEightCores(
      Shedding shedding,
      int stepCount,
      int holderCount,
      int activeCount,
      int idleCount,
      int expectedQuota) {
    assertThat(
            SessionShedder.computeQuota(
                shedding,
                8,
                stepCount,
                SessionShedder.STEP_COUNT,
                new SessionShedder.SessionCounts(holderCount, activeCount, idleCount)))
        .isEqualTo(expectedQuota);
  }
}
