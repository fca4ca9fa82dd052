package dev.quorate.sql.catalog;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * One immutable version of the definitions of all databases. A {@link Catalog} shows one database
 * of it, together with the objects that all databases share.
 */
final class CatalogVersion {
  final List<Relation> systemRelations;
  final CatalogMaps sharedMaps;
  final RecordDigests digests;
  final TableChanges tableChanges;

  /** The maps of a database without objects: they have only the system relations. */
  private final CatalogMaps emptyMaps;

  private final PMap<Integer, CatalogMaps> mapsByDatabase;

  /** Plans are cached by the identity of their catalog, so each database has one instance. */
  private final Map<Integer, Catalog> catalogsByDatabase = new ConcurrentHashMap<>();

  CatalogVersion(List<Relation> systemRelations) {
    this.systemRelations = List.copyOf(systemRelations);
    sharedMaps = new CatalogMaps();
    digests = RecordDigests.EMPTY;
    tableChanges = new TableChanges();
    emptyMaps = new CatalogMaps();
    systemRelations.forEach(relation -> emptyMaps.index(relation, true));
    mapsByDatabase = HashTreePMap.empty();
  }

  private CatalogVersion(
      CatalogVersion base,
      CatalogMaps sharedMaps,
      PMap<Integer, CatalogMaps> mapsByDatabase,
      RecordDigests digests,
      TableChanges tableChanges) {
    systemRelations = base.systemRelations;
    emptyMaps = base.emptyMaps;
    this.sharedMaps = sharedMaps;
    this.mapsByDatabase = mapsByDatabase;
    this.digests = digests;
    this.tableChanges = tableChanges;
  }

  /** Returns whether {@code object} belongs to the cluster instead of one database. */
  static boolean isShared(CatalogObject object) {
    return switch (object) {
      case Role _, DatabaseDefinition _, SettingDefaults _, UpgradeState _, TimeZoneData _ -> true;
      case Schema schema -> schema.isSystem();
      default -> false;
    };
  }

  Catalog getCatalog(int databaseOid) {
    Catalog catalog = catalogsByDatabase.get(databaseOid);
    return catalog != null
        ? catalog
        : catalogsByDatabase.computeIfAbsent(databaseOid, oid -> new Catalog(this, oid, null));
  }

  CatalogMaps getMaps(int databaseOid) {
    return mapsByDatabase.getOrDefault(databaseOid, emptyMaps);
  }

  /** Applies {@code change} to a copy of the shared maps, or else of those of the database. */
  CatalogVersion withChange(
      boolean isShared, int databaseOid, TableChanges newChanges, Consumer<CatalogMaps> change) {
    CatalogMaps maps = (isShared ? sharedMaps : getMaps(databaseOid)).copy();
    change.accept(maps);
    if (isShared) {
      return new CatalogVersion(this, maps, mapsByDatabase, digests, newChanges);
    }
    boolean isEmpty = maps.storedObjects.isEmpty() && maps.commentsByObject.isEmpty();
    return new CatalogVersion(
        this,
        sharedMaps,
        isEmpty ? mapsByDatabase.minus(databaseOid) : mapsByDatabase.plus(databaseOid, maps),
        digests,
        newChanges);
  }

  CatalogVersion withDigests(RecordDigests newDigests) {
    return new CatalogVersion(this, sharedMaps, mapsByDatabase, newDigests, tableChanges);
  }
}
