package dev.quorate.server.diagnostics;

import dev.quorate.server.execution.BackendActivity;
import dev.quorate.sql.system.LockTargets;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sessions whose locks, other than advisory locks, block a request on the coordinator. All idle
 * transactions of a node share one recent answer. It is thread-safe.
 */
public final class BlockingSessions {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterInspector inspector;
  private @Nullable CompletableFuture<Set<Integer>> processIds;
  private long requestNanos;

  BlockingSessions(ClusterInspector inspector) {
    this.inspector = inspector;
  }

  /** Returns their process IDs, or none if the coordinator does not answer. */
  public synchronized CompletableFuture<Set<Integer>> findProcessIds(long nowNanos) {
    if (processIds == null || nowNanos - requestNanos > MAX_AGE_NANOS) {
      requestNanos = nowNanos;
      processIds =
          inspector
              .listBackends()
              .thenApply(BlockingSessions::collectBlockers)
              .exceptionally(_ -> Set.of());
    }
    return processIds;
  }

  private static Set<Integer> collectBlockers(BackendActivity[] backends) {
    String advisoryEvent = LockTargets.Type.ADVISORY.getLabel();
    return Arrays.stream(backends)
        .filter(backend -> !advisoryEvent.equals(backend.waitEvent()))
        .flatMap(backend -> backend.blockingProcessIds().stream())
        .collect(Collectors.toSet());
  }
}
