package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** When a session sends keep-alive messages. */
class KeepAliveTest extends WireSessionTest {
  private static final String KEEP_ALIVE = "S(in_hot_standby=off)";

  @Test
  void slowCopyInSendsKeepAlives() throws IOException {
    sendSlowCopy(client);

    assertThat(client.readUntil('S')).isEqualTo(KEEP_ALIVE);
  }

  @Test
  void libPqGetsKeepAlivesOnlyAfterItsCopyIn() throws IOException {
    try (WireClient libPq =
        new WireClient(cluster.getPort(nodeId), "user", "quorate", "datestyle", "ISO, MDY", "")) {
      sendSlowCopy(libPq);

      assertThat(libPq.add('Q', "SELECT pg_sleep(1)").readUntil('S'))
          .startsWith("C(COPY 1) Z")
          .endsWith(KEEP_ALIVE);
    }
  }

  @Test
  void replyToBeginWaitsForThePipelinedStatementUntilAKeepAliveIsDue() throws IOException {
    try (WireClient holder = connect()) {
      holder.query("BEGIN; SELECT id FROM item FOR UPDATE");
      long startNanos = System.nanoTime();

      client.add('Q', "BEGIN").run("DELETE FROM item").add('S');

      assertThat(client.readUntil('Z')).startsWith("C(BEGIN) Z");
      assertThat(System.nanoTime() - startNanos)
          .isGreaterThan(KeepAlivePacer.MIN_INTERVAL_NANOS / 2);
      holder.query("COMMIT");
      assertThat(client.readUntil('Z')).contains("C(DELETE 1)");
    }
  }

  @Test
  void replyToBeginIsSentBeforeAnIncompleteStatement() throws IOException {
    assertThat(client.add('Q', "BEGIN").run("SELECT 1").readUntil('Z')).startsWith("C(BEGIN) Z");
    assertThat(client.sync()).contains("C(SELECT 1)");
  }

  /** The event loop sends the keep-alives, so they show that the conversion does not block it. */
  @Test
  void binaryFetchOfALargeTextRowSendsKeepAlives() throws IOException {
    String columns = String.join(", ", Collections.nCopies(80, "n"));
    client.query(
        "BEGIN; DECLARE wide SCROLL CURSOR FOR SELECT "
            + columns
            + " FROM (SELECT repeat('7', 100000)::numeric AS n) AS source; MOVE ALL wide");
    client
        .parse("", "FETCH FIRST wide")
        .add('B', "", "", (short) 0, (short) 0, (short) 1, (short) 1)
        .execute("", 0)
        .add('S')
        .add('Q', "SELECT pg_sleep(1)");

    for (int index = 0; index < 2; index++) {
      assertThat(client.readUntil('S').contains("C(FETCH 1)")).isFalse();
    }
    assertThat(client.readUntil('C').endsWith("C(FETCH 1)")).isTrue();
  }

  @Test
  void binaryFetchKeepsTheOrderOfLargeAndSmallRows() throws IOException {
    client.query(
        """
        BEGIN; DECLARE mixed SCROLL CURSOR FOR
          SELECT 'row' || id, repeat('x', id % 3 * 200000) FROM generate_series(1, 5) AS id\
        """);

    assertThat(fetchBinary("FETCH ALL mixed")).matches(".*row1.*row2.*row3.*row4.*row5.*FETCH 5.*");
    assertThat(fetchBinary("FETCH BACKWARD 4 mixed"))
        .matches(".*row5.*row4.*row3.*row2.*FETCH 4.*");
  }

  /** Returns the replies without the padding of the rows. */
  private String fetchBinary(String sql) throws IOException {
    return client
        .parse("", sql)
        .add('B', "", "", (short) 0, (short) 0, (short) 1, (short) 1)
        .execute("", 0)
        .sync()
        .replace("x", "");
  }

  private static void sendSlowCopy(WireClient sender) throws IOException {
    sender.query("CREATE TABLE slow (id int, filler text DEFAULT pg_sleep(1)::text)");
    sender.add('Q', "COPY slow (id) FROM STDIN").readUntil('G');
    sender.add('d', (Object) "1\n".getBytes(UTF_8)).add('c');
  }
}
