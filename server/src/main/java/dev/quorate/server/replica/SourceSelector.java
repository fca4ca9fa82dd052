package dev.quorate.server.replica;

import dev.quorate.replication.Member;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the node that a snapshot is fetched from. Replicas compact independently, so another
 * source shares none of the staged files. A source that fails is therefore awaited for as long as
 * those files took to copy, up to the time of a reboot.
 */
final class SourceSelector {
  private static final Duration MAX_WAIT = Duration.ofMinutes(10);

  private final Set<Integer> failedIds = new HashSet<>();
  private int sourceId;
  private long waitDeadlineMillis = Long.MIN_VALUE;

  /** {@code sourceId} is the source of the staged files, or {@link Member#NO_NODE}. */
  SourceSelector(int sourceId) {
    this.sourceId = sourceId;
  }

  /**
   * Returns one of {@code candidateIds}, which are best first, or {@link Member#NO_NODE} to wait.
   */
  int selectSource(List<Integer> candidateIds, long nowMillis) {
    boolean available = candidateIds.contains(sourceId);
    if (nowMillis < waitDeadlineMillis) {
      return available ? sourceId : Member.NO_NODE;
    }
    if (!available || failedIds.contains(sourceId)) {
      if (failedIds.containsAll(candidateIds)) {
        failedIds.clear();
      }
      sourceId =
          candidateIds.stream()
              .filter(nodeId -> !failedIds.contains(nodeId))
              .findFirst()
              .orElse(Member.NO_NODE);
    }
    return sourceId;
  }

  void recordProgress(long copyMillis, long nowMillis) {
    failedIds.clear();
    waitDeadlineMillis = nowMillis + Math.min(MAX_WAIT.toMillis(), copyMillis);
  }

  void recordFailure() {
    failedIds.add(sourceId);
  }
}
