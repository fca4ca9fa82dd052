package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seeded random input must cause no internal error or hang, and must leave no transaction open. */
@Timeout(600)
class WireFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seedCount", 300);
  private static final List<String> NAMES = List.of("", "", "", "a", "c");
  private static final List<String> STATEMENTS =
      List.of(
          "",
          "BEGIN",
          "BEGIN",
          "BEGIN READ ONLY",
          "COMMIT",
          "ROLLBACK",
          "COMMIT AND CHAIN",
          "SAVEPOINT s",
          "ROLLBACK TO s",
          "RELEASE s",
          "SELECT 1",
          "SELECT 1/0",
          "SELECT $1::int",
          "SELECT * FROM t",
          "SELECT FROM",
          "SHOW TimeZone",
          "SET LOCAL TimeZone = 'Asia/Tokyo'",
          "SELECT repeat('x', 30000) FROM generate_series(1, 30)",
          "UPDATE t SET v = v + 1 RETURNING v",
          "SELECT 1; SELECT 2",
          "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT repeat('x', 30000) FROM generate_series(1, 30)",
          "FETCH 2 FROM c",
          "FETCH BACKWARD 1 FROM c",
          "MOVE ALL FROM c",
          "FETCH a",
          "MOVE a",
          "CLOSE c",
          "CLOSE ALL",
          "PREPARE a AS SELECT 1",
          "EXECUTE a",
          "EXECUTE a (1)",
          "DEALLOCATE a",
          "DISCARD ALL",
          "COPY t FROM STDIN",
          "COPY t TO STDOUT");

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    try (WireClient client = new WireClient(cluster.getPort(TestCluster.COORDINATOR))) {
      client.query(
          "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)");
    }
  }

  @AfterEach
  void checkAndStopCluster() throws Exception {
    try (TestCluster stopping = cluster;
        WireClient client = new WireClient(stopping.getPort(TestCluster.FOLLOWER))) {
      waitUntil(() -> stopping.database.getCoordinator().getOpenTransactionCount() == 0);
      assertThat(client.query("UPDATE t SET v = 0 WHERE k = 1")).isEqualTo("C(UPDATE 1) Z(I)");
    }
  }

  @Test
  void randomMessageSequencesAreAllAnswered() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      try (WireClient client = new WireClient(cluster.getPort(1 + seed % 2))) {
        for (int count = 0; count < 40; count++) {
          addRandomMessage(client, random);
        }
        String transcript =
            client
                .add('c')
                .add('S')
                .add('Q', "ROLLBACK")
                .add('Q', "SELECT 'end'")
                .add('X')
                .readUntil('\0');
        assertThat(transcript.replace("x", ""))
            .as("seed " + seed)
            .doesNotContain("XX000")
            .endsWith("T D(end) C(SELECT 1) Z(I) EOF");
      }
    }
  }

  /** One of these sizes fills the sockets, and leaves the end of the result in the server. */
  @Test
  void terminateDropsNoUnsentReply() throws Exception {
    List<WireClient> clients = new ArrayList<>();
    for (int rowCount = 1; rowCount <= 40; rowCount++) {
      WireClient client = new WireClient(cluster.getPort(TestCluster.FOLLOWER));
      clients.add(client);
      client.add('Q', "SELECT repeat('x', 20000) FROM generate_series(1, " + rowCount + ")");
      client.add('X').flush();
    }
    Thread.sleep(500);
    for (WireClient client : clients) {
      try (client) {
        assertThat(client.readUntil('\0').replace("x", "")).endsWith("Z(I) EOF");
      }
    }
  }

  @Test
  void pipelineRunsBeforeItsClientReads() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(TestCluster.FOLLOWER));
        WireClient observer = new WireClient(cluster.getPort(TestCluster.FOLLOWER))) {
      for (int index = 0; index < 300; index++) {
        client.add('Q', "SELECT '" + "x".repeat(8000) + "'");
      }
      client.add('Q', "SET application_name = 'finished'");
      for (int index = 0; index < 20; index++) {
        client.add('Q', "SELECT '" + "x".repeat(8000) + "'");
      }
      client.add('Q', "SELECT 'end'").add('X');

      assertTimeoutPreemptively(
          Duration.ofSeconds(30),
          () -> {
            client.flush();
            while (!observer
                .query("SELECT application_name FROM pg_stat_activity")
                .contains("finished")) {
              Thread.sleep(10);
            }
          });

      assertThat(client.readUntil('\0').replace("x", "")).endsWith("T D(end) C(SELECT 1) Z(I) EOF");
    }
  }

  @Test
  void randomBytesEndOnlyTheirOwnConnection() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] noise = createBytes(random, 60);
      int port = cluster.getPort(1 + seed % 2);
      try (WireClient client = new WireClient(port)) {
        client.query("BEGIN; UPDATE t SET v = 1");
        client.addBytes(noise).shutDownOutput();
        assertThat(client.readUntil('\0'))
            .as("seed " + seed)
            .doesNotContain("XX000")
            .endsWith("EOF");
      }
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(8 + noise.length)
                    .putInt(8 + noise.length)
                    .putInt(3 << 16)
                    .put(noise)
                    .array());
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .as("seed " + seed)
            .contains("FATAL")
            .doesNotContain("XX000");
      }
    }
  }

  private static void addRandomMessage(WireClient client, Random random) {
    String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
    String name = NAMES.get(random.nextInt(NAMES.size()));
    char target = random.nextBoolean() ? 'S' : 'P';
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> client.add('Q', sql);
      case 4, 5 -> client.parse("", sql).bind(name, "").execute(name, random.nextInt(3));
      case 13 ->
          client
              .parse("", sql)
              .bind("", "")
              .execute("", 0)
              .bind("", name)
              .execute("", random.nextInt(3))
              .bind("", "")
              .execute("", 0);
      case 6 -> client.parse(name, sql);
      case 7 ->
          client.add(
              'B',
              "",
              name,
              (short) 1,
              (short) random.nextInt(2),
              (short) 1,
              4,
              0x31323334,
              (short) 1,
              (short) 1);
      case 8 -> client.bind(name, NAMES.get(random.nextInt(NAMES.size())));
      case 9 -> client.execute(name, random.nextInt(3));
      case 10 -> client.add('D', target, name);
      case 11 -> client.add('C', target, name);
      case 12 ->
          client.add("QPBDECdfF".charAt(random.nextInt(9)), (Object) createBytes(random, 12));
      default -> client.add('S');
    }
  }

  private static byte[] createBytes(Random random, int maxLength) {
    byte[] bytes = new byte[1 + random.nextInt(maxLength)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = random.nextInt(3) == 0 ? 0 : (byte) random.nextInt(256);
    }
    return bytes;
  }
}
