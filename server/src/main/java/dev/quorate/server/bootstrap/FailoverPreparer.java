package dev.quorate.server.bootstrap;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.loops.LoopCounts;
import dev.quorate.server.os.AddressSpaceHolder;
import dev.quorate.server.os.HeapExpander;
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

  /** Limits the prefaulting to about half a core. */
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(20);

  /** Measured backlogs took the heap to 65%. From 80% on, the expansion would hold statements. */
  private static final int EXPANDED_HEAP_PERCENT = 70;

  /** Fewer clients log in again so fast that a late close does not matter. */
  private static final int MANY_SESSIONS = 1_000;

  private final IntSupplier sessionCounter;
  private final boolean hasOwnHost;
  private final @Nullable HeapPrefaulter prefaulter;
  private boolean hasStartedHolder;
  private boolean hasLoggedFailure;

  private FailoverPreparer(IntSupplier sessionCounter, boolean hasOwnHost) throws IOException {
    this.sessionCounter = sessionCounter;
    this.hasOwnHost = hasOwnHost;
    prefaulter = HeapPrefaulter.findForProcess();
  }

  public static void start(Node node, NodeConfig config) throws IOException {
    Thread.ofPlatform()
        .name("failover-preparer")
        .daemon()
        .start(new FailoverPreparer(node::getSessionCount, hasOwnHost(config)));
  }

  /** Returns whether the node has peers, and all seem to be on other hosts. */
  private static boolean hasOwnHost(NodeConfig config) {
    return config.cluster().size() > 1
        && !config.listenAddress().isLoopbackAddress()
        && LoopCounts.countNodesOnHost(config.cluster(), config.nodeId()) == 1;
  }

  @Override
  public void run() {
    Runtime runtime = Runtime.getRuntime();
    try {
      if (prefaulter != null && hasOwnHost) {
        long targetBytes = runtime.maxMemory() / 100 * EXPANDED_HEAP_PERCENT;
        prefaultHeap(prefaulter, targetBytes);
        HeapExpander.expandHeap(targetBytes);
      }
      while (true) {
        if (prefaulter != null) {
          prefaultHeap(prefaulter, prefaulter.computeReserveEnd(runtime.totalMemory()));
        }
        startHolderIfNeeded();
        Thread.sleep(CHECK_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void prefaultHeap(HeapPrefaulter heap, long limitBytes) throws InterruptedException {
    try {
      while (heap.prefaultChunk(Runtime.getRuntime().totalMemory(), limitBytes)) {
        startHolderIfNeeded();
        Thread.sleep(CHUNK_INTERVAL);
      }
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LOGGER.warn("cannot prefault the heap, so a failover may be slower: {}", e.toString());
      }
    }
  }

  private void startHolderIfNeeded() {
    if (!hasStartedHolder && sessionCounter.getAsInt() >= MANY_SESSIONS) {
      hasStartedHolder = true;
      AddressSpaceHolder.startChild();
    }
  }
}
