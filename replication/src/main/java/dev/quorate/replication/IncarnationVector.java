package dev.quorate.replication;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The highest known incarnation of each node: a crash vector. A node takes a new incarnation
 * whenever it may have lost state, which voids the votes and acknowledgments of the previous one.
 */
public record IncarnationVector(SortedMap<Integer, Long> incarnations) {
  public static final IncarnationVector EMPTY = new IncarnationVector(new TreeMap<>());

  /**
   * No entry can be dropped, since a former voter may return. The high-water mark has room for 337,
   * and the metadata for about 1,360. The slack is for nodes that appear at the same time.
   */
  public static final int MAX_NODE_COUNT = 300;

  public IncarnationVector {
    incarnations = Collections.unmodifiableSortedMap(new TreeMap<>(incarnations));
  }

  /** Returns 0 for a node that has no known incarnation. */
  public long getIncarnation(int nodeId) {
    return incarnations.getOrDefault(nodeId, 0L);
  }

  /** Returns whether {@code nodeId} has an entry, or may get one. */
  public boolean hasRoomFor(int nodeId) {
    return incarnations.size() < MAX_NODE_COUNT || incarnations.containsKey(nodeId);
  }

  public IncarnationVector withIncarnation(int nodeId, long incarnation) {
    SortedMap<Integer, Long> changed = new TreeMap<>(incarnations);
    changed.put(nodeId, incarnation);
    return new IncarnationVector(changed);
  }

  /** Returns the element-wise maximum. */
  public IncarnationVector merge(IncarnationVector other) {
    IncarnationVector merged = this;
    for (Map.Entry<Integer, Long> entry : other.incarnations.entrySet()) {
      if (entry.getValue() > getIncarnation(entry.getKey())) {
        merged = merged.withIncarnation(entry.getKey(), entry.getValue());
      }
    }
    return merged;
  }
}
