package dev.quorate.cluster.admin;

import static dev.quorate.cluster.CommandResult.runQuorate;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
class DisasterRecoveryIT {
  private static final int LEARNER_ID = 4;
  private static final String INSERT =
      "INSERT INTO item VALUES (pg_current_xact_id()::text::int8) RETURNING id";

  @TempDir Path directory;

  @Test
  void learnerBecomesANewClusterThatReportsNoFalseOutcome() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      cluster.start(LEARNER_ID);
      runCommand(cluster, "member", "add", "4", getAddress(cluster, LEARNER_ID)).assertSuccess();
      runSql(cluster, 1, "CREATE TABLE item (id int8 PRIMARY KEY)");
      String rolledBackId = rollBackTransaction(cluster);
      runSql(cluster, 1, "SELECT quorate_switchover()");
      Instant startTime = Instant.now();
      String keptId = runSql(cluster, 1, INSERT);
      Instant endTime = Instant.now();
      cluster.waitUntilCaughtUp();
      cluster.kill(LEARNER_ID);
      String lostId = runSql(cluster, 1, INSERT);
      runSql(cluster, 1, "SELECT quorate_switchover()");
      String lostIdOfLaterTerm = runSql(cluster, 1, INSERT);
      cluster.getNodeIds().forEach(cluster::kill);

      CommandResult preview = runRecover(cluster);
      assertThat(preview.exitCode()).isNotZero();
      assertThat(
              Instant.parse(
                  findGroup("transaction " + keptId + " at LSN \\d+, at (\\S+)\\.", preview)))
          .isBetween(startTime, endTime);
      assertThat(runRecover(cluster, "--confirm-lsn=1").output())
          .contains("no cluster was created");
      createCluster(cluster);

      // This is the state after an interruption just before the last step.
      Files.createFile(cluster.getDataDirectory(LEARNER_ID).resolve("recovery-incomplete"));
      cluster.start(LEARNER_ID);
      assertThat(cluster.getProcess(LEARNER_ID).waitFor()).isNotZero();
      assertThat(AdminCommands.readLog(cluster, LEARNER_ID)).contains("was interrupted");
      cluster.kill(LEARNER_ID);
      String clusterId = createCluster(cluster);

      cluster.start(LEARNER_ID);
      cluster.waitUntilCaughtUp();
      assertThat(cluster.getStatus(LEARNER_ID).orElseThrow().clusterId()).isEqualTo(clusterId);
      assertThat(runSql(cluster, LEARNER_ID, "SELECT string_agg(id::text, ',') FROM item"))
          .isEqualTo(keptId);
      assertThat(Long.parseLong(runSql(cluster, LEARNER_ID, INSERT)))
          .isGreaterThan(Long.parseLong(lostIdOfLaterTerm));

      addMember(cluster, 1);
      waitUntil(
          () -> AdminCommands.readLog(cluster, 1).contains("belongs to cluster " + clusterId));
      assertThat(cluster.getStatus(1).orElseThrow().ready()).isFalse();
      cluster.kill(1);
      runOnSurvivor(cluster, "member", "remove", "1");
      for (int nodeId = 2; nodeId <= 3; nodeId++) {
        cluster.wipe(nodeId);
        addMember(cluster, nodeId);
        runOnSurvivor(cluster, "member", "promote", "" + nodeId);
      }
      cluster.waitUntilCaughtUp();
      runOnSurvivor(cluster, "verify");
      cluster.kill(LEARNER_ID);
      cluster.waitUntilCaughtUp();

      assertThat(runSql(cluster, 2, "SELECT count(*) FROM item")).isEqualTo("2");
      assertThat(queryOutcome(cluster, rolledBackId)).isEqualTo("aborted");
      assertThat(queryOutcome(cluster, keptId)).isEqualTo("committed");
      assertThat(queryOutcome(cluster, lostId)).isNull();
      assertThat(queryOutcome(cluster, lostIdOfLaterTerm)).isNull();
    }
  }

  private static String rollBackTransaction(LocalCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      try (ResultSet row = statement.executeQuery(INSERT)) {
        row.next();
        return row.getString(1);
      }
    }
  }

  private static String queryOutcome(LocalCluster cluster, String transactionId)
      throws SQLException {
    return runSql(cluster, 2, "SELECT pg_xact_status('" + transactionId + "')");
  }

  /** Returns the new cluster ID. */
  private static String createCluster(LocalCluster cluster) throws Exception {
    String lsn = findGroup("add --confirm-lsn (\\d+)", runRecover(cluster));
    return findGroup("New cluster ID: (\\w+)", runRecover(cluster, "--confirm-lsn=" + lsn));
  }

  private static CommandResult runRecover(LocalCluster cluster, String... options)
      throws Exception {
    String dataOption = "--data-dir=" + cluster.getDataDirectory(LEARNER_ID);
    return runQuorate(
        Stream.concat(Stream.of("recover", "--new-cluster", dataOption), Stream.of(options))
            .toArray(String[]::new));
  }

  private static void addMember(LocalCluster cluster, int nodeId) throws Exception {
    cluster.start(nodeId, "--cluster=4=" + getAddress(cluster, LEARNER_ID));
    runOnSurvivor(cluster, "member", "add", "" + nodeId, getAddress(cluster, nodeId));
  }

  private static void runOnSurvivor(LocalCluster cluster, String... arguments) throws Exception {
    String hostsOption = "--hosts=127.0.0.1:" + cluster.getSqlPort(LEARNER_ID);
    runQuorate(Stream.concat(Stream.of(arguments), Stream.of(hostsOption)).toArray(String[]::new))
        .assertSuccess();
  }

  private static String findGroup(String pattern, CommandResult result) {
    Matcher matcher = Pattern.compile(pattern).matcher(result.output());
    assertThat(matcher.find()).as("%s in %s", pattern, result).isTrue();
    return matcher.group(1);
  }

  private static String getAddress(LocalCluster cluster, int nodeId) {
    return "127.0.0.1:" + cluster.getPeerPort(nodeId);
  }
}
