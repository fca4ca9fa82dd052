package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client can observe of statements that run on its node and are replayed at commit. */
@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
class LocalExecutionTest {
  private static final String INCREMENT = "UPDATE account SET balance = balance + 1 WHERE id = 1";
  private static final String READ = "SELECT balance FROM account WHERE id = 1";
  private static final int MAX_RUN_COUNT = 30;

  @Parameter int nodeId;

  private TestCluster cluster;
  private Connection session;
  private Connection other;

  @BeforeEach
  void createTables(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    session = cluster.connect(nodeId);
    other = cluster.connect(TestCluster.FOLLOWER);
    execute(
        session,
        """
        CREATE TABLE account (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), note text);
        CREATE TABLE entry (
          id serial PRIMARY KEY, account_id int REFERENCES account, token uuid DEFAULT gen_random_uuid());
        INSERT INTO account VALUES (1, 0), (2, 0);
        SET quorate.local_execution = always\
        """);
  }

  @AfterEach
  void close() throws SQLException {
    session.close();
    other.close();
    cluster.close();
  }

  private int getOpenTransactionCount() {
    return cluster.database.getCoordinator().getOpenTransactionCount();
  }

  private void waitUntilLockIsAwaited() throws Exception {
    waitUntil(() ->
        cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
  }

  @Test
  void lockTimeoutInASavepointKeepsTheEarlierWrites() throws SQLException {
    execute(other, "BEGIN; " + READ + " FOR UPDATE");
    execute(session, "BEGIN; UPDATE account SET balance = 5 WHERE id = 2; SAVEPOINT inner_block");
    execute(session, "SET LOCAL lock_timeout = 50; INSERT INTO entry (account_id) VALUES (2)");
    assertSqlState("55P03", () -> execute(session, INCREMENT + "; " + READ));
    execute(session, "ROLLBACK TO inner_block; COMMIT");
    assertThat(queryValue(session, "SELECT sum(balance) FROM account")).isEqualTo("5");
    assertThat(queryValue(session, "SELECT count(*) FROM entry")).isEqualTo("0");
  }

  @Test
  void concurrentIncrementsBothCommit() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT);
    assertThat(getOpenTransactionCount()).isZero();
    execute(other, INCREMENT);
    execute(session, "COMMIT");

    assertThat(queryValue(other, READ)).isEqualTo("2");
  }

  @Test
  void writeKeepsAConcurrentChangeOfAnotherColumn() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT);
    execute(other, "UPDATE account SET note = 'kept' WHERE id = 1");
    execute(session, "COMMIT");

    assertThat(queryValue(other, "SELECT balance || note FROM account WHERE id = 1"))
        .isEqualTo("1kept");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT balance FROM account WHERE id = 1; INSERT INTO account VALUES (4, 0)|" + INCREMENT,
        "SELECT count(*) FROM account; INSERT INTO account VALUES (4, 0)|INSERT INTO account VALUES (3)",
        "INSERT INTO account VALUES (3, 7)|INSERT INTO account VALUES (3, 0)",
        "UPDATE account SET balance = 7 WHERE id = 1|DELETE FROM account WHERE id = 1",
        "UPDATE account SET balance = 7 WHERE id = 1 AND balance = 0|" + INCREMENT,
        "INSERT INTO entry (account_id) VALUES (2)|DELETE FROM account WHERE id = 2",
        "DELETE FROM account WHERE id = 2|INSERT INTO entry (account_id) VALUES (2)",
        "UPDATE account SET balance = 7 WHERE id = 1|ALTER TABLE account ADD CHECK (balance < 7)"
      })
  void commitFailsIfAReplyWouldDiffer(String scripts) throws SQLException {
    String dump = "SELECT a::text FROM account a UNION ALL SELECT e::text FROM entry e ORDER BY 1";
    execute(session, "BEGIN; " + scripts.split("\\|")[0]);
    execute(other, scripts.split("\\|")[1]);
    var expectedRows = queryColumn(other, dump);

    assertSqlState("40001", () -> execute(session, "COMMIT"));
    assertThat(queryColumn(other, dump)).isEqualTo(expectedRows);
  }

  @Test
  void indexBuiltBeforeTheCommitGetsTheRow() throws SQLException {
    execute(session, "BEGIN; INSERT INTO account VALUES (3, 0, 'new')");
    execute(other, "CREATE UNIQUE INDEX ON account (note)");
    execute(session, "COMMIT");

    assertSqlState("23505", () -> execute(other, "INSERT INTO account VALUES (4, 0, 'new')"));
  }

  @Test
  void commitWaitsForAnIndexThatIsBeingBuilt() throws Exception {
    execute(session, "BEGIN; INSERT INTO account VALUES (3, 0, 'new')");
    execute(other, "BEGIN; CREATE UNIQUE INDEX ON account (note)");
    Future<?> commit = startInBackground(() -> execute(session, "COMMIT"));
    waitUntilLockIsAwaited();
    execute(other, "COMMIT");
    commit.get();
    assertSqlState("23505", () -> execute(other, "INSERT INTO account VALUES (4, 0, 'new')"));
  }

  @Test
  void lockingReadHoldsItsLockAndLaterWritesAreDeferred() throws SQLException {
    execute(session, "BEGIN; " + READ + " FOR UPDATE; UPDATE account SET balance = 5 WHERE id = 2");

    assertSqlState("55P03", () -> execute(other, READ + " FOR UPDATE NOWAIT"));
    execute(other, "SELECT FROM account WHERE id = 2 FOR UPDATE NOWAIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ + " FOR UPDATE",
        "UPDATE account SET note = '' WHERE id = 1 RETURNING balance"
      })
  void statementThatReportsALockedRowSeesItsNewestVersion(String sql) throws SQLException {
    execute(session, "BEGIN; SELECT FROM account WHERE id = 2");
    execute(other, INCREMENT);

    assertThat(queryValue(session, sql)).isEqualTo("1");
    assertThat(queryValue(session, READ)).isEqualTo("1");
    execute(session, "COMMIT");
  }

  @Test
  void writesAreDeferredAgainOnceTheReplicaHasTheLockedVersion() throws SQLException {
    execute(session, "BEGIN; SELECT 1");
    execute(other, "UPDATE account SET balance = 5");
    assertThat(queryValue(session, INCREMENT + " RETURNING balance")).isEqualTo("6");
    cluster.database.waitUntilApplied();

    assertThat(execute(session, "UPDATE account SET note = 'a' WHERE id = 2 AND balance = 5"))
        .isOne();
    execute(other, "SELECT FROM account WHERE id = 2 FOR UPDATE NOWAIT");
    execute(session, INCREMENT + "; COMMIT");
    assertThat(queryColumn(other, "SELECT concat(balance, note) FROM account ORDER BY id"))
        .containsExactly("7", "5a");
  }

  @Test
  void readOfADeferredWriteSeesItsRealResult() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT);
    execute(other, INCREMENT);

    assertThat(queryValue(session, READ)).isEqualTo("2");
    execute(session, "COMMIT");
  }

  @Test
  void readAfterALockSeesTheRealResultOfAnEarlierWrite() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT);
    execute(other, INCREMENT);
    execute(session, "SELECT FROM account WHERE id = 2 FOR UPDATE");
    assertThat(queryValue(session, READ)).isEqualTo("2");
    execute(session, "COMMIT");
  }

  @Test
  void updateFindsARowThatItsSnapshotLacks() throws SQLException {
    execute(session, "BEGIN; " + READ);
    execute(other, "INSERT INTO account VALUES (3, 0)");

    assertThat(execute(session, "UPDATE account SET balance = 1 WHERE id = 3")).isEqualTo(1);
  }

  @Test
  void errorComesFromTheNewestRows() throws SQLException {
    execute(session, "BEGIN; SELECT 1");
    execute(other, INCREMENT);
    execute(session, "UPDATE account SET balance = balance - 1 WHERE id = 1");

    assertSqlState(
        "23514", () -> execute(session, "UPDATE account SET balance = balance - 1 WHERE id = 1"));
  }

  @Test
  void transactionThatOnlyReadsNeverFails() throws SQLException {
    execute(session, "BEGIN; " + READ);
    execute(other, INCREMENT);

    assertThat(queryColumn(session, READ.replace("account", "account, generate_series(1, 99999)")))
        .hasSize(99_999)
        .containsOnly("0");
    execute(session, "SAVEPOINT a; SELECT pg_sleep(0); ROLLBACK TO a");
    assertSqlState("40001", () -> execute(session, INCREMENT));
    execute(session, "ROLLBACK TO a; COMMIT");
    assertThat(queryValue(other, READ)).isEqualTo("1");
  }

  @Test
  void replayKeepsGeneratedValuesThatTheClientSaw() throws SQLException {
    execute(session, "BEGIN");
    String entry =
        queryValue(session, "INSERT INTO entry (account_id) VALUES (1) RETURNING entry::text");
    execute(other, INCREMENT);
    execute(session, "COMMIT");

    assertThat(queryValue(other, "SELECT entry::text FROM entry"))
        .isEqualTo(entry)
        .startsWith("(1,");
    assertThat(queryValue(session, "SELECT lastval()")).isEqualTo("1");
  }

  @Test
  void sequenceValuesFollowTheOrderOfARowLock() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT + "; INSERT INTO entry (account_id) VALUES (2)");
    execute(other, "BEGIN; " + INCREMENT + "; INSERT INTO entry (account_id) VALUES (1); COMMIT");
    execute(session, "COMMIT");

    assertThat(queryColumn(other, "SELECT account_id FROM entry ORDER BY id"))
        .containsExactly("1", "2");
    assertThat(queryValue(session, "SELECT account_id FROM entry WHERE id = lastval()"))
        .isEqualTo("2");
  }

  @Test
  void sequenceValueOfAnUpdateFollowsItsOwnRowLock() throws SQLException {
    String update = "UPDATE account SET balance = nextval('entry_id_seq') WHERE id = 1";
    execute(session, "BEGIN; " + update);
    execute(other, update);
    execute(session, "COMMIT");
    assertThat(queryValue(other, READ)).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource({"always,", "off,", "always,RETURNING id", "off,RETURNING id"})
  void sequenceValuesFollowARowLockThatAFailoverReleased(String mode, String returning)
      throws SQLException {
    // From version 4 on, the replay fails because of the other holder.
    cluster.getNode(nodeId).setClusterVersion(ClusterVersion.V3);
    String script = READ + " FOR UPDATE; INSERT INTO entry (account_id) VALUES (%d) %s";
    execute(session, "SET quorate.local_execution = " + mode);
    execute(session, "BEGIN; " + script.formatted(2, returning == null ? "" : returning));
    cluster.failOverTo(TestCluster.FOLLOWER);
    execute(other, script.formatted(1, ""));
    String order = "SELECT account_id FROM entry ORDER BY id";
    if (returning == null) {
      execute(session, "COMMIT");
      assertThat(queryColumn(other, order)).containsExactly("1", "2");
      assertThat(queryValue(session, "SELECT account_id FROM entry WHERE id = lastval()"))
          .isEqualTo("2");
    } else {
      assertSqlState("40001", () -> execute(session, "COMMIT"));
      assertThat(queryColumn(other, order)).containsExactly("1");
      assertThat(queryValue(session, "SELECT lastval()")).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE account SET balance = 5 WHERE id = 10",
        "SELECT balance FROM account WHERE id = 10"
      })
  void bufferedRowIsNotTrustedIfItsInsertTookAnotherKey(String sql) throws SQLException {
    execute(session, "BEGIN; INSERT INTO account SELECT 10 + balance, 7 FROM account WHERE id = 1");
    execute(session, sql);
    execute(other, INCREMENT);
    assertSqlState("40001", () -> execute(session, "COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "CREATE INDEX ON entry (account_id)"})
  void foreignKeyCheckIsValidatedOnceItsLockIsRolledBack(String setup) throws SQLException {
    execute(session, setup);
    execute(session, "BEGIN; SAVEPOINT a; DELETE FROM account WHERE id = 2; ROLLBACK TO a");
    execute(other, "INSERT INTO entry (account_id) VALUES (2)");
    assertSqlState("40001", () -> execute(session, INCREMENT + "; COMMIT"));
  }

  @Test
  void nestedWriteThatOnlyTheCoordinatorFindsIsVisible() throws SQLException {
    execute(session, "BEGIN; SELECT 1");
    execute(other, INCREMENT);
    execute(session, "WITH u AS (" + INCREMENT + " AND balance = 1) SELECT 1");
    assertThat(queryValue(session, READ)).isEqualTo("2");
  }

  @Test
  void valueFromBeforeARestartOfItsSequenceIsNotReplayed() throws SQLException {
    execute(other, "INSERT INTO entry (account_id) VALUES (1)");
    execute(session, "BEGIN; INSERT INTO entry (account_id) VALUES (2)");
    execute(other, "TRUNCATE entry RESTART IDENTITY");
    execute(session, "COMMIT");
    assertThat(queryValue(other, "SELECT id FROM entry")).isEqualTo("1");
  }

  @Test
  void handOverLeavesNoGapInASequence() throws SQLException {
    execute(session, "BEGIN; INSERT INTO entry (account_id) VALUES (1), (2)");
    execute(
        session, "INSERT INTO entry (account_id) SELECT 1 FROM generate_series(1, 998); COMMIT");

    assertThat(queryValue(other, "SELECT max(id) FROM entry")).isEqualTo("1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT nextval('entry_id_seq') FROM generate_series(1, 3)",
        "SELECT nextval('entry_id_seq') FROM account WHERE id < 2",
        "TABLE next_ids"
      })
  void queryBehindADeferredLockLeavesNoGapInASequence(String sql) throws SQLException {
    execute(session, "CREATE VIEW next_ids AS SELECT nextval('entry_id_seq') FROM account");
    session.setAutoCommit(false);
    execute(session, "UPDATE account SET balance = 1 WHERE id = 2");
    try (var statement = session.createStatement()) {
      statement.setFetchSize(1);
      try (var rows = statement.executeQuery(sql)) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(1);
      }
    }
  }

  @Test
  void replayUsesTheSettingsOfEachStatement() throws SQLException {
    execute(session, "BEGIN; SET LOCAL app.note = 'first'");
    execute(session, "UPDATE account SET note = current_setting('app.note') WHERE id = 1");
    execute(other, INCREMENT);
    execute(session, "SET LOCAL app.note = 'second'; SET TRANSACTION READ ONLY; COMMIT");

    assertThat(queryValue(other, "SELECT note FROM account WHERE id = 1")).isEqualTo("first");
  }

  @Test
  void rollbackToADeferredSavepointUndoesOnlyLaterWrites() throws SQLException {
    execute(session, "BEGIN; SAVEPOINT a; " + INCREMENT + "; SAVEPOINT b; " + INCREMENT);
    assertThat(getOpenTransactionCount()).isZero();
    execute(session, "ROLLBACK TO b; COMMIT");

    assertThat(queryValue(other, READ)).isEqualTo("1");
  }

  @Test
  void deferredConstraintIsCheckedAtCommit() throws SQLException {
    execute(session, "CREATE TABLE child (account_id int REFERENCES account INITIALLY DEFERRED)");
    execute(session, "BEGIN; SAVEPOINT a; INSERT INTO child VALUES (9); ROLLBACK TO a; COMMIT");
    execute(session, "BEGIN; INSERT INTO child VALUES (9)");

    assertSqlState("23503", () -> execute(session, "COMMIT"));
  }

  @Test
  void idleSessionTakesItsLocks() throws Exception {
    execute(session, "BEGIN; " + INCREMENT);
    waitUntil(() -> !cluster.database.getCoordinator().listLocks().isEmpty());

    assertSqlState("55P03", () -> execute(other, READ + " FOR UPDATE NOWAIT"));
    execute(session, "COMMIT");
    assertThat(queryValue(other, READ)).isEqualTo("1");
  }

  @Test
  void commitThatWaitsForALockCanTimeOut() throws Exception {
    execute(other, "BEGIN; " + READ + " FOR UPDATE");
    execute(session, "SET statement_timeout = 300; BEGIN; " + INCREMENT);

    assertSqlState("57014", () -> execute(session, "COMMIT"));
    execute(other, "COMMIT");
    assertThat(queryValue(other, READ)).isEqualTo("0");
  }

  @Test
  void commitThatDeadlocksIsReplayed() throws Exception {
    execute(other, "BEGIN; SELECT FROM account WHERE id = 2 FOR UPDATE");
    execute(session, "INSERT INTO account VALUES (3, 0)");
    try (Connection third = cluster.connect(nodeId)) {
      execute(third, "BEGIN; SELECT FROM account WHERE id = 3 FOR UPDATE");
      execute(session, "BEGIN; " + INCREMENT + "; DELETE FROM account WHERE id = 3");
      execute(session, "DELETE FROM account WHERE id = 2");
      Future<?> commit = startInBackground(() -> execute(session, "COMMIT"));
      waitUntilLockIsAwaited();
      Future<?> update = startInBackground(() -> execute(other, INCREMENT + "; COMMIT"));
      waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().filter(l -> !l.granted()).count()
              == 2);
      execute(third, "COMMIT");

      update.get();
      commit.get();
    }
    assertThat(queryColumn(other, "SELECT balance FROM account")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN, SELECT",
    "BEGIN, SELECT FROM account WHERE id = 1 FOR UPDATE",
    "BEGIN; SET LOCAL quorate.local_execution = off, SELECT",
    "BEGIN ISOLATION LEVEL READ COMMITTED, SELECT"
  })
  void openTransactionOutlivesItsCoordinator(String start, String read) throws SQLException {
    execute(session, start);
    String insert = "INSERT INTO entry (id, account_id) VALUES (%s, 1) RETURNING entry::text";
    String entry = queryValue(session, insert.formatted("DEFAULT"));
    execute(session, read + "; " + INCREMENT.replace("id = 1", "id = 2"));
    String lockedEntry = queryValue(session, insert.formatted("9"));
    cluster.failOverTo(TestCluster.FOLLOWER);
    // Otherwise the transaction could miss a whole term, whose lock holders no successor knows.
    cluster.getNode(nodeId).awaitViewRefresh();
    execute(session, INCREMENT);
    cluster.failOverTo(TestCluster.COORDINATOR);
    execute(session, "COMMIT");

    assertThat(queryColumn(other, "SELECT entry::text FROM entry ORDER BY id"))
        .containsExactly(entry, lockedEntry);
    assertThat(queryColumn(other, "SELECT balance FROM account")).containsExactly("1", "1");
  }

  @Test
  void revealedIdIsTheOneThatCommitsAndTakesNoLock() throws SQLException {
    execute(session, "BEGIN; " + INCREMENT);
    String id = queryValue(session, "SELECT pg_current_xact_id_if_assigned()");
    execute(other, READ + " FOR UPDATE NOWAIT");
    execute(session, "COMMIT");

    assertThat(queryValue(other, "SELECT pg_xact_status('" + id + "')")).isEqualTo("committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", INCREMENT})
  void transactionWithARevealedIdIsNotReplayed(String write) throws SQLException {
    execute(session, "BEGIN; " + write);
    String id = queryValue(session, "SELECT pg_current_xact_id()");
    cluster.failOverTo(TestCluster.FOLLOWER);

    assertSqlState("40001", () -> execute(session, "COMMIT"));
    assertThat(queryValue(other, "SELECT pg_xact_status('" + id + "')")).isEqualTo("aborted");
    assertThat(queryValue(other, READ)).isEqualTo("0");
  }

  @Test
  void longScanIsForwardedOnceItsReplaysHaveAddedUp() throws SQLException {
    String scan = "SELECT sum(balance) FROM account";
    execute(session, "INSERT INTO account SELECT n, 0 FROM generate_series(3, 100) n");

    assertThat(countLocalRuns(scan, "")).isEqualTo(MAX_RUN_COUNT);
    assertThat(countLocalRuns(scan, INCREMENT)).isBetween(2, 15);
  }

  @Test
  void transactionIsForwardedOnceItRepeatsMoreThanItSaves() throws SQLException {
    String lock = READ + " FOR UPDATE;";

    assertThat(countLocalRuns(READ, lock + INCREMENT)).isEqualTo(MAX_RUN_COUNT);
    assertThat(countLocalRuns(READ, lock.repeat(8))).isBetween(2, 20);
  }

  /** Repeats a transaction until its {@code firstStatement} is forwarded. */
  private int countLocalRuns(String firstStatement, String laterStatements) throws SQLException {
    for (int count = 0; count < MAX_RUN_COUNT; count++) {
      execute(session, "BEGIN; SET LOCAL quorate.local_execution = auto; " + firstStatement);
      boolean isForwarded = getOpenTransactionCount() > 0;
      execute(session, "SET LOCAL quorate.local_execution = always;" + laterStatements + ";COMMIT");
      if (isForwarded) {
        return count;
      }
    }
    return MAX_RUN_COUNT;
  }

  @Test
  void byDefaultOnlyAFrequentStatementIsDeferredUntilItMispredicts() throws SQLException {
    String update = "UPDATE account SET note = 'a' WHERE id = 1 AND balance = 0";
    execute(session, "RESET quorate.local_execution");
    session.setAutoCommit(false);
    for (int count = 0; count < 20; count++) {
      execute(session, update);
      assertThat(getOpenTransactionCount()).isOne();
      session.commit();
    }
    execute(session, update);
    assertThat(getOpenTransactionCount()).isZero();
    execute(other, INCREMENT);
    assertSqlState("40001", session::commit);

    execute(other, "UPDATE account SET balance = 0");
    for (int count = 0; count < 2; count++) {
      execute(session, update);
      assertThat(getOpenTransactionCount()).isOne();
      session.commit();
    }
  }
}
