package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Parse answers from the node's catalog, and nothing that is stale in it reaches a client. */
@Timeout(60)
class ParseTest {
  private static final String WIDEN = "ALTER TABLE t ALTER k TYPE bigint";

  private final CompletableFuture<Void> confirmation = new CompletableFuture<>();
  private TestCluster cluster;
  private WireClient client;
  private WireClient other;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(TestCluster.FOLLOWER));
    other = new WireClient(cluster.getPort(TestCluster.COORDINATOR));
    other.query("CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 1)");
    cluster.database.waitUntilApplied();
  }

  @AfterEach
  void stopCluster() throws IOException {
    confirmation.complete(null);
    client.close();
    other.close();
    cluster.close();
  }

  @Test
  void parseWaitsForNoQuorum() throws IOException {
    cluster.database.delayReadsUntil(confirmation);
    assertThat(client.parse("s", "SELECT k FROM t").sync()).isEqualTo("1 Z(I)");

    confirmation.complete(null);
    assertThat(client.query("EXECUTE s")).isEqualTo("T D(1) C(SELECT 1) Z(I)");
  }

  @Test
  void typesComeFromTheConfirmedCatalog() throws IOException {
    cluster.database.delayReadsUntil(confirmation);
    client.parse("s", "UPDATE t SET k = $1 RETURNING k").sync();
    other.query(WIDEN);
    confirmation.complete(null);

    client.add('B', "", "s", (short) 0, (short) 1, 11, "50000000000".getBytes(UTF_8), (short) 0);
    assertThat(client.execute("", 0).sync()).isEqualTo("2 D(50000000000) C(UPDATE 1) Z(I)");
  }

  @Test
  void resultTypesAreFixedOnceConfirmed() throws IOException {
    client.parse("s", "SELECT k FROM t").sync();
    client.query("SELECT 1");
    other.query(WIDEN);

    assertThat(client.bind("", "s").execute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
  }

  @Test
  void statementThatOnlyAStaleCatalogRejectsIsAccepted() throws IOException {
    cluster.database.delayReadsUntil(confirmation);
    client.parse("s", "SELECT added FROM t").add('S').flush();
    other.query("ALTER TABLE t ADD added int");
    confirmation.complete(null);

    assertThat(client.readUntil('Z')).isEqualTo("1 Z(I)");
  }

  @Test
  void statementThatOnlyAStaleCatalogAcceptsFailsAtItsFirstUse() throws IOException {
    cluster.database.delayReadsUntil(confirmation);
    client.parse("s", "SELECT k FROM t").sync();
    other.query("DROP TABLE t");
    confirmation.complete(null);

    assertThat(client.add('D', 'S', "s").sync()).isEqualTo("E(42P01@15) Z(I)");
  }

  @Test
  void pipelineAnalyzesAnUnconfirmedStatementInItsTransaction() throws IOException {
    cluster.database.delayReadsUntil(confirmation);
    client.parse("a", "UPDATE t SET k = k + 1").parse("b", "SELECT k FROM t").sync();
    client.query("BEGIN; UPDATE t SET k = 5");
    client.bind("", "a").execute("", 0).bind("", "b").execute("", 0);

    assertThat(client.sync()).isEqualTo("2 C(UPDATE 1) 2 D(6) C(SELECT 1) Z(T)");
  }
}
