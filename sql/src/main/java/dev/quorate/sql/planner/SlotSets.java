package dev.quorate.sql.planner;

import java.util.BitSet;

/** Set operations that leave their operands unchanged. */
final class SlotSets {
  private SlotSets() {}

  static BitSet unite(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.or(second);
    return result;
  }

  static BitSet intersect(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.and(second);
    return result;
  }

  static BitSet subtract(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.andNot(second);
    return result;
  }

  static boolean containsAll(BitSet set, BitSet subset) {
    return subtract(subset, set).isEmpty();
  }
}
