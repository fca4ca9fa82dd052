package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AdvisoryLockCancelTest {
  @Test
  void canceledUpgradeLeavesOnlyTheSharedLock(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient upgrader = new WireClient(cluster.getPort(FOLLOWER));
        WireClient sharer = new WireClient(cluster.getPort(FOLLOWER))) {
      upgrader.query("SELECT pg_advisory_lock_shared(1)");
      sharer.query("SELECT pg_advisory_lock_shared(1)");
      upgrader.add('Q', "SELECT pg_advisory_lock(1)").flush();
      waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
      upgrader.cancel(cluster.getPort(FOLLOWER));
      assertThat(upgrader.readUntil('Z')).contains("E(57014)");
      sharer.query("SELECT pg_advisory_unlock_shared(1)");

      assertThat(sharer.query("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(1)"))
          .contains("D(f,t)");
    }
  }
}
