package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.listFollowerIds;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.server.NodeStatus;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceIT {
  @TempDir Path directory;

  @Test
  void switchoverAndRollingRestartFailNoTransactionOnOtherNodes() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory);
        PairWriters writers = new PairWriters(cluster, List.of(1, 1, 2, 2, 3, 3))) {
      int successorId = listFollowerIds(cluster).getLast();
      runCommand(cluster, "switchover", "--to=" + successorId).assertSuccess();
      assertThat(cluster.waitForCoordinator()).isEqualTo(successorId);
      writers.waitForCommits();
      assertThat(writers.getFailures()).isEmpty();

      for (int nodeId : cluster.getNodeIds()) {
        runSql(cluster, nodeId, "SELECT quorate_switchover(" + nodeId + ")");
        int failureCount = writers.getFailures().size();
        cluster.stop(nodeId);
        writers.waitForCommits();
        cluster.start(nodeId);
        cluster.waitUntilCaughtUp();
        writers.waitForCommits();
        assertThat(writers.getFailures().stream().skip(failureCount))
            .allMatch(failure -> failure.nodeId() == nodeId);
      }

      assertThat(runCommand(cluster, "verify").assertSuccess()).contains("identical");
      for (int nodeId : cluster.getNodeIds()) {
        PairWriters.assertStored(cluster, nodeId, writers.getAcknowledgedIds());
      }
    }
  }

  @Test
  void replacesTheCoordinatorsMachineUnderLoad() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      int oldId = cluster.waitForCoordinator();
      List<Integer> keptIds = listFollowerIds(cluster);
      try (PairWriters writers = new PairWriters(cluster, keptIds)) {
        cluster.start(4);
        String address = "127.0.0.1:" + cluster.getPeerPort(4);
        runCommand(cluster, "member", "replace", "" + oldId, "4", address).assertSuccess();
        cluster.kill(oldId);
        assertThat(
                runCommand(cluster, "member", "replace", "" + oldId, "4", address).assertSuccess())
            .contains("already a voter");
        writers.waitForCommits();
        assertThat(writers.getFailures()).isEmpty();
        assertThat(cluster.getStatus(4).orElseThrow().members())
            .extracting(NodeStatus.Member::nodeId, NodeStatus.Member::voter)
            .containsExactly(
                tuple(keptIds.get(0), true), tuple(keptIds.get(1), true), tuple(4, true));

        cluster.kill(keptIds.getFirst()); // The quorum now needs the new node.
        writers.waitForCommits();
        PairWriters.assertStored(cluster, 4, writers.getAcknowledgedIds());
        assertThat(runCommand(cluster, "verify").exitCode()).isEqualTo(1);
      }
    }
  }

  @Test
  void showsOpenTransactionsAndRefusesBadRequests() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      int followerId = listFollowerIds(cluster).getFirst();
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY); CREATE USER reader");
      try (Connection connection = cluster.connect(1);
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN; INSERT INTO item VALUES (1)");
        runSql(cluster, 1, "INSERT INTO item VALUES (2)");
        String activeId =
            runSql(
                cluster,
                followerId,
                "SELECT transaction_id FROM quorate_transactions WHERE status = 'active'");
        assertThat(runSql(cluster, followerId, "SELECT DISTINCT transaction_id FROM quorate_locks"))
            .isNotNull()
            .isEqualTo(activeId);
      }
      try (Connection connection = cluster.connect(followerId);
          Statement statement = connection.createStatement()) {
        statement.execute("SELECT pg_advisory_lock(1)");
        try (ResultSet status =
            statement.executeQuery("SELECT quorate_status()::json ->> 'node_id'")) {
          status.next();
          assertThat(status.getInt(1))
              .as("the node of a lock holder's status")
              .isEqualTo(followerId);
        }
        statement.execute("SELECT pg_advisory_unlock(1)");
        connection.setAutoCommit(false);
        statement.execute("SELECT quorate_status()");
        statement.execute("SELECT quorate_switchover(" + listFollowerIds(cluster).getLast() + ")");
        statement.execute("INSERT INTO item VALUES (3)");
        connection.commit();
      }
      assertThat(runSql(cluster, 1, "SELECT max(id) FROM item")).isEqualTo("3");
      assertThatThrownBy(() -> runSql(cluster, followerId, "SELECT quorate_switchover(9)"))
          .hasMessageContaining("node 9 is not an available voter");
      assertThatThrownBy(() -> runSql(cluster, followerId, "SELECT quorate_add_learner(4, 'host')"))
          .hasMessageContaining("HOST:PORT");
      assertThatThrownBy(
              () -> runSql(cluster, followerId, "SELECT quorate_add_learner(0, 'localhost:1')"))
          .hasMessageContaining("node ID 0");
      String usedAddress = "127.0.0.1:" + cluster.getPeerPort(2);
      assertThat(runCommand(cluster, "member", "add", "4", usedAddress).output())
          .contains("node 2 is already a member at " + usedAddress);
      String silentAddress = "127.0.0.1:" + cluster.getPeerPort(4);
      assertThat(
              runCommand(cluster, "member", "replace", "2", "4", silentAddress, "--timeout=3")
                  .output())
          .contains("node 4 does not answer at " + silentAddress);
      String backupId = runSql(cluster, followerId, "SELECT quorate_start_backup()");
      assertThat(runSql(cluster, followerId, "SELECT quorate_read_backup('" + backupId + "')"))
          .as("a format version that older backup commands refuse")
          .startsWith("\\x00000005");
      String readerUrl = cluster.getJdbcUrl(1).replace("user=quorate", "user=reader");
      try (Connection connection = DriverManager.getConnection(readerUrl);
          Statement statement = connection.createStatement()) {
        assertThatThrownBy(() -> statement.execute("SELECT quorate_start_backup()"))
            .hasMessageContaining("must be superuser");
      }
      runSql(
          cluster, 1, "CREATE TABLE label AS SELECT md5(n::text) FROM generate_series(1, 10000) n");
      runSql(
          cluster,
          1,
          "CREATE INDEX ON label (md5); ALTER DATABASE quorate SET statement_timeout = 1");
      assertThat(runCommand(cluster, "verify").output()).contains("All indexes");
      cluster.checkNoNodeExited();
    }
  }
}
