package dev.quorate.server.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas' checksums of their rows at one LSN. */
public record Verification(long lsn, List<ReplicaChecksum> replicas) {
  /** How far a replica is. */
  public enum State {
    /** It has not applied the LSN yet, or is reading its rows. */
    RUNNING,
    DONE,
    /** It is unreachable, or passed the LSN without finishing a checksum. */
    UNAVAILABLE
  }

  /**
   * One replica's result.
   *
   * @param checksum in hexadecimal; null until it is done
   */
  public record ReplicaChecksum(
      int nodeId, State state, long scannedBytes, @Nullable String checksum) {}

  public boolean hasFinished() {
    return replicas.stream().noneMatch(replica -> replica.state() == State.RUNNING);
  }

  /** Returns whether every replica finished with the same checksum. A missing one is no pass. */
  public boolean hasPassed() {
    return replicas.stream().allMatch(replica -> replica.state() == State.DONE) && !hasMismatch();
  }

  public boolean hasMismatch() {
    return replicas.stream()
            .filter(replica -> replica.state() == State.DONE)
            .map(ReplicaChecksum::checksum)
            .distinct()
            .count()
        > 1;
  }

  /** Returns the nodes whose checksum differs from one that a majority of the replicas has. */
  List<Integer> findOutvotedNodeIds() {
    for (ReplicaChecksum candidate : replicas) {
      String expected = candidate.checksum();
      if (expected != null
          && replicas.stream().filter(replica -> expected.equals(replica.checksum())).count()
              > replicas.size() / 2) {
        return replicas.stream()
            .filter(
                replica -> replica.state() == State.DONE && !expected.equals(replica.checksum()))
            .map(ReplicaChecksum::nodeId)
            .toList();
      }
    }
    return List.of();
  }
}
