package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In a random schedule, validated statements wait and reply exactly as forwarded ones do. */
class ReadCommittedScheduleTest extends ScriptedClusterTest {
  private static final int STEP_COUNT = 300;
  private static final int KEY_COUNT = 4;
  private static final long STEP_MICROS = 20_000;
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String READ = "SELECT * FROM item WHERE id = %d";

  private static final List<String> STATEMENTS =
      List.of(
          READ,
          READ + " FOR UPDATE",
          READ + " FOR KEY SHARE",
          READ + " AND amount > %d FOR SHARE",
          "UPDATE item SET amount = amount + 1 WHERE id = %d",
          "UPDATE item SET amount = 0 WHERE id = %d AND amount < %d RETURNING code",
          "UPDATE item SET amount = amount + 1 WHERE code = %d RETURNING id, amount",
          "UPDATE item SET code = %2$d WHERE id = %1$d",
          "UPDATE item SET id = %2$d WHERE id = %1$d",
          "DELETE FROM item WHERE id = %d",
          "DELETE FROM child WHERE id = %d RETURNING item_id",
          "INSERT INTO item VALUES (%d, %d, 0)",
          "INSERT INTO item VALUES (%d, %d, 0) ON CONFLICT DO NOTHING",
          "INSERT INTO item VALUES (%d, %d, 0) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1 RETURNING amount",
          "INSERT INTO child VALUES (%d, %d)",
          "UPDATE child SET item_id = %2$d WHERE id = %1$d",
          "UPDATE item SET amount = (SELECT item_id FROM child WHERE id = %d) WHERE id = %d",
          "COMMIT",
          "COMMIT",
          "COMMIT",
          "COMMIT");

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("simulation.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void localExecutionChangesNoWaitOrReply(long seed) {
    List<String> forwarded = runSchedule(seed, "off");
    assertThat(runSchedule(seed, "auto")).containsExactlyElementsOf(forwarded);
    assertThat(
            cluster
                .getCoordinatorNode()
                .server
                .getExecutionServices()
                .replayCounters()
                .repeatedSteps()
                .count())
        .isPositive();
  }

  /** With two sessions, at most one waits, so no race decides the order of two wake-ups. */
  private List<String> runSchedule(long seed, String mode) {
    queryInOtherSession(
        """
        DROP TABLE IF EXISTS child, item;
        CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, amount int CHECK (amount < 9));
        CREATE TABLE child (id int PRIMARY KEY, item_id int REFERENCES item);
        INSERT INTO item VALUES (0, 0, 0), (1, 1, 1)
        """);
    List<ClientConnection> sessions = List.of(connect(FOLLOWER), connect(FOLLOWER));
    for (ClientConnection session : sessions) {
      session.query("SET quorate.local_execution = " + mode + "; TABLE item");
      session.query(BEGIN);
    }
    Random random = new Random(seed);
    Map<ClientConnection, CompletableFuture<Response>> pendingReplies = new HashMap<>();
    List<String> history = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = random.nextInt(sessions.size());
      index = pendingReplies.containsKey(sessions.get(index)) ? 1 - index : index;
      ClientConnection session = sessions.get(index);
      String template = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
      String sql = template.formatted(random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT));
      history.add(step + ": session " + index + " sends " + sql);
      if (sql.equals("COMMIT")) {
        cluster.getNode(FOLLOWER).applyQueue.stall(random.nextInt(4) * STEP_MICROS);
        sql += "; " + BEGIN;
      }
      // A new text has no history of failed local attempts.
      CompletableFuture<Response> reply = session.sendQuery("/* " + step + " */ " + sql);
      pendingReplies.put(session, reply);
      if (template.equals(READ)) {
        cluster.loop.runUntil("the replica has caught up", reply::isDone);
      }
      cluster.loop.runFor(STEP_MICROS);
      for (ClientConnection other : sessions) {
        CompletableFuture<Response> pending = pendingReplies.get(other);
        if (pending != null && pending.isDone()) {
          pendingReplies.remove(other);
          String text = other.awaitLastReply(pending);
          history.add("session " + sessions.indexOf(other) + " gets " + text);
          if (text.startsWith("E(")) {
            other.query("ROLLBACK; " + BEGIN);
          }
        }
      }
    }
    sessions.forEach(ClientConnection::close);
    cluster.loop.runFor(REQUEST_MICROS);
    history.add(queryInOtherSession("SELECT * FROM item FULL JOIN child USING (id) ORDER BY id"));
    return history;
  }
}
