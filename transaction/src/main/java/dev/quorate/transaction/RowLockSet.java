package dev.quorate.transaction;

import java.util.Set;

/**
 * The hash codes of the stored rows that one execution of a READ COMMITTED statement has locked.
 * They are part of the forwarding format.
 *
 * @param optionalHashes those of the rows that it rechecked and did not write. The recheck may have
 *     rejected them, and then an execution without that conflict does not lock them.
 */
public record RowLockSet(Set<Integer> requiredHashes, Set<Integer> optionalHashes) {
  /** Returns whether the two executions can have chosen the same rows. */
  public boolean isCompatibleWith(RowLockSet other) {
    return containsAll(other.requiredHashes) && other.containsAll(requiredHashes);
  }

  public int countHashes() {
    return requiredHashes.size() + optionalHashes.size();
  }

  private boolean containsAll(Set<Integer> hashes) {
    return hashes.stream()
        .allMatch(hash -> requiredHashes.contains(hash) || optionalHashes.contains(hash));
  }
}
