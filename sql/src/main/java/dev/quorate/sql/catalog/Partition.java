package dev.quorate.sql.catalog;

import java.util.Map;
import java.util.TreeMap;

/**
 * What makes a table a partition. It has the columns of its parent, possibly at other positions.
 *
 * @param inheritedOids maps each of its indexes and constraints that implements one of the parent
 *     to that one
 */
public record Partition(int parentOid, PartitionBound bound, Map<Integer, Integer> inheritedOids) {
  public Partition withInherited(int oid, int parentObjectOid) {
    Map<Integer, Integer> extended = new TreeMap<>(inheritedOids);
    extended.put(oid, parentObjectOid);
    return new Partition(parentOid, bound, extended);
  }
}
