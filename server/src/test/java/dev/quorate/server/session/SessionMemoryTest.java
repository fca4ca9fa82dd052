package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SessionMemoryTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private WireClient connect() throws IOException {
    return new WireClient(cluster.getPort(FOLLOWER));
  }

  private double getUsedBytes() {
    return cluster
        .getNode(FOLLOWER)
        .getMeterRegistry()
        .get("quorate.sessions.memory")
        .gauge()
        .value();
  }

  @Test
  void statementThatSessionsShareCountsOnce() throws IOException {
    String query = "SELECT '" + "x".repeat(10_000) + "'";
    try (WireClient first = connect();
        WireClient second = connect()) {
      first.parse("s", query).sync();
      double firstBytes = getUsedBytes();
      second.parse("s", query).sync();

      assertThat(firstBytes).isGreaterThan(query.length());
      assertThat(getUsedBytes()).isBetween(firstBytes + 1, firstBytes + 1_000);
    }
  }

  @Test
  void portalsBeyondTheNodeLimitAreRefused() throws IOException {
    assertThat(bindUntilRefused("DELETE FROM item WHERE payload = $1")).isEqualTo("E(53200) Z(E)");
  }

  /**
   * A query starts at its Bind, which also takes from the budget that this process's nodes share.
   */
  @Test
  void suspendedQueriesBeyondTheNodeLimitAreRefused() throws IOException {
    assertThat(bindUntilRefused("SELECT length($1::bytea)"))
        .isIn("E(53200) Z(E)", "2 E(53200) Z(E)");
  }

  /** Returns the transcript of the first refused portal, and asserts that a rollback frees all. */
  private String bindUntilRefused(String sql) throws IOException {
    byte[] value = "x".repeat(16 << 20).getBytes(StandardCharsets.UTF_8);
    long maxPortalCount = Runtime.getRuntime().maxMemory() / 8 / value.length;
    try (WireClient client = connect()) {
      client.query("CREATE TABLE item (payload bytea)");
      client.query("BEGIN");
      client.parse("s", sql).sync();
      String transcript = "2 Z(T)";
      for (int count = 0; transcript.equals("2 Z(T)"); count++) {
        assertThat(count).isLessThanOrEqualTo((int) maxPortalCount);
        client.add('B', "p" + count, "s", (short) 0, (short) 1, value.length, value, (short) 0);
        transcript = client.sync();
      }

      client.query("ROLLBACK; DEALLOCATE s");
      assertThat(getUsedBytes()).isZero();
      return transcript;
    }
  }

  @Test
  void disconnectReleasesEverything() throws Exception {
    try (WireClient client = connect()) {
      client.query("DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 200000)");
      client.query("BEGIN; PREPARE p AS SELECT $1::int");
      client.parse("s", "SELECT generate_series(1, 10)").bind("named", "s").execute("named", 1);
      client.parse("", "SELECT '" + "x".repeat(20_000) + "'").bind("", "").sync();
      assertThat(getUsedBytes()).isGreaterThan(500_000);
    }

    waitUntil(() -> getUsedBytes() == 0);
  }

  @Test
  void largeValuesAndResultsAreRefusedWhileOthersHoldTheBudget() throws IOException {
    String largeValue = "SELECT length(repeat('x', 200000))";
    try (WireClient client = connect()) {
      try (MemoryReservation others =
          MemoryBudget.PROCESS.createReservation(MemoryUse.STATEMENTS, null)) {
        others.forceResize(MemoryBudget.PROCESS.getCapacityBytes());

        assertThat(client.query(largeValue)).isEqualTo("E(53200) Z(I)");
        assertThat(client.query("SELECT generate_series(1, 100000)")).isEqualTo("E(53200) Z(I)");
        assertThat(client.query("SELECT 1")).isEqualTo("T D(1) C(SELECT 1) Z(I)");
      }
      assertThat(client.query(largeValue)).isEqualTo("T D(200000) C(SELECT 1) Z(I)");
    }
  }
}
