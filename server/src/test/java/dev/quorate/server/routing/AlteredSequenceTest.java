package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the values that a transaction draws after its own ALTER SEQUENCE. */
class AlteredSequenceTest extends ScriptedClusterTest {
  private static final String DRAW_BATCH = "SELECT max(nextval('ids')) FROM generate_series(1, 99)";

  private ClientConnection session;

  @BeforeEach
  void createSequence() {
    session = connect(FOLLOWER);
    session.query("CREATE SEQUENCE ids; SELECT nextval('ids')");
  }

  @ParameterizedTest
  @CsvSource({
    "INCREMENT 1, 2",
    "INCREMENT 2, 2",
    "AS bigint, 2",
    "NO CYCLE OWNED BY NONE, 2",
    "OWNED BY NONE, 101"
  })
  void rollbackUndoesThemUnlessOnlyTheOwnerWasSet(String options, int expectedValue) {
    session.query("BEGIN; ALTER SEQUENCE ids " + options + "; " + DRAW_BATCH + "; ROLLBACK");
    assertThat(session.query("SELECT nextval('ids')")).startsWith("D(" + expectedValue + ")");
  }

  @Test
  void unchangedOptionDiscardsTheCachedValues() {
    session.query("CREATE SEQUENCE cached CACHE 10; SELECT nextval('cached')");
    queryInOtherSession("ALTER SEQUENCE cached CACHE 10");
    assertThat(session.query("SELECT nextval('cached')")).startsWith("D(11)");
  }

  @ParameterizedTest
  @CsvSource({
    "INCREMENT 1, 100",
    "INCREMENT 2, 199",
    "CACHE 7, 100",
    "CACHE 1; ALTER SEQUENCE ids NO CYCLE, 100"
  })
  void failoverRepeatsNone(String options, int lastValue) {
    session.query("BEGIN; ALTER SEQUENCE ids " + options);
    assertThat(session.query(DRAW_BATCH)).startsWith("D(" + lastValue + ")");
    failOver(false);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("SELECT nextval('ids') > " + lastValue)).startsWith("D(t)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INCREMENT -1", "INCREMENT 5000 MAXVALUE 1000000"})
  void failoverKeepsThePositionIfTheOldDefinitionCannotReachThem(String options) {
    session.query("ALTER SEQUENCE ids RESTART 500 MAXVALUE 1000");
    session.query("BEGIN; ALTER SEQUENCE ids " + options + "; " + DRAW_BATCH);
    failOver(false);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("SELECT nextval('ids') BETWEEN 500 AND 600")).startsWith("D(t)");
  }

  @ParameterizedTest
  @CsvSource({"10, 1005, 1", "-10, -1005, -1"})
  void failoverAfterARollbackKeepsTheOldSeries(int increment, int newIncrement, int remainder) {
    session.query("CREATE SEQUENCE shard INCREMENT " + increment + "; SELECT nextval('shard')");
    session.query("BEGIN; ALTER SEQUENCE shard INCREMENT " + newIncrement);
    session.query("SELECT nextval('shard'); ROLLBACK");
    failOver(false);
    assertThat(session.query("SELECT nextval('shard') % 10")).startsWith("D(" + remainder + ")");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CACHE 1; SELECT setval('ids', 9223372036854775800), nextval('ids'); ROLLBACK",
        "INCREMENT -1 CYCLE; SELECT nextval('ids'); ROLLBACK",
        "INCREMENT 1000000; SELECT nextval('ids'); ROLLBACK; SELECT nextval('ids')"
      })
  void failoverAfterARollbackSkipsOnlyABlock(String script) {
    assertThat(session.query("BEGIN; ALTER SEQUENCE ids " + script)).doesNotContain("E(");
    failOver(false);
    assertThat(session.query("SELECT nextval('ids') BETWEEN 2 AND 500")).startsWith("D(t)");
  }

  @Test
  void commitKeepsThem() {
    session.query("BEGIN; ALTER SEQUENCE ids INCREMENT 1; " + DRAW_BATCH + "; COMMIT");
    assertThat(session.query("SELECT nextval('ids')")).startsWith("D(101)");
    failOver(false);
    assertThat(session.query("SELECT nextval('ids') > 101")).startsWith("D(t)");
  }
}
