package dev.quorate.server.admin;

import java.util.Collection;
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

  /**
   * Returns the nodes whose checksum differs from one that a majority of {@code voterIds} has.
   * Learners have no say, since any number of them can be copies of one divergent replica.
   */
  List<Integer> findOutvotedNodeIds(Collection<Integer> voterIds) {
    List<ReplicaChecksum> voters =
        replicas.stream().filter(replica -> voterIds.contains(replica.nodeId())).toList();
    for (ReplicaChecksum candidate : voters) {
      String expected = candidate.checksum();
      if (expected != null
          && voters.stream().filter(voter -> expected.equals(voter.checksum())).count()
              > voterIds.size() / 2) {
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
