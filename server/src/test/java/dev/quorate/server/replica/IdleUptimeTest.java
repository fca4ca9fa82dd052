package dev.quorate.server.replica;

import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.engine.Coordinator;
import java.lang.reflect.Field;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outcomes and idempotency keys expire by the hours of uptime that coordinators have logged. */
class IdleUptimeTest {
  @Test
  void hourWithoutWritesIsCounted(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1)) {
      Coordinator coordinator = cluster.waitForCoordinator();
      Field lastMark = Coordinator.class.getDeclaredField("lastRetentionMarkNanos");
      lastMark.setAccessible(true);
      for (long hourCount : new long[] {1, 2}) {
        lastMark.setLong(coordinator, System.nanoTime() - OutcomeRetention.MARK_INTERVAL.toNanos());
        cluster.waitUntil("the hour is counted", () -> readUptimeHours(coordinator) == hourCount);
      }
    }
  }

  private static long readUptimeHours(Coordinator coordinator) {
    Transaction reader = coordinator.begin(Isolation.READ_COMMITTED);
    try {
      return reader.runStatement(reader::getUptimeHours);
    } finally {
      reader.rollback().join();
    }
  }
}
