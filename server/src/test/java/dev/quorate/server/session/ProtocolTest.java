package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Message sequences, which must be the same on the coordinator and on a follower. */
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
@Timeout(60)
class ProtocolTest {
  /** About 4 MB of rows, which is more than a statement buffers. */
  private static final String LARGE_QUERY =
      "SELECT n, repeat('x', 200) FROM generate_series(1, 20000) n";

  @Parameter int nodeId;
  private TestCluster cluster;
  private WireClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(nodeId));
    assertThat(client.query("CREATE TABLE t (k int PRIMARY KEY)")).endsWith("C(CREATE TABLE) Z(I)");
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  private void assertQuery(String sql, String expectedTranscript) throws IOException {
    assertThat(client.query(sql)).as(sql).isEqualTo(expectedTranscript);
  }

  private void assertKeys(String expectedKeys) throws IOException {
    assertQuery(
        "SELECT string_agg(k::text, ' ' ORDER BY k) FROM t",
        "T D(" + expectedKeys + ") C(SELECT 1) Z(I)");
  }

  @Test
  void emptyQueryHasItsOwnResponse() throws IOException {
    assertQuery(" ; -- nothing", "I Z(I)");
    assertThat(client.parse("", "").bind("", "").add('D', 'P', "").execute("", 0).sync())
        .isEqualTo("1 2 n I Z(I)");
  }

  @Test
  void describedPortalNeverReturnsOtherColumns() throws IOException {
    client.parse("", "INSERT INTO t VALUES (1) RETURNING *").bind("", "").add('D', 'P', "");
    assertThat(client.add('H').readUntil('T')).isEqualTo("1 2 T");
    addColumnInAnotherSession();
    assertThat(client.execute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
  }

  @Test
  void describeWaitsForAnExecuteInALaterPacket() throws IOException {
    client.parse("", "INSERT INTO t VALUES (1) RETURNING *").bind("", "").add('D', 'P', "").flush();
    addColumnInAnotherSession();
    assertThat(client.execute("", 0).sync()).isEqualTo("1 2 T D(1,5) C(INSERT 0 1) Z(I)");
  }

  private void addColumnInAnotherSession() throws IOException {
    try (WireClient other = new WireClient(cluster.getPort(nodeId))) {
      assertThat(other.query("ALTER TABLE t ADD size int DEFAULT 5"))
          .endsWith("C(ALTER TABLE) Z(I)");
    }
  }

  @Test
  void scriptIsOneTransactionUnlessItCommits() throws IOException {
    assertQuery(
        "INSERT INTO t VALUES (1); SELECT 1/0; INSERT INTO t VALUES (2)",
        "C(INSERT 0 1) E(22012) Z(I)");
    assertQuery(
        "INSERT INTO t VALUES (3); COMMIT; INSERT INTO t VALUES (4); SELECT 1/0",
        "C(INSERT 0 1) N(25P01) C(COMMIT) C(INSERT 0 1) E(22012) Z(I)");
    assertKeys("3");
  }

  @Test
  void pipelineIsOneTransactionAndSkipsToSyncAfterAnError() throws IOException {
    client
        .run("INSERT INTO t VALUES (1)")
        .run("INSERT INTO t VALUES (1)")
        .run("INSERT INTO t VALUES (2)");
    assertThat(client.sync()).isEqualTo("1 2 C(INSERT 0 1) 1 2 E(23505) Z(I)");
    assertThat(client.run("INSERT INTO t VALUES (3)").run("INSERT INTO t VALUES (4)").sync())
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) Z(I)");
    assertKeys("3 4");
  }

  @Test
  void pipelineBindsTheLatestUnnamedStatement() throws IOException {
    client.run("INSERT INTO t VALUES (1)").run("INSERT INTO t VALUES (2)");
    client.run("UPDATE t SET k = k * 10").bind("", "").execute("", 0);
    client.parse("named", "INSERT INTO t VALUES (3)").bind("", "").execute("", 0);
    assertThat(client.sync()).endsWith("1 2 C(UPDATE 2) 2 C(UPDATE 2) 1 2 C(UPDATE 2) Z(I)");
    assertKeys("1000 2000");
  }

  @Test
  void pipelineRunsNothingAfterAFailedParse() throws IOException {
    client.query("CREATE SEQUENCE s");
    String next = "SELECT nextval('s')";
    assertThat(client.run(next).run(next).run(next).run("SELEC").run(next).sync())
        .endsWith("1 2 D(3) C(SELECT 1) E(42601@1) Z(I)");
    assertThat(client.run(next).run(next).run("").run(next).sync())
        .endsWith("D(5) C(SELECT 1) 1 2 I 1 2 D(6) C(SELECT 1) Z(I)");
  }

  @Test
  void batchStopsAtItsFirstErrorAndCanBeRolledBackToASavepoint() throws IOException {
    client.query("CREATE SEQUENCE s");
    client
        .parse("insert", "INSERT INTO t VALUES (nextval('s') % 3) RETURNING k")
        .run("BEGIN")
        .run("SAVEPOINT a")
        .sync();
    for (int count = 0; count < 6; count++) {
      client.bind("", "insert").execute("", 0);
    }
    assertThat(client.sync())
        .isEqualTo(
            "2 D(1) C(INSERT 0 1) 2 D(2) C(INSERT 0 1) 2 D(0) C(INSERT 0 1) 2 E(23505) Z(E)");
    assertQuery(
        "ROLLBACK TO a; INSERT INTO t SELECT currval('s'); COMMIT",
        "C(ROLLBACK) C(INSERT 0 1) C(COMMIT) Z(I)");
    assertKeys("4");
  }

  @Test
  void batchWithLargeResultsRunsEachStatementOnce() throws IOException {
    client.query("CREATE SEQUENCE s");
    client
        .parse("small", "SELECT nextval('s')")
        .parse("large", "SELECT nextval('s'), repeat('x', 5000)")
        .sync();
    StringBuilder expected = new StringBuilder();
    for (int value = 1; value <= 500; value++) {
      boolean isLarge = value % 170 == 0;
      client.bind("", isLarge ? "large" : "small").add('D', 'P', "").execute("", 2);
      expected.append("2 T D(").append(value).append(isLarge ? "," : "").append(") C(SELECT 1) ");
    }
    assertThat(client.sync().replace("x", "")).isEqualTo(expected + "Z(I)");
  }

  @Test
  void failedTransactionRefusesStatementsAndCommitsAsRollback() throws IOException {
    assertQuery(
        "BEGIN; INSERT INTO t VALUES (1); SELECT 1/0", "C(BEGIN) C(INSERT 0 1) E(22012) Z(E)");
    assertQuery("SELECT 1", "E(25P02) Z(E)");
    assertThat(client.parse("s", "SELECT 1").sync()).isEqualTo("E(25P02) Z(E)");
    assertQuery("COMMIT", "C(ROLLBACK) Z(I)");
    assertKeys("NULL");
  }

  @Test
  void savepointRestoresRowsAndSettings() throws IOException {
    assertQuery("SAVEPOINT a", "E(25P01) Z(I)");
    client.query(
        "BEGIN; SAVEPOINT a; INSERT INTO t VALUES (1); SAVEPOINT b; INSERT INTO t VALUES (2)");
    assertQuery("SET application_name = 'inner'", "C(SET) S(application_name=inner) Z(T)");
    assertQuery("INSERT INTO t VALUES (2)", "E(23505) Z(E)");
    assertQuery("ROLLBACK TO b", "C(ROLLBACK) S(application_name=) Z(T)");
    assertQuery("RELEASE a; ROLLBACK TO b", "C(RELEASE) E(3B001) Z(E)");
    assertQuery("ROLLBACK", "C(ROLLBACK) Z(I)");
    client.query(
        "BEGIN; INSERT INTO t VALUES (3); SAVEPOINT a; INSERT INTO t VALUES (4); ROLLBACK TO a; COMMIT");
    assertKeys("3");
  }

  @Test
  void transactionModesAreFixedByTheFirstQueryAndKeptByChain() throws IOException {
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SELECT 1; COMMIT AND CHAIN");
    assertQuery("SHOW transaction_isolation", "T D(read committed) C(SHOW) Z(T)");
    assertQuery("INSERT INTO t VALUES (1)", "E(25006) Z(E)");
    client.query("ROLLBACK; BEGIN; SELECT 1");
    assertQuery("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "E(25001) Z(E)");
  }

  @Test
  void stateChangedOnTheCoordinatorReturnsToTheSession() throws IOException {
    client.query("CREATE SEQUENCE s START 7");
    assertQuery(
        "SELECT nextval('s'), set_config('TimeZone', 'Asia/Tokyo', false)",
        "T D(7,Asia/Tokyo) C(SELECT 1) S(TimeZone=Asia/Tokyo) Z(I)");
    assertQuery(
        "SELECT currval('s'), timestamptz '2020-01-01 00:00Z'",
        "T D(7,2020-01-01 09:00:00+09) C(SELECT 1) Z(I)");
  }

  @Test
  void readThatWritesThroughAViewMovesToTheCoordinator() throws IOException {
    client.query("CREATE SEQUENCE hidden; CREATE VIEW next_hidden AS SELECT nextval('hidden')");
    assertQuery("SELECT * FROM next_hidden", "T D(1) C(SELECT 1) Z(I)");
  }

  @Test
  void errorPositionRefersToTheTextThatTheClientSent() throws IOException {
    assertQuery("SELECT 123456, missing", "E(42703@16) Z(I)");
    assertQuery("BEGIN;  UPDATE t SET k = missing", "C(BEGIN) E(42703@26) Z(E)");
  }

  @Test
  void parseSeesTheUncommittedSchemaOfItsTransaction() throws IOException {
    client.query("BEGIN; ALTER TABLE t ADD COLUMN v text");
    assertThat(client.parse("s", "SELECT v FROM t WHERE k = $1").add('D', 'S', "s").sync())
        .isEqualTo("1 t T Z(T)");
    assertThat(client.bind("", "s").sync()).isEqualTo("E(08P01) Z(E)");
  }

  @Test
  void preparedStatementRefusesToChangeItsResultType() throws IOException {
    client.parse("s", "SELECT * FROM t").sync();
    client.query("ALTER TABLE t ADD COLUMN v text");
    assertThat(client.bind("", "s").execute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
  }

  @Test
  void rowLimitSuspendsAPortal() throws IOException {
    client
        .parse("", "SELECT generate_series(1, 3)")
        .bind("p", "")
        .execute("p", 2)
        .execute("p", 2)
        .execute("p", 2);
    assertThat(client.sync()).isEqualTo("1 2 D(1) D(2) s D(3) C(SELECT 1) C(SELECT 0) Z(I)");
    assertThat(client.execute("p", 1).sync()).isEqualTo("E(34000) Z(I)");
  }

  @Test
  void completedPortalNeverRunsAgain() throws IOException {
    client.query("CREATE SEQUENCE s; PREPARE p AS INSERT INTO t VALUES (nextval('s'))");
    assertThat(client.run("EXECUTE p").execute("", 0).sync())
        .isEqualTo("1 2 C(INSERT 0 1) E(55000) Z(I)");
    assertThat(client.run("SHOW server_encoding").execute("", 0).sync())
        .isEqualTo("1 2 D(UTF8) C(SHOW) C(SHOW) Z(I)");
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9)");
    assertThat(client.run("FETCH c").execute("", 0).sync())
        .isEqualTo("1 2 D(1) C(FETCH 1) C(FETCH 0) Z(T)");
    assertThat(client.run("SAVEPOINT a").execute("", 0).sync())
        .isEqualTo("1 2 C(SAVEPOINT) E(55000) Z(E)");
  }

  @Test
  void commitEndsTheTransactionWhenAHoldableCursorFails() throws IOException {
    client.query(
        "BEGIN; INSERT INTO t VALUES (1); DECLARE c CURSOR WITH HOLD FOR"
            + " SELECT repeat('x', 200), 1 / (20000 - n) FROM generate_series(1, 20000) n");
    assertQuery("COMMIT", "E(22012) Z(I)");
    assertKeys("NULL");
  }

  @Test
  void discardAllCommitsBeforeTheRestOfItsPipeline() throws IOException {
    client.query("SET application_name = 'previous'");
    assertThat(client.run("DISCARD ALL").run("SELECT 1 / 0").sync())
        .isEqualTo("1 2 C(DISCARD ALL) 1 2 E(22012) S(application_name=) Z(I)");
  }

  @Test
  void releaseRestoresTheAccessMode() throws IOException {
    client.query("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; RELEASE a");
    assertQuery("INSERT INTO t VALUES (1)", "C(INSERT 0 1) Z(T)");
  }

  @Test
  void rowLimitNeverCutsAWriteShort() throws IOException {
    client.parse("", "INSERT INTO t VALUES (1), (2), (3) RETURNING k").bind("", "").execute("", 1);
    assertThat(client.sync()).isEqualTo("1 2 D(1) s Z(I)");
    assertKeys("1 2 3");
  }

  @Test
  void largeResultStreamsInOrder() throws IOException {
    String transcript = client.query("BEGIN; " + LARGE_QUERY).replace("x", "");
    assertThat(transcript)
        .startsWith("C(BEGIN) T D(1,) D(2,)")
        .endsWith("D(20000,) C(SELECT 20000) Z(T)");
    assertThat(transcript.split("D\\(")).hasSize(20_001);
  }

  @Test
  void cursorKeepsItsSnapshotWhileItsTransactionWrites() throws IOException {
    client.query("INSERT INTO t SELECT generate_series(1, 20000); COMMIT; BEGIN");
    client.query("DECLARE c CURSOR FOR SELECT k, repeat('x', 200) FROM t ORDER BY k");
    assertThat(client.query("FETCH 1 FROM c")).startsWith("T D(1,");
    assertQuery("DELETE FROM t", "C(DELETE 20000) Z(T)");
    assertQuery("MOVE 19998 FROM c", "C(MOVE 19998) Z(T)");
    assertThat(client.query("FETCH ALL FROM c").replace("x", ""))
        .isEqualTo("T D(20000,) C(FETCH 1) Z(T)");
    assertQuery("FETCH PRIOR FROM c", "T E(55000) Z(E)");
  }

  @Test
  void unfinishedCursorDoesNotDelayOrFailTheCommit() throws IOException {
    client.query(
        "BEGIN; INSERT INTO t VALUES (1); DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 100000000000)");
    assertQuery("FETCH 2 FROM c; COMMIT", "T D(1) D(2) C(FETCH 2) C(COMMIT) Z(I)");
    assertKeys("1");
  }

  @Test
  void holdableCursorScrollsAfterItsCommit() throws IOException {
    assertQuery(
        "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 4)",
        "C(DECLARE CURSOR) Z(I)");
    assertQuery("FETCH LAST FROM c", "T D(4) C(FETCH 1) Z(I)");
    assertQuery("FETCH BACKWARD 2 FROM c", "T D(3) D(2) C(FETCH 2) Z(I)");
    assertQuery("FETCH BACKWARD ALL FROM c", "T D(1) C(FETCH 1) Z(I)");
    assertQuery("MOVE ALL FROM c; FETCH RELATIVE -2 FROM c", "C(MOVE 4) T D(3) C(FETCH 1) Z(I)");
    client
        .parse("", "FETCH c")
        .add('B', "", "", (short) 0, (short) 0, (short) 1, (short) 1)
        .execute("", 0);
    assertThat(client.sync()).isEqualTo("1 2 D(\0\0\0\4) C(FETCH 1) Z(I)");
    assertQuery("CLOSE c; FETCH c", "C(CLOSE CURSOR) E(34000) Z(I)");
  }

  @Test
  void sqlPreparedStatementCastsItsArguments() throws IOException {
    assertQuery("PREPARE p (int) AS INSERT INTO t VALUES ($1) RETURNING k", "C(PREPARE) Z(I)");
    assertQuery("EXECUTE p (1.6 + 1)", "T D(3) C(INSERT 0 1) Z(I)");
    assertQuery("EXECUTE p", "E(42601) Z(I)");
    assertQuery("DISCARD ALL", "C(DISCARD ALL) Z(I)");
    assertQuery("EXECUTE p (1)", "E(26000) Z(I)");
    assertKeys("3");
  }

  @Test
  void copyLoadsAllOrNothing() throws IOException {
    assertThat(client.add('Q', "COPY t FROM STDIN").readUntil('G')).isEqualTo("G");
    client.add('d', (Object) "1\n2".getBytes(UTF_8)).add('d', (Object) "2\n".getBytes(UTF_8));
    assertThat(client.add('c').readUntil('Z')).isEqualTo("C(COPY 2) Z(I)");
    client
        .add('Q', "COPY t FROM STDIN")
        .add('d', (Object) "3\n".getBytes(UTF_8))
        .add('f', "client error");
    assertThat(client.readUntil('Z')).isEqualTo("G E(57014) Z(I)");
    client.add('Q', "COPY t FROM STDIN").add('d', (Object) "4\nbad\n".getBytes(UTF_8)).add('c');
    assertThat(client.readUntil('Z')).isEqualTo("G E(22P02) Z(I)");
    assertQuery("COPY t TO STDOUT", "H d d c C(COPY 2) Z(I)");
    assertKeys("1 22");
  }

  @Test
  void malformedMessageFailsOnlyItsOwnCycle() throws IOException {
    assertThat(client.add('B', "truncated").run("SELECT 1").sync()).isEqualTo("E(08P01) Z(I)");
    assertQuery("SELECT 1", "T D(1) C(SELECT 1) Z(I)");
    assertThat(client.add('B', "truncated").add('S', "body").readUntil('Z'))
        .isEqualTo("E(08P01) E(08P01) Z(I)");
    assertThat(client.add('?').readUntil('Z')).isEqualTo("E(08P01) EOF");
  }

  @Test
  void longPipelineAndLongStatementComplete() throws IOException {
    for (int key = 0; key < 2_000; key++) {
      client.run("INSERT INTO t VALUES (" + key + ")");
    }
    assertThat(client.sync()).endsWith("C(INSERT 0 1) Z(I)").doesNotContain("E(");
    assertQuery(
        "SELECT count(*), length('" + "y".repeat(1 << 20) + "') FROM t",
        "T D(2000,1048576) C(SELECT 1) Z(I)");
  }

  @Test
  void statementsOfOneQueryShareTheirTimestamp() throws IOException {
    String query = "SELECT pg_sleep(0.01) IS NULL, statement_timestamp() = now()";
    assertQuery(query + "; " + query, "T D(f,t) C(SELECT 1) T D(f,t) C(SELECT 1) Z(I)");
    client.query("BEGIN; " + query);
    assertQuery(query, "T D(f,f) C(SELECT 1) Z(T)");
  }

  @Test
  void concurrentIndexCommitsBeforeTheRestOfItsPipeline() throws IOException {
    assertThat(client.run("CREATE INDEX CONCURRENTLY i ON t (k)").run("SELECT 1 / 0").sync())
        .isEqualTo("1 2 C(CREATE INDEX) 1 2 E(22012) Z(I)");
    assertThat(client.run("DROP INDEX CONCURRENTLY i").run("SELECT 1 / 0").sync())
        .isEqualTo("1 2 C(DROP INDEX) 1 2 E(22012) Z(I)");
    assertQuery("DROP INDEX i", "E(42704) Z(I)");
  }

  @Test
  void failedTransactionDescribesOnlyStatementsWithoutRows() throws IOException {
    client.parse("write", "DELETE FROM t").parse("read", "TABLE t").sync();
    client.query("BEGIN; SELECT 1 / 0");
    assertThat(client.add('D', 'S', "write").add('D', 'S', "read").sync())
        .isEqualTo("t n E(25P02) Z(E)");
  }

  @Test
  void rowLimitAppliesToExecuteFetchAndShow() throws IOException {
    client.query("PREPARE p AS SELECT generate_series(1, 3); BEGIN");
    client.query("DECLARE c CURSOR FOR " + LARGE_QUERY);
    assertThat(client.parse("", "EXECUTE p").bind("", "").execute("", 2).execute("", 2).sync())
        .isEqualTo("1 2 D(1) D(2) s D(3) C(SELECT 1) Z(T)");
    client.parse("", "FETCH 19999 FROM c").bind("", "").execute("", 1).execute("", 19_997);
    assertThat(client.execute("", 2).run("FETCH ALL FROM c").sync().replace("x", ""))
        .startsWith("1 2 D(1,) s D(2,)")
        .endsWith("D(19998,) s D(19999,) C(FETCH 1) 1 2 D(20000,) C(FETCH 1) Z(T)");
    assertThat(client.parse("", "SHOW ALL").bind("", "").execute("", 1).sync())
        .matches("1 2 D\\([^)]*\\) s Z\\(T\\)");
  }

  @Test
  void changeOfRoleReportsIsSuperuser() throws IOException {
    client.query("CREATE ROLE app; CREATE ROLE administrator SUPERUSER");
    assertQuery("SET ROLE administrator", "C(SET) Z(I)");
    assertQuery("BEGIN; SET ROLE app", "C(BEGIN) C(SET) S(is_superuser=off) Z(T)");
    assertQuery("ROLLBACK", "C(ROLLBACK) S(is_superuser=on) Z(I)");
  }

  @Test
  void voidParameterIsLeftOutOfAFunctionCall() throws IOException {
    int voidOid = 2278;
    client.add('P', "", "SELECT * FROM upper($1, 'a') AS result", (short) 1, voidOid);
    client.add('B', "", "", (short) 0, (short) 1, -1, (short) 0).execute("", 0);
    assertThat(client.sync()).isEqualTo("1 2 D(A) C(SELECT 1) Z(I)");
  }
}
