package dev.quorate.server.simulation;

import dev.quorate.sql.catalog.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test a simulated cluster. Nodes 1 and 2 take turns to coordinate; node 3 never does.
 */
public abstract class ScriptedClusterTest {
  protected static final int FOLLOWER = 3;
  protected static final long STALL_MICROS = 60_000_000;

  /** Long enough for a request to reach its next wait. */
  protected static final long REQUEST_MICROS = 100_000;

  protected SimulatedCluster cluster;

  @BeforeEach
  final void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SimulatedCluster(directory, 0);
  }

  @AfterEach
  final void stopCluster() {
    cluster.close();
  }

  protected final ClientConnection connect(int nodeId) {
    ClientConnection connection = new ClientConnection(cluster, cluster.getNode(nodeId));
    connection.query(ClientConnection.DISABLE_PARALLELISM);
    return connection;
  }

  protected final String queryInOtherSession(String sql) {
    return connect(2).query(sql);
  }

  /** Crashes the coordinator. The successor has all of its undurable events, or none. */
  protected final void failOver(boolean keepsTail) {
    cluster.depose();
    cluster.crashCoordinator();
    electSuccessor(keepsTail);
  }

  /** Replaces the coordinator, whose node keeps its sessions. */
  protected final void electSuccessor(boolean keepsTail) {
    cluster.depose();
    cluster.elect(
        cluster.getNode(3 - cluster.getCoordinatorNode().id),
        keepsTail ? cluster.getTermLog().getTailLength() : 0);
    cluster.announceTerm();
  }

  /** From version 4 on, a replay fails if one of its granted locks may have had another holder. */
  protected final void allowReplayAfterOtherLockHolders() {
    cluster.version = ClusterVersion.V3;
  }
}
