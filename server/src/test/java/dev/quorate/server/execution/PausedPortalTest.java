package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import dev.quorate.sql.catalog.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Idle portals hold no workers of the coordinator, or at cluster version 3 a limited number. */
class PausedPortalTest extends ScriptedClusterTest {
  @Test
  void portalBeyondTheLimitReturnsItsFirstRowsAndHoldsNoWorker() {
    cluster.version = ClusterVersion.V3;
    queryInOtherSession("CREATE SEQUENCE s");
    List<ClientConnection> sessions = new ArrayList<>();
    for (int count = 1; count <= WorkerPool.MAX_PAUSED_COUNT + 2; count++) {
      sessions.add(connect(FOLLOWER));
      assertThat(openPortal(sessions.getLast())).isEqualTo("D(" + count + ") s");
    }
    assertThat(sessions.removeLast().query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(fetchRow(sessions.getLast())).isEqualTo("E(53000)");

    ClientConnection first = sessions.getFirst();
    assertThat(fetchRow(first)).endsWith(" s");
    first.query("COMMIT");
    openPortal(first);
    assertThat(fetchRow(first)).endsWith(" s");
  }

  @Test
  void suspendedPortalsHaveNoSuchLimit() {
    queryInOtherSession("CREATE SEQUENCE s");
    for (int count = 0; count < WorkerPool.MAX_PAUSED_COUNT; count++) {
      openPortal(connect(FOLLOWER));
    }
    ClientConnection last = connect(FOLLOWER);
    openPortal(last);
    assertThat(fetchRow(last)).isEqualTo("D(" + (WorkerPool.MAX_PAUSED_COUNT + 2) + ") s");
  }

  private static String openPortal(ClientConnection session) {
    session.query("BEGIN");
    session.addExecution("SELECT nextval('s') FROM generate_series(1, 5)", List.of(), false, 1);
    return session.awaitLastReply(session.sendSync());
  }

  private static String fetchRow(ClientConnection session) {
    session.addMessage('E', "", 1);
    return session.awaitLastReply(session.sendSync());
  }
}
