package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The correct behavior of a follower's transactions, in cases of docs/known-issues.md. */
@Timeout(120)
class TransactionKnownIssuesTest extends ScriptedClusterTest {
  private ClientConnection session;

  @BeforeEach
  void createSchema() {
    session = connect(FOLLOWER);
    runInSession(
        """
        CREATE TABLE account (id int PRIMARY KEY, version int);
        INSERT INTO account VALUES (1, 0);
        SET quorate.local_execution = always
        """);
  }

  @Test
  void changedPolicyFailsTheNextStatement() {
    runInSession(
        """
        CREATE ROLE reader;
        GRANT SELECT ON account TO reader;
        ALTER TABLE account ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON account USING (true)
        """);
    runInSession("SET ROLE reader");
    runInSession("BEGIN READ ONLY; SELECT 1");
    assertThat(queryInOtherSession("ALTER POLICY visible ON account USING (false)"))
        .isEqualTo("C(ALTER POLICY)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.query("TABLE account")).startsWith("E(40001");
  }

  @Test
  @ExpectedToFail("The policy's change does not wait for a reader on a replica")
  void readerSurvivesAStricterPolicy() {
    runInSession(
        """
        CREATE ROLE reader;
        GRANT SELECT ON account TO reader;
        ALTER TABLE account ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON account USING (true)
        """);
    runInSession("SET ROLE reader");
    runInSession("BEGIN READ ONLY; TABLE account");
    // In PostgreSQL, the change waits for the reader's transaction.
    var _ = connect(2).sendQuery("ALTER POLICY visible ON account USING (false)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.query("TABLE account")).startsWith("D(1,0)");
  }

  @Test
  @ExpectedToFail("The reader's snapshot lacks the rows of the key's commit")
  void readerCanAskAboutALaterIdempotencyKey() {
    runInSession("BEGIN READ ONLY; TABLE account");
    queryInOtherSession(
        "SELECT quorate_set_idempotency_key('later'); UPDATE account SET version = 1");
    assertThat(session.query("SELECT quorate_idempotency_status('later')")).startsWith("D(");
  }

  @Test
  @ExpectedToFail("The ID belongs to a transaction on the coordinator, which is not replayed")
  void readerWithATransactionIdSurvivesAFailover() {
    runInSession("BEGIN READ ONLY; TABLE account");
    runInSession("SELECT txid_current()");
    failOver(true);
    assertThat(session.query("TABLE account; COMMIT")).isEqualTo("D(1,0) C(COMMIT)");
  }

  @Test
  @ExpectedToFail("A cursor locks a partition only when it reaches it")
  void cursorReadsAPartitionBesideItsTruncation() {
    runInSession(
        """
        CREATE TABLE scan (id int) PARTITION BY RANGE (id);
        CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10);
        CREATE TABLE scan_2 PARTITION OF scan DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE scan_2a PARTITION OF scan_2 DEFAULT;
        CREATE TABLE cutoff AS SELECT 100 AS id;
        INSERT INTO scan VALUES (1), (2), (10)
        """);
    runInSession("BEGIN; INSERT INTO account VALUES (2, 0)");
    runInSession(
        "DECLARE c CURSOR FOR SELECT id FROM scan WHERE id < (TABLE cutoff) AND random() < 2");
    runInSession("FETCH c");
    // In PostgreSQL, the TRUNCATE waits for the cursor's transaction.
    var _ = connect(2).sendQuery("TRUNCATE scan_2a");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.query("INSERT INTO cutoff SELECT 0 WHERE false; FETCH ALL c"))
        .startsWith("D(2) D(10)");
  }

  @Test
  @ExpectedToFail("The session's node does not learn the values that the coordinator took instead")
  void sequenceValueAfterADeferredScanningWriteIsReplayed() {
    runInSession("CREATE TABLE event (id serial PRIMARY KEY)");
    runInSession("BEGIN; UPDATE account SET version = 1 WHERE version = 0");
    runInSession("INSERT INTO event DEFAULT VALUES");
    runInSession("SELECT FROM account WHERE id = 1 FOR UPDATE");
    failOver(true);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  private void runInSession(String sql) {
    assertThat(session.query(sql)).as(sql).doesNotStartWith("E(");
  }
}
