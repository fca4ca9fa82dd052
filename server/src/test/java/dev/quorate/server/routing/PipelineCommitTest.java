package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower's pipeline that ends with COMMIT, which the coordinator may commit at once. */
@Timeout(60)
class PipelineCommitTest {
  private static final String INSERT = "INSERT INTO t VALUES (2)";
  private static final String UPDATE = "UPDATE t SET k = 3 WHERE k = 2";

  private TestCluster cluster;
  private WireClient client;

  @BeforeEach
  void startTransaction(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(FOLLOWER));
    client.query(
        "CREATE TABLE t (k int PRIMARY KEY, parent int REFERENCES t INITIALLY DEFERRED);"
            + " CREATE SEQUENCE s START 10");
    client.query("SELECT nextval('s')");
    assertThat(client.query("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a")).endsWith("Z(T)");
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  private void assertKeys(String expectedKeys) throws IOException {
    assertThat(client.query("SELECT string_agg(k::text, ' ' ORDER BY k) FROM t"))
        .isEqualTo("T D(" + expectedKeys + ") C(SELECT 1) Z(I)");
  }

  /** Returns when the commit record of the pipeline is appended but not durable. */
  private void startStalledCommit(String firstSql, String secondSql) throws Exception {
    cluster.database.setStalled(true);
    client.run(firstSql).run(secondSql).run("COMMIT").add('S').flush();
    waitUntil(() -> cluster.database.getCoordinator().getOpenTransactionCount() == 0);
  }

  private String commitAndLoseChannel(String firstSql, String secondSql) throws Exception {
    startStalledCommit(firstSql, secondSql);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    cluster.database.setStalled(false);
    return client.readUntil('Z');
  }

  @Test
  void commitIsFollowedByTheNextTransaction() throws IOException {
    client.run(INSERT).run(UPDATE).run("COMMIT").run("DELETE FROM t").run("SELECT 1 / 0");
    assertThat(client.sync())
        .isEqualTo(
            "1 2 C(INSERT 0 1) 1 2 C(UPDATE 1) 1 2 C(COMMIT) 1 2 C(DELETE 2) 1 2 E(22012) Z(I)");
    assertKeys("1 3");
  }

  @Test
  void failedStatementPreventsTheCommit() throws IOException {
    assertThat(client.run(INSERT).run(INSERT).run("COMMIT").sync())
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 E(23505) Z(E)");
    client.query("ROLLBACK");
    assertKeys("NULL");
  }

  @Test
  void deferredConstraintFailsTheCommitAndNotTheStatement() throws IOException {
    assertThat(client.run(INSERT).run("INSERT INTO t VALUES (3, 99)").run("COMMIT").sync())
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) 1 2 E(23503) Z(I)");
    assertKeys("NULL");
  }

  @Test
  void commitThatSurvivedItsChannelReportsEveryReply() throws Exception {
    assertThat(commitAndLoseChannel(INSERT, UPDATE))
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 C(UPDATE 1) 1 2 C(COMMIT) Z(I)");
    assertKeys("1 3");
  }

  @Test
  void unpredictedRowCountIsReportedAfterALostChannel() throws Exception {
    assertThat(commitAndLoseChannel(INSERT, "INSERT INTO t VALUES (3), (4)"))
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 C(INSERT 0 2) 1 2 C(COMMIT) Z(I)");
    assertKeys("1 2 3 4");
  }

  @Test
  void sequenceValueIsKeptAfterALostChannel() throws Exception {
    assertThat(commitAndLoseChannel(INSERT, "INSERT INTO t VALUES (nextval('s'))"))
        .endsWith("C(COMMIT) Z(I)");
    assertThat(client.query("SELECT currval('s')")).contains("D(11)");
  }

  @Test
  void lostCommitReportsNoPredictedReply() throws Exception {
    startStalledCommit(INSERT, UPDATE);
    cluster.announceElection(false);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    cluster.failOverTo(COORDINATOR);

    assertThat(client.readUntil('Z')).endsWith("E(40001) Z(E)").doesNotContain("UPDATE");
    client.query("ROLLBACK");
    assertKeys("NULL");
  }

  @Test
  void unknownOutcomeEndsTheTransactionBlock() throws Exception {
    startStalledCommit(INSERT, UPDATE);
    cluster.announceElection(true);

    assertThat(client.readUntil('Z')).endsWith("E(08007) Z(I)").doesNotContain("UPDATE");
  }
}
