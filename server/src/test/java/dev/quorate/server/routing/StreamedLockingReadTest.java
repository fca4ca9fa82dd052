package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamedLockingReadTest extends ScriptedClusterTest {
  /** The concurrent transaction changes a row that is still to come, and an earlier result. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE rate SET factor = 2",
        "INSERT INTO item VALUES (0, 0)",
        "UPDATE item SET weight = 0 WHERE id = -1"
      })
  void noRowOfALaterSnapshotIsSent(String concurrentSql) {
    ClientConnection writer = connect(2);
    writer.query(
        """
        CREATE TABLE item (id int PRIMARY KEY, weight int);
        INSERT INTO item SELECT generate_series(1, 1000), 0 UNION SELECT -1, -1;
        CREATE TABLE rate AS SELECT 1 AS factor
        """);
    writer.query("BEGIN; UPDATE item SET weight = 1 WHERE id = 900; " + concurrentSql);
    ClientConnection reader = connect(FOLLOWER);
    reader.query(
        """
        BEGIN;
        DECLARE items CURSOR FOR
        SELECT weight, (SELECT factor FROM rate), repeat('x', 10000) FROM item
        WHERE weight >= 0 ORDER BY id FOR UPDATE
        """);
    assertThat(reader.query("MOVE 800 items")).isEqualTo("C(MOVE 800)");
    writer.query("COMMIT");

    assertThat(reader.query("MOVE 100 items")).isEqualTo("E(40001)");
  }
}
