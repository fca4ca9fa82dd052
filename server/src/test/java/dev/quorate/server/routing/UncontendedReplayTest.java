package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A transaction is replayed after a failover if no other has touched its rows since it locked them,
 * whichever way each statement first ran: forwarded, validated, or executed after a failed
 * validation.
 */
class UncontendedReplayTest extends ScriptedClusterTest {
  /** Any two succeed in either order. Each transaction has its own keys, from {@code #1} on. */
  private static final List<String> STATEMENTS =
      """
      UPDATE parent SET total = total + 1 WHERE id = #2
      UPDATE parent SET total = total + 1 WHERE id = #2 RETURNING total
      UPDATE parent SET total = total + 2 WHERE id IN (#1, #2)
      UPDATE parent SET total = total WHERE id BETWEEN #1 AND #2 RETURNING id
      UPDATE parent SET total = 1 WHERE id = (SELECT id FROM parent WHERE id = #2 FOR UPDATE)
      SELECT total FROM parent WHERE id IN (#1, #2) FOR UPDATE
      SELECT total FROM parent WHERE id = #2 FOR KEY SHARE
      INSERT INTO child VALUES (#8@, #2, #8@), (#9@, #2, #9@)
      INSERT INTO parent VALUES (#2, 0) ON CONFLICT (id) DO UPDATE SET total = parent.total + 1
      INSERT INTO parent VALUES (#7, 0) ON CONFLICT (id) DO UPDATE SET total = 1 RETURNING id
      INSERT INTO child VALUES (#6@, #2, #1), (#7@, #2, #7) ON CONFLICT DO NOTHING
      WITH added AS (INSERT INTO parent VALUES (#5@, 0)) INSERT INTO child VALUES (#5@, #5@, #5@)
      WITH old AS (DELETE FROM child WHERE id = #1 RETURNING *) INSERT INTO child SELECT * FROM old
      UPDATE child SET parent_id = #2, code = #4@ WHERE id = #1 RETURNING id
      UPDATE child SET id = #3 WHERE id = #1
      DELETE FROM child WHERE id = #1 RETURNING code
      DELETE FROM parent WHERE id = #3 RETURNING id
      INSERT INTO event DEFAULT VALUES
      INSERT INTO event VALUES (-#9@, clock_timestamp())
      UPDATE parent SET total = extract(second FROM clock_timestamp()) * 0 WHERE id = #1
      MERGE INTO parent USING (VALUES (#2), (#6)) source (id) ON source.id = parent.id \
      WHEN MATCHED THEN UPDATE SET total = 3 WHEN NOT MATCHED THEN INSERT VALUES (source.id, 0)
      """
          .lines()
          .toList();

  /** With {@code isSnapshotStale}, a row changes between the snapshot and the first lock. */
  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, off, false",
    "READ COMMITTED, always, false",
    "SERIALIZABLE, off, false",
    "SERIALIZABLE, always, false",
    "SERIALIZABLE, always, true"
  })
  void everyPairOfStatementsIsReplayed(String isolation, String mode, boolean isSnapshotStale) {
    ClientConnection other = connect(FOLLOWER);
    other.query(
        """
        CREATE TABLE parent (id int PRIMARY KEY, total int);
        CREATE TABLE child (
          id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE, code int UNIQUE);
        CREATE TABLE event (id serial PRIMARY KEY, created_at timestamptz);
        CREATE INDEX ON child (parent_id)
        """);
    List<ClientConnection> sessions = STATEMENTS.stream().map(_ -> connect(FOLLOWER)).toList();
    List<String> failures = new ArrayList<>();
    int keyPrefix = 100;
    for (String first : STATEMENTS) {
      Map<String, ClientConnection> sessionsBySql = new LinkedHashMap<>();
      for (String second : STATEMENTS) {
        String prefix = String.valueOf(keyPrefix++);
        other.query(
            """
            INSERT INTO parent VALUES (#1, 0), (#2, 0), (#3, 0);
            INSERT INTO child VALUES (#1, #1, #1), (#2, #3, #2)
            """
                .replace("#", prefix));
        ClientConnection session = sessions.get(sessionsBySql.size());
        session.query("SET quorate.local_execution = " + mode);
        session.query("BEGIN ISOLATION LEVEL " + isolation);
        session.query("SELECT FROM child WHERE id = #1".replace("#", prefix));
        if (isSnapshotStale) {
          other.query("UPDATE parent SET total = 5 WHERE id = #2".replace("#", prefix));
        }
        List<String> pair = List.of(first.replace("@", "0"), second.replace("@", "1"));
        for (String sql : pair) {
          assertThat(session.query(sql.replace("#", prefix))).as("%s", pair).doesNotContain("E(");
        }
        sessionsBySql.put(String.join("; ", pair), session);
      }
      failOver(true);
      sessionsBySql.forEach((sql, session) -> {
        if (!session.query("COMMIT").equals("C(COMMIT)")) {
          failures.add(sql);
        }
      });
    }
    assertThat(String.join("\n", failures)).isEmpty();
  }
}
