package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are those of PostgreSQL 15. */
class SequenceCacheTest extends ScriptedClusterTest {
  @ParameterizedTest
  @CsvSource({
    "ALTER SEQUENCE item_id_seq INCREMENT 2, 21",
    "ALTER SEQUENCE item_id_seq RESTART, 21",
    "ALTER SEQUENCE item_id_seq OWNED BY NONE, 21",
    "TRUNCATE item RESTART IDENTITY, 21",
    "ALTER SEQUENCE item_id_seq RENAME TO renamed, 2",
    "DROP TABLE item, 2"
  })
  void rolledBackChangeDiscardsOnlyItsSessionsCache(String change, long expected) {
    ClientConnection session = connect(FOLLOWER);
    ClientConnection other = connect(1);
    session.query("CREATE TABLE item (id serial); ALTER SEQUENCE item_id_seq CACHE 10");
    assertNextValue(session, 1);
    assertNextValue(other, 11);

    assertThat(session.query("BEGIN; " + change + "; ROLLBACK")).doesNotContain("E(");

    assertNextValue(session, expected);
    assertNextValue(other, 12);
  }

  private static void assertNextValue(ClientConnection session, long expected) {
    assertThat(session.query("SELECT nextval('item_id_seq')"))
        .isEqualTo("D(" + expected + ") C(SELECT 1)");
  }
}
