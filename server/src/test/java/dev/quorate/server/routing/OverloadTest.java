package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hundreds of clients write one row. */
@Timeout(60)
class OverloadTest {
  private static final int CLIENT_COUNT = 600;
  private static final String UPDATE = "UPDATE t SET v = v + 1 WHERE k = 1";

  private final List<WireClient> clients = new ArrayList<>();
  private TestCluster cluster;
  private Connection other;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, NodeConfig.Secrets.NONE, 2 * CLIENT_COUNT);
    other = cluster.connect(COORDINATOR);
    execute(other, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(new WireClient(cluster.getPort(index % 2 == 0 ? FOLLOWER : COORDINATOR)));
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (WireClient client : clients) {
      client.close();
    }
    other.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void queueOfSlowHoldersIsRefusedWithoutEffect(String isolation) throws Exception {
    // The queue would take two minutes.
    sendToAll(
        "SET quorate.local_execution = off; BEGIN ISOLATION LEVEL %s; %s; SELECT pg_sleep(0.2); COMMIT"
            .formatted(isolation, UPDATE));

    assertMostAreRefused();
  }

  @Test
  void queryThatWritesThroughAFunctionIsRefusedToo() throws Exception {
    execute(other, "CREATE FUNCTION increment() RETURNS void LANGUAGE sql AS '" + UPDATE + "'");
    sendToAll(
        "SET quorate.local_execution = off; BEGIN; SELECT increment(); SELECT pg_sleep(0.2); COMMIT");

    assertMostAreRefused();
  }

  @Test
  void waiterBehindALongQueueIsRefusedEarly() throws Exception {
    queueOfSlowHoldersIsRefusedWithoutEffect("READ COMMITTED");
    try (Connection holder = cluster.connect(COORDINATOR);
        Connection last = cluster.connect(FOLLOWER)) {
      execute(holder, "BEGIN; SELECT FROM t FOR UPDATE");
      for (WireClient client : clients.subList(0, 8)) {
        client.add('Q', "ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; " + UPDATE).flush();
      }
      waitUntil(() -> countLockWaits() == 8);

      // The first 8 are refused after 1,700 ms.
      assertThatThrownBy(() -> execute(last, UPDATE))
          .hasMessageFindingMatch("the statement waited ([0-9]{3}|1[0-6][0-9]{2}) ms");
    }
  }

  @Test
  void earlyRefusalsDoNotProlongTheOverload() throws Exception {
    List<WireClient> idleClients = new ArrayList<>();
    try (Connection holder = cluster.connect(COORDINATOR);
        Connection last = cluster.connect(FOLLOWER)) {
      for (int index = 0; index < 520; index++) {
        idleClients.add(new WireClient(cluster.getPort(FOLLOWER)));
        idleClients
            .getLast()
            .add('Q', "SET quorate.local_execution = off; BEGIN; SELECT FROM t")
            .flush();
        idleClients.getLast().readUntil('Z');
      }
      queueOfSlowHoldersIsRefusedWithoutEffect("READ COMMITTED");
      execute(holder, "BEGIN; SELECT FROM t FOR UPDATE");
      for (WireClient client : idleClients.subList(0, 8)) {
        client.add('Q', "ROLLBACK; SET lock_timeout = '1h'; BEGIN; " + UPDATE).flush();
      }
      waitUntil(() -> countLockWaits() == 8);

      // No attempt takes a second, so the overload ends after 10 s, and the timeout applies.
      execute(last, "SET statement_timeout = 600");
      String state;
      do {
        state = catchThrowableOfType(SQLException.class, () -> execute(last, UPDATE)).getSQLState();
      } while (state.equals("53000") && !Thread.currentThread().isInterrupted());
      assertThat(state).isEqualTo("57014");
    } finally {
      clients.addAll(idleClients);
    }
  }

  @Test
  void thinkTimeIsNoOverload() throws Exception {
    sendToAll("SET quorate.local_execution = off; BEGIN; SELECT FROM t");
    readReplies();
    Thread.sleep(1_000);
    for (WireClient client : clients.subList(0, 25)) {
      client.query("COMMIT");
      Thread.sleep(100);
    }
    try (Connection holder = cluster.connect(COORDINATOR);
        Connection last = cluster.connect(FOLLOWER)) {
      execute(holder, "BEGIN; SELECT FROM t FOR UPDATE");
      for (WireClient client : clients.subList(0, 8)) {
        client.add('Q', "SET lock_timeout = '1h'; BEGIN; " + UPDATE).flush();
      }
      waitUntil(() -> countLockWaits() == 8);

      execute(last, "SET statement_timeout = 1500");
      TestCluster.assertSqlState("57014", () -> execute(last, UPDATE));
    }
  }

  private void assertMostAreRefused() throws Exception {
    List<String> replies = readReplies();
    long commitCount = replies.stream().filter(reply -> reply.contains("C(COMMIT)")).count();
    assertThat(commitCount).isBetween(1L, CLIENT_COUNT / 4L);
    assertThat(replies).allMatch(reply -> reply.contains("C(COMMIT)") || reply.contains("53000"));
    assertThat(queryValue(other, "SELECT v FROM t")).isEqualTo(String.valueOf(commitCount));
  }

  @Test
  void queueBehindAnIdleHolderWaits() throws Exception {
    execute(other, "BEGIN; SELECT FROM t FOR UPDATE");
    sendToAll(UPDATE);
    Thread.sleep(3_000);
    execute(other, "COMMIT");

    assertThat(readReplies()).allMatch(reply -> reply.contains("C(UPDATE 1)"));
  }

  @Test
  void clientsThatFallIdleTogetherDeferTheirLocksUntilTheyAreFew() throws Exception {
    sendToAll("SET quorate.local_execution = always; BEGIN; " + UPDATE);
    readReplies();
    // The first few of each node take their locks after a second.
    waitUntil(() -> countLockWaits() > 0);
    Thread.sleep(500);
    assertThat(countLockWaits()).isLessThan(CLIENT_COUNT / 2);

    waitUntil(() -> countLockWaits() == CLIENT_COUNT - 1);
  }

  private int countLockWaits() throws Exception {
    return Integer.parseInt(
        queryValue(other, "SELECT count(*) FROM quorate_activity WHERE wait_event = 'tuple'"));
  }

  private void sendToAll(String sql) throws IOException {
    for (WireClient client : clients) {
      client.add('Q', sql).flush();
    }
  }

  private List<String> readReplies() throws IOException {
    List<String> replies = new ArrayList<>();
    for (WireClient client : clients) {
      replies.add(client.readUntil('Z'));
    }
    return replies;
  }
}
