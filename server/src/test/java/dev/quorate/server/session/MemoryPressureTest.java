package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.FileDescriptorBudget;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("own-jvm")
@Timeout(60)
class MemoryPressureTest {
  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;
  private static final String LARGE_VALUE_QUERY = "SELECT length(repeat('x', 200000))";
  private static final String LARGE_VALUE_REPLY = "T D(200000) C(SELECT 1) Z(I)";

  private final MemoryReservation others = BUDGET.createReservation(MemoryUse.STATEMENTS, null);
  private TestCluster cluster;
  private WireClient client;
  private WireClient other;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(FOLLOWER));
    other = new WireClient(cluster.getPort(FOLLOWER));
    client.query("CREATE TABLE t (id int PRIMARY KEY, note text)");
  }

  @AfterEach
  @Timeout(30)
  void stopClusterAndCheckForLeaks() throws Exception {
    others.close();
    client.close();
    other.close();
    waitUntil(() -> sumUsedBytes() == 0);
    cluster.close();
  }

  private static long sumUsedBytes() {
    return Arrays.stream(MemoryUse.values()).mapToLong(BUDGET::getUsedBytes).sum();
  }

  private void fillBudget() {
    others.forceResize(BUDGET.getCapacityBytes() - sumUsedBytes());
  }

  @Test
  void largestTransactionIsRolledBackAndStaysFailed() throws Exception {
    client.query("BEGIN; INSERT INTO t SELECT generate_series(1, 20000); SAVEPOINT s");
    fillBudget();

    assertThat(other.query(LARGE_VALUE_QUERY)).isEqualTo(LARGE_VALUE_REPLY);
    assertThat(other.query("INSERT INTO t VALUES (1)")).isEqualTo("C(INSERT 0 1) Z(I)");
    assertThat(client.query("INSERT INTO t VALUES (0)")).isEqualTo("E(53200) Z(E)");
    assertThat(client.query("ROLLBACK TO s; TABLE t")).isEqualTo("C(ROLLBACK) E(53200) Z(E)");
    assertThat(client.query("COMMIT")).isEqualTo("E(53200) Z(I)");
    assertThat(client.query("UPDATE t SET note = ''")).isEqualTo("C(UPDATE 1) Z(I)");
  }

  @Test
  void commitOfAShedTransactionFails() throws Exception {
    client.query("BEGIN; INSERT INTO t SELECT generate_series(1, 20000)");
    fillBudget();
    other.query(LARGE_VALUE_QUERY);
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.TRANSACTIONS) == 0);

    assertThat(client.query("COMMIT")).isEqualTo("E(53200) Z(I)");
    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("T D(0) C(SELECT 1) Z(I)");
  }

  @Test
  void shedCursorFreesItsMemoryBeforeTheNextFetch() throws Exception {
    client.query(
        "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT repeat('x', 300000 + n) FROM generate_series(1, 100) n; MOVE c");
    fillBudget();

    assertThat(other.query(LARGE_VALUE_QUERY)).isEqualTo(LARGE_VALUE_REPLY);
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.STATEMENTS) == others.getSizeBytes());
    others.close();
    assertThat(client.query("MOVE ALL c")).isEqualTo("E(53200) Z(E)");
  }

  @Test
  void shortTransactionsRunInAFullBudgetAndLongerOnesAreForwarded() throws IOException {
    fillBudget();
    client.query("SET quorate.local_execution = always");
    client.query("BEGIN");
    for (int id = 0; id < 40; id++) {
      assertThat(client.query("INSERT INTO t VALUES (%d, repeat('x', 2000))".formatted(id)))
          .isEqualTo("C(INSERT 0 1) Z(T)");
    }
    assertThat(BUDGET.getUsedBytes(MemoryUse.SPILLABLE)).isZero();
    assertThat(BUDGET.getUsedBytes(MemoryUse.TRANSACTIONS)).isPositive();
    assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
  }

  @Test
  void rowOfManyModerateValuesIsReserved() throws IOException {
    fillBudget();
    String value = "repeat('x', 50000 + g)";
    String query = "SELECT 1 FROM generate_series(1, 1) g WHERE ARRAY[%s] IS NULL";
    assertThat(client.query(query.formatted(value))).isEqualTo("T C(SELECT 0) Z(I)");
    assertThat(client.query(query.formatted((value + ",").repeat(9) + value)))
        .isEqualTo("E(53200) Z(I)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "regexp_split_to_table(repeat('a,', n), ',')",
        "string_to_table(repeat('a,', n), ',')",
        "json_array_elements(('[' || repeat('1,', n) || '1]')::json)"
      })
  void elementsOfAShortTextAreReserved(String function) throws IOException {
    fillBudget();
    String query = "SELECT count(*) > 0 FROM generate_series(%d, %1$d) n, " + function;

    assertThat(client.query(query.formatted(100))).isEqualTo("T D(t) C(SELECT 1) Z(I)");
    assertThat(client.query(query.formatted(20_000))).isEqualTo("E(53200) Z(I)");
  }

  @Test
  void constantsOfAPlanAreReservedTogether() throws IOException {
    fillBudget();

    assertThat(client.query("SELECT repeat('x', 50000) FROM t")).isEqualTo("T C(SELECT 0) Z(I)");
    assertThat(client.query("SELECT " + "repeat('x', 50000), ".repeat(20) + "1 FROM t"))
        .isEqualTo("E(53200) Z(I)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT id FROM t", "SELECT id FROM t WHERE id = 1", "SELECT count(*) FROM t"})
  void wideRowIsReservedThoughItsWideColumnIsNotRead(String query) throws IOException {
    client.query("INSERT INTO t VALUES (1, repeat('x', 1000000))");
    assertThat(client.query(query)).isEqualTo("T D(1) C(SELECT 1) Z(I)");
    others.forceResize(BUDGET.getCapacityBytes());
    assertThat(client.query(query)).isEqualTo("E(53200) Z(I)");
  }

  @Test
  void rowsOfAllScansAreReservedTogether() throws IOException {
    client.query("INSERT INTO t VALUES (1, repeat('x', 1000000))");
    others.forceResize(BUDGET.getCapacityBytes() - (20 << 20));
    IntFunction<String> createJoin =
        count ->
            "SELECT 0%s FROM (SELECT) s%s"
                .formatted(formatItems(" + t%d.id", count), formatItems(", t t%d", count));
    assertThat(client.query(createJoin.apply(2))).isEqualTo("T D(2) C(SELECT 1) Z(I)");
    assertThat(client.query(createJoin.apply(30))).isEqualTo("E(53200) Z(I)");
  }

  @Test
  void rowsOfFinishedSubqueriesAreNotReservedTogether() throws IOException {
    client.query("INSERT INTO t VALUES (1, repeat('x', 1000000))");
    others.forceResize(BUDGET.getCapacityBytes() - (20 << 20));
    String terms = formatItems(" + (SELECT length(note) FROM t t%d WHERE id = 1)", 30);
    assertThat(client.query("SELECT 0" + terms)).isEqualTo("T D(30000000) C(SELECT 1) Z(I)");
    terms = formatItems(" + (SELECT max(length(note)) FROM t t%d WHERE id <= g)", 30);
    assertThat(client.query("SELECT sum(0" + terms + ") FROM generate_series(1, 2) g"))
        .isEqualTo("T D(60000000) C(SELECT 1) Z(I)");
  }

  @Test
  void wideValuesThatSubqueriesCacheAreReservedTogether() throws IOException {
    client.query("INSERT INTO t VALUES (1, repeat('x', 1000000))");
    others.forceResize(BUDGET.getCapacityBytes() - (20 << 20));
    String terms = formatItems(" + length((SELECT note FROM t t%d WHERE id = 1))", 30);
    assertThat(client.query("SELECT 0" + terms)).isEqualTo("E(53200) Z(I)");
    // The cache of the inner subquery keeps the value that it depends on.
    terms = formatItems(" + (SELECT (SELECT length(note)) FROM t t%d WHERE id = 1)", 30);
    assertThat(client.query("SELECT 0" + terms)).isEqualTo("E(53200) Z(I)");
  }

  /** Concatenates {@code format} for each index below {@code count}. */
  private static String formatItems(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }

  @Test
  void successiveScansOfABlockOrOfIndexBuildsAreNotReservedTogether() throws IOException {
    client.query("INSERT INTO t VALUES (1, repeat('x', 1000000))");
    client.query("CREATE INDEX ON t (id);".repeat(30));
    others.forceResize(BUDGET.getCapacityBytes() - (20 << 20));
    String block =
        IntStream.range(0, 30)
            .mapToObj("PERFORM id + %d FROM t;"::formatted)
            .collect(Collectors.joining("", "DO $$ BEGIN ", " END $$"));
    assertThat(client.query(block)).isEqualTo("C(DO) Z(I)");
    assertThat(client.query("REINDEX TABLE t")).isEqualTo("C(REINDEX) Z(I)");
  }

  @Test
  void eachReferenceToAViewIsReserved() throws IOException {
    client.query("CREATE VIEW v AS SELECT '" + "x".repeat(50_000) + "'::text AS body");
    others.forceResize(BUDGET.getCapacityBytes());
    assertThat(client.query("SELECT 1 FROM v")).isEqualTo("T D(1) C(SELECT 1) Z(I)");
    assertThat(client.query("SELECT 1 FROM v a, v b, v c, v d")).isEqualTo("E(53200) Z(I)");
  }

  @Test
  void connectionsAndTemporaryFilesShareTheFileDescriptors() throws Exception {
    String declare =
        "DECLARE %s CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 2000)";
    FileDescriptorBudget descriptors = FileDescriptorBudget.PROCESS;
    int heldCount = -1;
    while (descriptors.tryAcquireDescriptor()) {
      heldCount++;
    }
    try {
      descriptors.releaseDescriptor();
      assertThat(client.query(declare.formatted("c1"))).isEqualTo("C(DECLARE CURSOR) Z(I)");
      assertThat(client.query(declare.formatted("c2"))).contains("E(53000)");
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(FOLLOWER))) {
        socket.setSoTimeout(30_000);
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("53300");
      }
      assertThat(client.query("CLOSE c1; " + declare.formatted("c2"))).doesNotContain("E(");
    } finally {
      IntStream.range(0, heldCount).forEach(_ -> descriptors.releaseDescriptor());
    }
  }

  @Test
  void forwardedRequestIsCountedOnTheCoordinatorWhileItWaits() throws Exception {
    other.query("SELECT pg_advisory_lock(1)");
    byte[] value = "x".repeat(100_000).getBytes(StandardCharsets.UTF_8);
    client
        .parse("", "SELECT length($1::text) FROM pg_advisory_xact_lock(1)")
        .add('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0)
        .execute("", 0)
        .add('S')
        .flush();
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.STATEMENTS) > value.length);
    other.query("SELECT pg_advisory_unlock(1)");
    assertThat(client.readUntil('Z')).contains("D(100000)");
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.STATEMENTS) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noticesReachTheClientWhileTheirStatementRuns(int rowLimit) throws IOException {
    other.query("SELECT pg_advisory_lock(1)");
    String notices = "RAISE NOTICE '%', repeat('x', 1000000);".repeat(20);
    client
        .parse("", "DO $$ BEGIN " + notices + " PERFORM pg_advisory_xact_lock(1); END $$")
        .bind("", "")
        .execute("", rowLimit)
        .add('S');
    for (int count = 0; count < 15; count++) {
      assertThat(client.readUntil('N')).endsWith("N(00000)");
    }
    other.query("SELECT pg_advisory_unlock(1)");
    assertThat(client.readUntil('Z')).isEqualTo("N(00000) ".repeat(5) + "C(DO) Z(I)");
  }

  @Test
  void valuesThatScansRetainAreCountedAndBounded() throws IOException {
    client.query("BEGIN; INSERT INTO t VALUES (0)");
    String query =
        "SELECT (SELECT count(*) FROM t WHERE id BETWEEN g AND g + 2 AND note >= o.v) FROM (SELECT g, repeat('x', 100000) || g AS v FROM generate_series(1, 1) g OFFSET 0) o";
    long maxBytes = 0;
    for (int count = 0; count < 200; count++) {
      assertThat(client.query(query)).isEqualTo("T D(0) C(SELECT 1) Z(T)");
      maxBytes = Math.max(maxBytes, BUDGET.getUsedBytes(MemoryUse.TRANSACTIONS));
    }
    assertThat(maxBytes).isBetween(7L << 20, 9L << 20);
  }

  @Test
  void sessionLocksAreCounted() throws IOException {
    client.query("SELECT count(pg_advisory_lock(g)) FROM generate_series(1, 1000) g");
    assertThat(BUDGET.getUsedBytes(MemoryUse.SESSIONS)).isGreaterThan(1_000_000);
  }

  @Test
  void settingsThatSavepointsKeepAreRefusedPastTheShare() throws IOException {
    String setValue = "SET app.note = '%d" + "x".repeat(10_000) + "'; SAVEPOINT s";
    try (MemoryReservation sessions = BUDGET.createReservation(MemoryUse.SESSIONS, null)) {
      sessions.forceResize(BUDGET.getCapacityBytes() / 4 - 100_000);
      client.query("BEGIN");
      List<String> replies = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        replies.add(client.query(setValue.formatted(index)));
      }
      assertThat(replies).startsWith("C(SET) C(SAVEPOINT) Z(T)").contains("C(SET) E(53200) Z(E)");
      assertThat(client.query("ROLLBACK")).isEqualTo("C(ROLLBACK) Z(I)");
      assertThat(BUDGET.getUsedBytes(MemoryUse.SESSIONS)).isEqualTo(sessions.getSizeBytes());
    }
  }

  @Test
  void stalledReaderOutsideATransactionTimesOut() throws Exception {
    client.query("SET idle_in_transaction_session_timeout = 500");
    client.add('Q', "SELECT repeat('x', 1000) FROM generate_series(1, 1000000)").flush();
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.NETWORK) > 0);
    waitUntil(() -> other.query("SELECT count(*) FROM pg_stat_activity").contains("D(1)"));
  }

  @Test
  void unfinishedLargeMessageTimesOut() throws Exception {
    client.query("SET idle_in_transaction_session_timeout = 100");
    client.addBytes(new byte[] {'Q', 0, 16, 0, 0}).flush();
    assertThat(client.readUntil('E')).isEqualTo("E(25P03)");
  }

  @Test
  void connectionWithPipelinedInputIsCountedAndShedWhenItStalls() throws Exception {
    other.query("SELECT pg_advisory_lock(1)");
    client.add('Q', "SELECT pg_advisory_lock(1)");
    for (int count = 0; count < 100; count++) {
      client.add('Q', "SELECT '" + "x".repeat(1_000) + "'");
    }
    client.flush();
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.NETWORK) > 100_000);

    try (MemoryReservation connections = BUDGET.createReservation(MemoryUse.NETWORK, null)) {
      connections.forceResize(BUDGET.getCapacityBytes() / 4);
      waitUntil(() -> {
        BUDGET.relievePressure();
        return BUDGET.getUsedBytes(MemoryUse.NETWORK) == connections.getSizeBytes();
      });
    }
    assertThat(client.readUntil('E')).isEqualTo("E(53200)");
  }

  /** A cycle that has yet to commit gets no ReadyForQuery. */
  @ParameterizedTest
  @CsvSource({
    "true, '', T D(x) C(INSERT 0 1) Z(I) E(53200) EOF, 1",
    "false, '', 1 2 D(x) C(INSERT 0 1) Z(I) E(53200) EOF, 1",
    "true, ; SELECT 1, T D(x) C(INSERT 0 1) E(53200) EOF, 0",
    "false, SELECT 1, 1 2 D(x) C(INSERT 0 1) E(53200) EOF, 0"
  })
  void errorOfAShedReaderFollowsTheEndOfACommittedCycle(
      boolean isSimple, String nextSql, String expectedTranscript, int expectedRowCount)
      throws Exception {
    String insert = "INSERT INTO t VALUES (1) RETURNING repeat('x', 7500000 + id)";
    if (isSimple) {
      client.add('Q', insert + nextSql).flush();
    } else if (nextSql.isEmpty()) {
      client.run(insert).add('S').flush();
    } else {
      client.run(insert).run(nextSql).add('S').flush();
    }
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.NETWORK) > 2 << 20);
    try (MemoryReservation connections = BUDGET.createReservation(MemoryUse.NETWORK, null)) {
      connections.forceResize(BUDGET.getCapacityBytes() / 4 - (1 << 20));
      waitUntil(() -> {
        BUDGET.relievePressure();
        return sumUsedBytes() < BUDGET.getCapacityBytes() / 4;
      });
    }

    assertThat(client.readUntil('\0').replaceAll("x+", "x")).isEqualTo(expectedTranscript);
    assertThat(other.query("SELECT count(*) FROM t")).contains("D(" + expectedRowCount + ")");
  }

  @Test
  void shedStalledReaderGetsItsWholeRowAndThenTheError() throws Exception {
    int rowBytes = 12 << 20;
    client
        .add('Q', "SELECT repeat('x', %d) FROM generate_series(1, 100)".formatted(rowBytes))
        .flush();
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.NETWORK) > rowBytes);
    try (MemoryReservation connections = BUDGET.createReservation(MemoryUse.NETWORK, null)) {
      connections.forceResize(BUDGET.getCapacityBytes() / 4 - (1 << 20));
      waitUntil(() -> {
        BUDGET.relievePressure();
        return sumUsedBytes() < BUDGET.getCapacityBytes() / 4;
      });
    }

    String transcript = client.readUntil('Z');
    assertThat(transcript.equals("T D(" + "x".repeat(rowBytes) + ") E(53200) EOF"))
        .as(transcript.replaceAll("x+", "x"))
        .isTrue();
  }
}
