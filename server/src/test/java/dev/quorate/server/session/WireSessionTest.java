package dev.quorate.server.session;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each test with a client of the coordinator, and with one of a follower. */
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
@Timeout(60)
abstract class WireSessionTest {
  @Parameter int nodeId;
  TestCluster cluster;
  WireClient client;

  @BeforeEach
  final void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = connect();
    client.query("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
  }

  @AfterEach
  final void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  final WireClient connect() throws IOException {
    return new WireClient(cluster.getPort(nodeId));
  }

  final String queryInOtherSession(String sql) throws IOException {
    try (WireClient other = connect()) {
      return other.query(sql);
    }
  }
}
