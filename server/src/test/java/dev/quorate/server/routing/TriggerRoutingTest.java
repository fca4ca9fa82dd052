package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A write that commits after CREATE TRIGGER has fired the trigger, on every route. */
class TriggerRoutingTest extends ScriptedClusterTest {
  private static final String SCHEMA =
      """
      CREATE TABLE parent (id int PRIMARY KEY);
      CREATE TABLE item (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE);
      CREATE TABLE audit (operation text);
      INSERT INTO parent VALUES (1);
      INSERT INTO item VALUES (1, 1);
      CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_OP); RETURN NULL; END'
      """;
  private static final String CREATE_TRIGGER =
      "CREATE TRIGGER audited AFTER INSERT OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_change()";

  @CartesianTest
  void writeAfterTheTriggerFiresItOrFails(
      @CartesianTest.Values(strings = {"INSERT INTO item VALUES (2)", "DELETE FROM parent"})
          String write,
      @CartesianTest.Values(strings = {"always", "off"}) String localExecution,
      @CartesianTest.Values(strings = {"SERIALIZABLE", "READ COMMITTED"}) String isolation) {
    ClientConnection session = beginTransaction(localExecution, isolation);
    session.query("SELECT FROM audit");
    assertThat(queryInOtherSession(CREATE_TRIGGER)).isEqualTo("C(CREATE TRIGGER)");
    session.query(write);

    assertAuditedIfCommitted(session);
  }

  @CartesianTest
  void writeBeforeTheTriggerCommitsFirstOrFails(
      @CartesianTest.Values(strings = {"INSERT INTO item VALUES (2)", "DELETE FROM parent"})
          String write,
      @CartesianTest.Values(strings = {"always", "off"}) String localExecution,
      @CartesianTest.Values(strings = {"SERIALIZABLE", "READ COMMITTED"}) String isolation) {
    ClientConnection session = beginTransaction(localExecution, isolation);
    session.query(write);
    ClientConnection creator = connect(2);
    var creation = creator.sendQuery(CREATE_TRIGGER);
    cluster.loop.runFor(REQUEST_MICROS);

    if (creation.isDone()) {
      assertAuditedIfCommitted(session);
    } else {

      assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    }
    assertThat(creator.awaitLastReply(creation)).isEqualTo("C(CREATE TRIGGER)");
  }

  @CartesianTest
  void rowThatATriggerHasChangedIsNotOverwritten(
      @CartesianTest.Values(strings = {"WHERE id = 2", "WHERE id IN (1, 2)", ""}) String condition,
      @CartesianTest.Values(strings = {"always", "off"}) String localExecution) {
    ClientConnection session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE pair (id int PRIMARY KEY, n int);
        INSERT INTO pair VALUES (1, 0), (2, 0);
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE pair SET n = 10 WHERE id = 2; RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON pair FOR EACH ROW WHEN (NEW.n = 1) EXECUTE FUNCTION touch()
        """);
    session.query("SET quorate.local_execution = " + localExecution);
    // A write can defer its lock only once its plan has run.
    session.query("UPDATE pair SET n = 0 " + condition);
    session.query("BEGIN; TABLE pair");

    assertThat(session.query("UPDATE pair SET n = 1 " + condition)).isEqualTo("E(27000)");
  }

  private ClientConnection beginTransaction(String localExecution, String isolation) {
    ClientConnection session = connect(FOLLOWER);
    session.query(SCHEMA);
    session.query("SET quorate.local_execution = " + localExecution);
    session.query("BEGIN ISOLATION LEVEL " + isolation);
    return session;
  }

  private void assertAuditedIfCommitted(ClientConnection session) {
    boolean hasCommitted = session.query("COMMIT").equals("C(COMMIT)");
    assertThat(
            queryInOtherSession(
                "SELECT (SELECT count(*) FROM audit), (SELECT count(*) <> 1 FROM item)"))
        .startsWith(hasCommitted ? "D(1,t)" : "D(0,f)");
  }
}
