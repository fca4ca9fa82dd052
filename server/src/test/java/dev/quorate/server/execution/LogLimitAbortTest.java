package dev.quorate.server.execution;

import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestPorts;
import dev.quorate.server.bootstrap.Node;
import dev.quorate.server.session.WireClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LogLimitAbortTest {
  /** 1 MB that the log cannot compress. */
  private static final String RANDOM_TEXT =
      "(SELECT string_agg(encode(sha512(random()::text::bytea), 'base64'), '') FROM generate_series(1, 11236))";

  @Test
  void limitRollsBackAnIdleTransactionButNoBulkLoad(@TempDir Path directory) throws Exception {
    int sqlPort = TestPorts.findFreePort();
    NodeConfig config =
        new NodeConfig(
            1,
            directory,
            Map.of(1, InetSocketAddress.createUnresolved("127.0.0.1", TestPorts.findFreePort())),
            InetAddress.getLoopbackAddress(),
            sqlPort,
            TestPorts.findFreePort(),
            true,
            32 << 20,
            10,
            ReplicaSettings.DEFAULTS.withCatchUp(CatchUpSettings.ofFixedRetention(0, 32 << 20)),
            NodeConfig.Secrets.NONE,
            Placement.NONE);
    try (Node node = Node.start(config)) {
      waitUntil(() -> node.getStatus().ready());
      try (WireClient holder = new WireClient(sqlPort);
          WireClient writer = new WireClient(sqlPort)) {
        writer.query("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1)");
        holder.query("BEGIN; INSERT INTO t VALUES (2)");
        writer.query("UPDATE t SET note = '' WHERE id = 1");
        long heldLsn = node.getStatus().lastLsn();
        for (int index = 0; index < 48; index++) {
          assertThat(writer.query("UPDATE t SET note = " + RANDOM_TEXT))
              .isEqualTo("C(UPDATE 1) Z(I)");
        }

        waitUntil(() -> node.getStatus().firstLsn() > heldLsn);
        assertThat(holder.query("COMMIT")).isEqualTo("E(53100) Z(I)");
        assertThat(holder.query("SELECT id FROM t")).isEqualTo("T D(1) C(SELECT 1) Z(I)");

        holder.query("BEGIN; INSERT INTO t VALUES (2)");
        assertThat(
                holder.query(
                    "CREATE TABLE loaded AS SELECT "
                        + RANDOM_TEXT
                        + " FROM generate_series(1, 60)"))
            .isEqualTo("C(SELECT 60) Z(T)");
        Thread.sleep(200); // The limit is checked every 50 ms.
        assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
      }
    }
  }
}
