package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A takeover while every replica applies one large commit. */
@Timeout(180)
class LargeCommitFailoverIT {
  private static final int ROW_COUNT = 300_000;

  @Test
  void successorServesInTimeAndHoldsWholeCommit(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).start()) {
      int coordinatorId = cluster.waitForCoordinator();
      try (Connection connection = cluster.connect(coordinatorId % 5 + 1);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE item (id bigint PRIMARY KEY, code text)");
        statement.execute(
            "INSERT INTO item SELECT n, md5(n::text) FROM generate_series(1, " + ROW_COUNT + ") n");

        // A commit is acknowledged when it is durable, which is when the replicas start to apply
        // it.
        long startNanos = System.nanoTime();
        cluster.getProcess(coordinatorId).toHandle().destroyForcibly();
        statement.execute("INSERT INTO item VALUES (0, 'next')");
        Duration outage = Duration.ofNanos(System.nanoTime() - startNanos);

        assertThat(outage).isLessThan(Duration.ofSeconds(3));
        try (ResultSet rows = statement.executeQuery("SELECT count(*) FROM item")) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getLong(1)).isEqualTo(ROW_COUNT + 1);
        }
      }
    }
  }
}
