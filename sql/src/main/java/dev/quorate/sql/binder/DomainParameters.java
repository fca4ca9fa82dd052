package dev.quorate.sql.binder;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the parameters that must not take the domain of their first assignment. The domain's input
 * applies its modifier, so the other uses of such a parameter would get a rounded value.
 */
final class DomainParameters {
  /** The indexes of the parameters that are inferred as base types. */
  final BitSet excludedIndexes = new BitSet();

  /** The indexes of the parameters that an assignment gave a domain with a modifier. */
  final BitSet assignedIndexes = new BitSet();

  /** By index, the number of references that are not cast to the parameter's own domain. */
  private final Map<Integer, Integer> otherUseCounts = new HashMap<>();

  void recordReference(int index) {
    otherUseCounts.merge(index, 1, Integer::sum);
  }

  void recordCastToOwnDomain(int index) {
    otherUseCounts.merge(index, -1, Integer::sum);
  }

  BitSet findSharedIndexes() {
    BitSet sharedIndexes = new BitSet();
    assignedIndexes.stream()
        .filter(index -> otherUseCounts.getOrDefault(index, 0) > 0)
        .forEach(sharedIndexes::set);
    return sharedIndexes;
  }
}
