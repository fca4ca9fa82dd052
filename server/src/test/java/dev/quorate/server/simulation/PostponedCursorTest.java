package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cursor that starts at its first FETCH misses its transaction's later writes in a replay too.
 */
class PostponedCursorTest extends ScriptedClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void failoverKeepsItsRows(String mode) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item (id int PRIMARY KEY); SET quorate.local_execution = " + mode);
    session.query("BEGIN; INSERT INTO item VALUES (1)");
    session.query("DECLARE c CURSOR FOR TABLE item FOR UPDATE; INSERT INTO item VALUES (2)");
    electSuccessor(true);
    assertThat(session.query("FETCH ALL c")).isEqualTo("D(1) C(FETCH 1)");
    electSuccessor(true);

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("TABLE item")).isEqualTo("D(1) D(2) C(SELECT 2)");
    cluster.assertIdle();
  }
}
