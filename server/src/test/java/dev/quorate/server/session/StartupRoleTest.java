package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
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
