package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StartupRoleTest extends ScriptedClusterTest {
  @Test
  void loginCompletesAfterItsRoleHasBeenRead() {
    queryInOtherSession("CREATE ROLE app_owner");
    ClientConnection session =
        new ClientConnection(cluster, cluster.getNode(FOLLOWER), Map.of("role", "app_owner"));
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.hasLoggedIn()).isTrue();
  }
}
