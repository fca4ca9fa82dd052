package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

final class NotificationIT {
  @Test
  @Timeout(180)
  void listenerOnASurvivingNodeMissesNothingInAFailover(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(3).start()) {
      int coordinatorId = cluster.waitForCoordinator();
      try (Connection listener = cluster.connect(coordinatorId % 3 + 1);
          Connection sender = cluster.connect((coordinatorId + 1) % 3 + 1);
          Statement listening = listener.createStatement();
          Statement sending = sender.createStatement()) {
        sending.execute("CREATE TABLE job (id int PRIMARY KEY)");
        listening.execute("LISTEN jobs");
        List<String> expected = new ArrayList<>();
        CompletableFuture<?> kill = CompletableFuture.completedFuture(null);
        for (int id = 0; id < 600; id++) {
          if (id == 200) {
            kill = CompletableFuture.runAsync(() -> cluster.kill(coordinatorId));
          } else if (id == 500) {
            kill.join();
          }
          sending.execute(
              "INSERT INTO job VALUES (" + id + ") RETURNING pg_notify('jobs', id::text)");
          expected.add(Integer.toString(id));
        }
        sending.execute("NOTIFY jobs, 'last'");
        expected.add("last");

        List<String> received = new ArrayList<>();
        while (!received.contains("last")) {
          for (PGNotification notification :
              listener.unwrap(PGConnection.class).getNotifications(1_000)) {
            assertThat(notification.getPID())
                .isEqualTo(sender.unwrap(PGConnection.class).getBackendPID());
            received.add(notification.getParameter());
          }
        }
        assertThat(received).isEqualTo(expected);
      }
    }
  }
}
