package dev.quorate.server.bootstrap;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.loops.LoopCounts;
import dev.quorate.server.os.AddressSpaceHolder;
import dev.quorate.server.os.HeapPrefaulter;
import java.io.IOException;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a busy node's process for a peer's failure, and for its own. Start one per process. */
public final class FailoverPreparer implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverPreparer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Limits the prefaulting to about 100 MB a second. */
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(60);

  /** Fewer clients log in again so fast that a late close does not matter. */
  private static final int MANY_SESSIONS = 1_000;

  private final IntSupplier sessionCounter;
  private final @Nullable HeapPrefaulter prefaulter;
  private boolean hasStartedHolder;
  private boolean hasLoggedFailure;

  private FailoverPreparer(IntSupplier sessionCounter, @Nullable HeapPrefaulter prefaulter) {
    this.sessionCounter = sessionCounter;
    this.prefaulter = prefaulter;
  }

  public static void start(Node node, NodeConfig config) throws IOException {
    HeapPrefaulter prefaulter =
        HeapPrefaulter.findForProcess(
            LoopCounts.countNodesOnHost(config.cluster(), config.nodeId()) > 1);
    Thread.ofPlatform()
        .name("failover-preparer")
        .daemon()
        .start(new FailoverPreparer(node::getSessionCount, prefaulter));
  }

  @Override
  public void run() {
    try {
      while (true) {
        if (!hasStartedHolder && sessionCounter.getAsInt() >= MANY_SESSIONS) {
          hasStartedHolder = true;
          AddressSpaceHolder.startChild();
        }
        Thread.sleep(tryPrefaultChunk() ? CHUNK_INTERVAL : CHECK_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryPrefaultChunk() {
    try {
      return prefaulter != null && prefaulter.prefaultChunk(Runtime.getRuntime().totalMemory());
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LOGGER.warn("cannot prefault the heap, so a failover may be slower: {}", e.toString());
      }
      return false;
    }
  }
}
