package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored {@link ClusterVersion}, and what remains of the migration to it. A catalog without
 * this object has {@link ClusterVersion#V1}. An index is named by its storage ID, so whatever
 * rebuilds it also makes it trusted.
 *
 * @param clusterVersion the {@linkplain ClusterVersion#getNumber number} of the version
 * @param unverifiedStorageIds the {@link IndexState#UNVERIFIED} indexes
 * @param defectsByStorageId why each {@link IndexState#DEFECTIVE} index is so
 * @param unverifiedTableOids the tables whose generated columns are yet to be recomputed
 * @param firstStorageId no temporary index with a lower ID was built at this version; 0 before
 *     {@link ClusterVersion#V4}
 */
public record UpgradeState(
    int clusterVersion,
    Set<Integer> unverifiedStorageIds,
    Map<Integer, String> defectsByStorageId,
    Set<Integer> unverifiedTableOids,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstStorageId)
    implements CatalogObject {
  static final int OID = 6;
  static final UpgradeState UNVERSIONED = new UpgradeState(1, Set.of(), Map.of(), Set.of(), 0);

  public UpgradeState withClusterVersion(ClusterVersion version, int newFirstStorageId) {
    return new UpgradeState(
        version.getNumber(),
        unverifiedStorageIds,
        defectsByStorageId,
        unverifiedTableOids,
        newFirstStorageId);
  }

  /** Records the end of the repair of an index; {@code defect} is null if it is now trusted. */
  public UpgradeState withRepairedIndex(int storageId, @Nullable String defect) {
    Map<Integer, String> defects = new HashMap<>(defectsByStorageId);
    if (defect != null) {
      defects.put(storageId, defect);
    }
    return new UpgradeState(
        clusterVersion,
        copyWithout(unverifiedStorageIds, storageId),
        defects,
        unverifiedTableOids,
        firstStorageId);
  }

  public UpgradeState withUnverifiedIndex(int storageId) {
    Set<Integer> storageIds = new HashSet<>(unverifiedStorageIds);
    storageIds.add(storageId);
    Map<Integer, String> defects = new HashMap<>(defectsByStorageId);
    defects.remove(storageId);
    return new UpgradeState(
        clusterVersion, storageIds, defects, unverifiedTableOids, firstStorageId);
  }

  public UpgradeState withUnverifiedTable(int tableOid) {
    Set<Integer> tableOids = new HashSet<>(unverifiedTableOids);
    tableOids.add(tableOid);
    return new UpgradeState(
        clusterVersion, unverifiedStorageIds, defectsByStorageId, tableOids, firstStorageId);
  }

  public UpgradeState withRepairedTable(int tableOid) {
    return new UpgradeState(
        clusterVersion,
        unverifiedStorageIds,
        defectsByStorageId,
        copyWithout(unverifiedTableOids, tableOid),
        firstStorageId);
  }

  public boolean needsRepair(int tableOid) {
    return unverifiedTableOids.contains(tableOid);
  }

  /**
   * Returns the stored state of {@code index}, which this node's time zone data does not affect.
   */
  public IndexState getIndexState(Index index) {
    if (clusterVersion == 1
        ? !index.getExpressions().isEmpty()
        : unverifiedStorageIds.contains(index.storageId())) {
      return IndexState.UNVERIFIED;
    }
    return defectsByStorageId.containsKey(index.storageId())
        ? IndexState.DEFECTIVE
        : IndexState.TRUSTED;
  }

  @Override
  public int oid() {
    return OID;
  }

  @Override
  public String name() {
    return "upgrade state";
  }

  private static Set<Integer> copyWithout(Set<Integer> ids, int removedId) {
    Set<Integer> copy = new HashSet<>(ids);
    copy.remove(removedId);
    return copy;
  }
}
