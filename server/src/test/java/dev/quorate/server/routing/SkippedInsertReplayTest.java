package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replay of an insertion does not repeat its wait, and so takes none of the wait's locks. */
class SkippedInsertReplayTest extends ScriptedClusterTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          UPDATE item SET n = 5 ! COMMIT ! (8, 1, 0) ON CONFLICT (code)
          UPDATE item SET n = 5 ! ROLLBACK ! (1, 4, 0) ON CONFLICT (id)
          UPDATE item SET n = 5 ! ROLLBACK ! (8, 1, 0) ON CONFLICT
          DELETE FROM item ! ROLLBACK ! (8, 1, 0) ON CONFLICT (code)
          DELETE FROM item ! COMMIT ! (8, 1, 0) ON CONFLICT
          INSERT INTO item VALUES (5, 5, 0) ! COMMIT ! (8, 5, 0) ON CONFLICT
          INSERT INTO item VALUES (5, 5, 0) ! ROLLBACK ! (5, 5, 0) ON CONFLICT
          """)
  void insertThatWaitedCommitsAfterAFailover(String write, String end, String conflictingRow) {
    ClientConnection holder = connect(2);
    ClientConnection waiter = connect(FOLLOWER);
    holder.query("CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, n int)");
    holder.query("INSERT INTO item VALUES (1, 1, 0)");
    holder.query("SET quorate.local_execution = off");
    waiter.query("SET quorate.local_execution = off");
    holder.query(BEGIN);
    holder.query(write);
    waiter.query(BEGIN);
    CompletableFuture<?> insertion =
        waiter.sendQuery("INSERT INTO item VALUES (9, 9, 0), " + conflictingRow + " DO NOTHING");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(insertion).isNotDone();
    holder.query(end);
    cluster.loop.runUntil("the insertion is answered", insertion::isDone);
    failOver(true);

    assertThat(waiter.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(holder.query("SELECT code FROM item WHERE id = 9")).contains("D(9)");
  }
}
