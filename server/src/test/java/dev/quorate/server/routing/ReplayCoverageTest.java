package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that a change of coordinator must not fail, with what their replay must keep. */
class ReplayCoverageTest extends ScriptedClusterTest {
  private static final String INSERT = "INSERT INTO item DEFAULT VALUES";

  private ClientConnection session;

  @BeforeEach
  void createTable() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE item (
          id serial PRIMARY KEY, parent_id int REFERENCES item DEFERRABLE,
          writer text DEFAULT current_user)
        """);
  }

  @Test
  void pipelinedStatementsKeepTheirOwnRoles() {
    session.query("CREATE ROLE first SUPERUSER; CREATE ROLE second SUPERUSER");
    session.query("BEGIN; SET LOCAL ROLE first");
    for (int index = 0; index < 100; index++) {
      session.addExecution(INSERT, List.of(), false);
    }
    session.addExecution("SET LOCAL ROLE second", List.of(), false);
    session.addExecution(INSERT, List.of(), false);
    session.awaitLastReply(session.sendSync());
    failOver(true);

    assertThat(session.query("COMMIT; SELECT writer, count(*) FROM item GROUP BY 1 ORDER BY 1"))
        .isEqualTo("D(first,100) D(second,1) C(SELECT 2)");
    assertThat(session.query("SELECT current_user")).startsWith("D(quorate)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void constraintStaysDeferredAndIsChecked(int nodeId) {
    ClientConnection writer = connect(nodeId);
    writer.query("BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO item VALUES (1, 99)");
    electSuccessor(true);

    assertThat(writer.query("INSERT INTO item VALUES (2, 3); INSERT INTO item VALUES (3)"))
        .isEqualTo("C(INSERT 0 1)");
    assertThat(writer.query("COMMIT")).isEqualTo("E(23503)");
  }

  @Test
  void tableLockIsTakenAgainAndOrdersSequenceValues() {
    allowReplayAfterOtherLockHolders();
    session.query("BEGIN; LOCK TABLE item; INSERT INTO item (writer) VALUES ('second')");
    failOver(true);
    queryInOtherSession("INSERT INTO item (writer) VALUES ('first')");

    assertThat(session.query("SELECT writer FROM item ORDER BY id"))
        .startsWith("D(first) D(second)");
    var blocked = connect(2).sendQuery(INSERT);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(blocked).isNotDone();
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void thousandsOfSequenceValuesAreKept() {
    session.query("BEGIN; INSERT INTO item (writer) SELECT '' FROM generate_series(1, 5000)");
    failOver(true);

    assertThat(session.query("COMMIT; SELECT count(*), max(id) FROM item"))
        .startsWith("D(5000,5000)");
  }

  @Test
  void onlyRowOfAPortalWithALimitIsReplayed() {
    session.query("BEGIN; " + INSERT);
    session.addExecution("SELECT nextval('item_id_seq') FROM item", List.of(), false, 1);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(2) s");
    failOver(true);

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void firstStatementOfAPipelineIsReplayed() {
    session.addExecution(INSERT, List.of(), false);
    session.sendFlush();
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);
    session.addExecution(INSERT, List.of(), false);

    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(INSERT 0 1)");
    assertThat(session.query("SELECT count(*) FROM item")).startsWith("D(2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT a", "SAVEPOINT a; SAVEPOINT b; ROLLBACK TO a"})
  void switchoverKeepsATransactionThatHasOnlySavepoints(String savepointSql) {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; " + savepointSql);
    CompletableFuture<?> drain = cluster.getCoordinator().drain();
    cluster.loop.runUntil("the coordinator is drained", drain::isDone);
    electSuccessor(true);

    assertThat(session.query(INSERT + "; ROLLBACK TO a; " + INSERT + "; COMMIT"))
        .isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT id FROM item")).isEqualTo("D(2) C(SELECT 1)");
  }

  @Test
  void replayKeepsTheOrderOfSequenceValues() {
    session.query(
        """
        CREATE TABLE account (id int PRIMARY KEY, version int);
        INSERT INTO account VALUES (1, 0);
        SET quorate.local_execution = always;
        CREATE TABLE audit (id serial, version int);
        CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit (version) VALUES (NEW.version); RETURN NEW; END $$;
        CREATE TRIGGER write_audit AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION write_audit()
        """);
    for (int count = 0; count < 4; count++) {
      assertThat(session.query("BEGIN")).doesNotStartWith("E(");
      assertThat(session.query("UPDATE account SET version = version + 1 RETURNING version"))
          .doesNotStartWith("E(");
      var connections = List.copyOf(cluster.connections);
      connections.forEach(connection -> connection.requests.cut());
      var update = session.sendQuery("UPDATE account SET version = version + 1 WHERE id = 1");
      cluster.loop.runFor(REQUEST_MICROS);
      connections.forEach(connection -> connection.serverEnd.closeNow());
      assertThat(session.awaitLastReply(update)).isIn("C(UPDATE 1)", "E(40001)");
      assertThat(session.query("COMMIT")).isIn("C(COMMIT)", "C(ROLLBACK)", "E(40001)");
    }
    assertThat(session.query("SELECT version FROM audit ORDER BY id"))
        .isEqualTo(session.query("SELECT version FROM audit ORDER BY version"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void concurrentIndexBuildThatWaitsForASwitchoverRunsOnTheSuccessor(int nodeId) {
    ClientConnection migration = connect(nodeId);
    CompletableFuture<?> drain = cluster.getCoordinator().drain();
    cluster.loop.runUntil("the coordinator is drained", drain::isDone);
    var build = migration.sendQuery("CREATE INDEX CONCURRENTLY ON item (writer)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(build).isNotDone();
    electSuccessor(true);

    assertThat(migration.awaitLastReply(build)).isEqualTo("C(CREATE INDEX)");
    assertThat(session.query("SELECT count(*) FROM pg_indexes WHERE indexname ~ 'writer'"))
        .startsWith("D(1)");
  }
}
