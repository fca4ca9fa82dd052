package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit whose attempt is discarded fires each deferred trigger event again. */
class DeferredTriggerRerunTest extends ScriptedClusterTest {
  private static final String SCHEMA =
      """
      CREATE TABLE entry (id int PRIMARY KEY, amount int);
      CREATE TABLE total (id int PRIMARY KEY, amount int CHECK (amount >= 0));
      INSERT INTO total VALUES (1, 0), (2, 0);
      CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE total SET amount = amount + NEW.amount WHERE id = NEW.id; RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER add_amount AFTER INSERT ON entry DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION add_amount()
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | SERIALIZABLE   |  7 | C(COMMIT) | D(5) D(8)
          2 | SERIALIZABLE   |  7 | C(COMMIT) | D(5) D(8)
          2 | READ COMMITTED |  7 | C(COMMIT) | D(5) D(8)
          2 | READ COMMITTED | -7 | E(23514)  | D(0) D(1)
          """)
  void triggerThatWaitsForALockTakesEffectOnce(
      int nodeId, String isolation, int amount, String expectedReply, String expectedRows) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(nodeId);
    holder.query(SCHEMA);
    holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE total SET amount = 1 WHERE id = 2");
    session.query("BEGIN ISOLATION LEVEL " + isolation);
    session.query("INSERT INTO entry VALUES (1, 5), (2, " + amount + ")");

    var commit = session.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(commit).isNotDone();
    holder.query("COMMIT");

    assertThat(session.awaitLastReply(commit)).isEqualTo(expectedReply);
    assertThat(session.query("SELECT amount FROM total ORDER BY id"))
        .isEqualTo(expectedRows + " C(SELECT 2)");
  }
}
