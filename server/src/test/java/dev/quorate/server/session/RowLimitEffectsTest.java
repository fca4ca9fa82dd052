package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query that ends at its row limit has the effects of the rows that it returned. */
@Timeout(60)
class RowLimitEffectsTest {
  private TestCluster cluster;
  private WireClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(FOLLOWER));
    client.query(
        "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3);"
            + " CREATE SEQUENCE s");
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  private String fetchFirstRow(String sql) throws IOException {
    return client.parse("", sql).bind("", "").execute("", 1).sync();
  }

  @Test
  void settingIsKept() throws IOException {
    assertThat(fetchFirstRow("SELECT set_config('app.tenant', 'b', false)"))
        .isEqualTo("1 2 D(b) s Z(I)");

    assertThat(client.query("SHOW app.tenant")).contains("D(b)");
  }

  @Test
  void settingIsKeptWhenARunningPortalIsClosed() throws IOException {
    client.query("BEGIN");
    fetchFirstRow("SELECT set_config('app.tenant', 'b', false) FROM generate_series(1, 1000000)");

    assertThat(client.query("COMMIT; SHOW app.tenant")).contains("D(b)");
  }

  @Test
  void noticeIsSent() throws IOException {
    assertThat(fetchFirstRow("SELECT pg_advisory_unlock(id) FROM job"))
        .isEqualTo("1 2 D(f) N(01000) s Z(I)");
  }

  @Test
  void laterRowsDrawNoSequenceValues() throws IOException {
    assertThat(fetchFirstRow("SELECT nextval('s') FROM job")).isEqualTo("1 2 D(1) s Z(I)");

    assertThat(client.query("SELECT currval('s'), nextval('s')")).contains("D(1,2)");
  }

  @Test
  void laterRowsTakeNoAdvisoryLocks() throws IOException {
    String claimJobs = "SELECT id FROM job WHERE pg_try_advisory_lock(id)";
    assertThat(fetchFirstRow(claimJobs)).isEqualTo("1 2 D(1) s Z(I)");

    try (WireClient other = new WireClient(cluster.getPort(COORDINATOR))) {
      assertThat(other.query(claimJobs)).isEqualTo("T D(2) D(3) C(SELECT 2) Z(I)");
    }
  }

  @Test
  void laterRowsOfAPortalInABlockDrawNoSequenceValues() throws IOException {
    client.query("BEGIN");
    fetchFirstRow("SELECT nextval('s') FROM job");

    assertThat(client.query("SELECT currval('s')")).contains("D(1)");
  }

  @Test
  void portalInABlockLocksOnlyTheRowsThatAreFetched() throws IOException {
    String claimJobs = "SELECT id FROM job WHERE pg_try_advisory_xact_lock(id)";
    client.query("BEGIN; INSERT INTO job VALUES (4)");
    assertThat(fetchFirstRow(claimJobs)).isEqualTo("1 2 D(1) s Z(T)");
    assertThat(client.execute("", 1).sync()).isEqualTo("D(2) s Z(T)");
    client.query("SELECT 1");

    try (WireClient other = new WireClient(cluster.getPort(COORDINATOR))) {
      assertThat(other.query(claimJobs)).isEqualTo("T D(3) C(SELECT 1) Z(I)");
    }
    assertThat(client.query("COMMIT; SELECT max(id) FROM job")).contains("D(4)");
  }

  @Test
  void pausedPortalLocksOnlyTheRowsThatAreFetched() throws IOException {
    client.query("BEGIN");
    assertThat(fetchFirstRow("SELECT nextval('s') FROM job FOR UPDATE"))
        .isEqualTo("1 2 D(1) s Z(T)");

    try (WireClient other = new WireClient(cluster.getPort(COORDINATOR))) {
      assertThat(other.query("TABLE job FOR UPDATE SKIP LOCKED"))
          .isEqualTo("T D(2) D(3) C(SELECT 2) Z(I)");
    }
  }

  @Test
  void pausedPortalClosesAfterAnUnrelatedSchemaChange() throws IOException {
    client.query("BEGIN; TABLE job");
    fetchFirstRow("SELECT nextval('s') FROM job");
    try (WireClient other = new WireClient(cluster.getPort(COORDINATOR))) {
      other.query("CREATE TABLE unrelated (id int)");
      other.query("INSERT INTO unrelated VALUES (1)");
    }

    assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
  }

  @Test
  void pausedPortalThatHasWrittenClosesUnderLogBackpressure() throws IOException {
    client.query("BEGIN; INSERT INTO job SELECT generate_series(4, 2000)");
    assertThat(
            fetchFirstRow(
                "SELECT quorate_set_idempotency_key('k' || nextval('s')) IS NOT NULL FROM job"))
        .isEqualTo("1 2 D(t) s Z(T)");
    cluster.database.reportBacklogUntil(
        new CompletableFuture<Void>().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS));

    assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    assertThat(client.query("SELECT quorate_idempotency_status('k1')")).contains("D(committed)");
  }

  @Test
  void portalInABlockCanBeReadToItsEnd() throws IOException {
    client.query("BEGIN");
    client.parse("", "SELECT nextval('s') FROM job").bind("", "").execute("", 2).execute("", 2);

    assertThat(client.sync()).isEqualTo("1 2 D(1) D(2) s D(3) C(SELECT 1) Z(T)");
  }

  @Test
  void openPortalDrawsNoSequenceValuesForAnotherStatement() throws IOException {
    client.query("BEGIN");
    client.parse("", "SELECT nextval('s') FROM job").bind("open", "").execute("open", 1).sync();

    assertThat(client.query("SELECT currval('s')")).contains("D(1)");
  }

  @Test
  void laterRowsOfAViewDrawNoSequenceValues() throws IOException {
    client.query("CREATE VIEW ticket AS SELECT nextval('s') FROM job");
    client.query("BEGIN");
    fetchFirstRow("TABLE ticket");

    assertThat(client.query("SELECT currval('s')")).contains("D(1)");
  }

  @Test
  void writesRunToTheirEnd() throws IOException {
    fetchFirstRow("UPDATE job SET id = id + 10 RETURNING id");
    fetchFirstRow("WITH moved AS (UPDATE job SET id = id + 10 RETURNING id) TABLE moved");

    assertThat(client.query("TABLE job")).contains("D(21) D(22) D(23)");
  }
}
