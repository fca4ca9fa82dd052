package dev.quorate.sql.catalog;

/**
 * The stored {@link ClusterVersion}. A catalog without this object has {@link ClusterVersion#V1}.
 *
 * @param clusterVersion the {@linkplain ClusterVersion#getNumber number} of the version
 */
public record UpgradeState(int clusterVersion) implements CatalogObject {
  static final int OID = 6;

  @Override
  public int oid() {
    return OID;
  }

  @Override
  public String name() {
    return "upgrade state";
  }
}
