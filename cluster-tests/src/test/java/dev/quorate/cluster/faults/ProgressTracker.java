package dev.quorate.cluster.faults;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Lets the fault injector wait for the writers and probes, and end the probes' delays. */
final class ProgressTracker {
  private final History history;

  /** By client ID, when the latest acknowledged write began. */
  private final Map<Integer, Long> lastWriteStartNanos = new ConcurrentHashMap<>();

  /** By client ID, the delay of each probe that is between two transactions. */
  private final Map<Integer, CompletableFuture<Boolean>> delays = new ConcurrentHashMap<>();

  private volatile boolean stopped;

  ProgressTracker(History history) {
    this.history = history;
  }

  void recordAttempt(Attempt attempt) {
    if (attempt.isAcknowledgedWrite()) {
      lastWriteStartNanos.put(attempt.clientId(), attempt.startNanos());
    }
  }

  /** Returns the time from the start of the client's last write to the end of {@code attempt}. */
  long getNanosSinceWrite(Attempt attempt) {
    return attempt.endNanos()
        - lastWriteStartNanos.getOrDefault(attempt.clientId(), attempt.endNanos());
  }

  void delayProbe(int clientId, int delayMillis) {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    delays.put(clientId, delay);
    if (!stopped) {
      delay.completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS).join();
    }
    delays.remove(clientId);
  }

  /**
   * Waits until each client, except on {@code excludedNodeIds}, begins and commits a write. A probe
   * of large transactions only has to finish its current one, unless its node is one of {@code
   * repairedNodeIds}, where it may have to log in again before the next fault.
   */
  void waitForProgress(Set<Integer> excludedNodeIds, Set<Integer> repairedNodeIds) {
    long startNanos = System.nanoTime();
    history.writerNodeIds.forEach((clientId, nodeId) -> {
      boolean mayStayIdle = isLargeProbe(clientId) && !repairedNodeIds.contains(nodeId);
      Timing.waitUntil(
          "client " + clientId + " of node " + nodeId + " commits a write",
          () -> excludedNodeIds.contains(nodeId) || pollClient(clientId, startNanos, mayStayIdle));
    });
  }

  /** Ends the delays of the batch and DDL probes of one node. */
  void wakeLargeProbes(int nodeId) {
    delays.forEach((clientId, delay) -> {
      if (isLargeProbe(clientId) && Objects.equals(history.writerNodeIds.get(clientId), nodeId)) {
        delay.complete(true);
      }
    });
  }

  private boolean isLargeProbe(int clientId) {
    Probe probe = history.probes.get(clientId);
    return probe == Probe.BATCH || probe == Probe.DDL;
  }

  private boolean pollClient(int clientId, long startNanos, boolean mayStayIdle) {
    CompletableFuture<Boolean> delay = delays.get(clientId);
    if (lastWriteStartNanos.getOrDefault(clientId, startNanos) > startNanos
        || (delay != null && mayStayIdle)) {
      return true;
    }
    if (delay != null) {
      delay.complete(true);
    }
    return false;
  }

  /** Ends the current and all later delays. */
  void stop() {
    stopped = true;
    delays.values().forEach(delay -> delay.complete(true));
  }
}
