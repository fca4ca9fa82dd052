package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replay keeps no sequence value that setval has made available again. */
class SequenceRewindTest extends ScriptedClusterTest {
  private static final String INSERT = "INSERT INTO event DEFAULT VALUES";
  private static final String REWIND = "SELECT setval('event_id_seq', max(id)) FROM event";
  private static final String REPAIR = "BEGIN; LOCK TABLE event; " + REWIND + "; COMMIT";

  private ClientConnection session;

  @BeforeEach
  void createTable() {
    session = connect(FOLLOWER);
    session.query("CREATE TABLE event (id serial); " + INSERT);
    session.query("SET quorate.local_execution = always");
  }

  @ParameterizedTest
  @CsvSource({"always, false, false", "always, false, true", "off, true, false", "off, true, true"})
  void valueThatWasRewoundUnderATableLockIsNotStoredTwice(
      String mode, boolean failsBefore, boolean failsAfter) {
    session.query("SET quorate.local_execution = " + mode);
    session.query("BEGIN; " + INSERT);
    if (failsBefore) {
      allowReplayAfterOtherLockHolders();
      failOver(true);
    }
    queryInOtherSession(REPAIR + "; " + INSERT);
    if (failsAfter) {
      failOver(true);
    }
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT count(DISTINCT id), max(id) = lastval() FROM event"))
        .startsWith("D(3,t)");
  }

  @Test
  void replayThatWaitsForTheTableLockDrawsAgain() {
    session.query("BEGIN; " + INSERT + " RETURNING id");
    ClientConnection other = connect(2);
    other.query("BEGIN; LOCK TABLE event");
    var pending = session.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    other.query(REWIND + "; COMMIT");
    assertThat(session.awaitLastReply(pending)).isEqualTo("C(COMMIT)");
    assertThat(other.query(INSERT + " RETURNING id")).startsWith("D(3)");
  }

  @Test
  void seenValueThatWasIssuedAgainFailsItsTransaction() {
    session.query("BEGIN; " + INSERT + " RETURNING id");
    queryInOtherSession(REPAIR + "; " + INSERT);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({"1, 100, C(COMMIT)", "1, -100, E(40001)", "-1, -100, C(COMMIT)", "-1, 100, E(40001)"})
  void onlyALaterRewindInvalidatesAValue(int increment, int position, String expectedReply) {
    session.query("ALTER SEQUENCE event_id_seq MINVALUE -1000 INCREMENT " + increment);
    session.query("SELECT setval('event_id_seq', nextval('event_id_seq'), false)");
    session.query("BEGIN; " + INSERT + " RETURNING id");
    queryInOtherSession("SELECT setval('event_id_seq', " + position + ")");
    failOver(true);
    assertThat(session.query("COMMIT")).isEqualTo(expectedReply);
  }

  @Test
  void rewindBetweenTwoDrawsFailsTheirTransaction() {
    session.query("BEGIN; " + INSERT);
    queryInOtherSession(REWIND);
    session.query(INSERT);

    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("SELECT count(*) FROM event")).startsWith("D(1)");
  }
}
