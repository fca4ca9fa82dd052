package dev.quorate.server.execution;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LargeSavepointRollbackTest {
  @Test
  void locksAreReleasedOffTheEventLoop(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient client = new WireClient(cluster.getPort(COORDINATOR))) {
      client.query("CREATE TABLE item (id int PRIMARY KEY)");
      client.query("BEGIN; SAVEPOINT s; INSERT INTO item VALUES (0)");
      byte[] key =
          cluster.database.getCoordinator().listLocks().stream()
              .map(lock -> lock.key())
              .filter(locked -> !ReservedKeys.isReserved(locked))
              .findFirst()
              .orElseThrow();
      client.query("INSERT INTO item SELECT generate_series(1, 10000)");
      Transaction waiter = cluster.database.begin(Isolation.READ_COMMITTED);
      waiter.setBlocking(false);
      CompletableFuture<Thread> releasingThread =
          catchThrowableOfType(
                  WouldBlockException.class,
                  () ->
                      waiter.runStatement(
                          () -> waiter.getForUpdate(key, LockMode.UPDATE, ColumnMasks.ALL)))
              .getReadiness()
              .thenApply(_ -> Thread.currentThread());

      assertThat(client.query("ROLLBACK TO s; TABLE item"))
          .isEqualTo("C(ROLLBACK) T C(SELECT 0) Z(T)");
      waiter.rollback().join();
      assertThat(releasingThread.get()).isNotInstanceOf(FastThreadLocalThread.class);
    }
  }
}
