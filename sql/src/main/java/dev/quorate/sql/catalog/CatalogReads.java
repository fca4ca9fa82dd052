package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The IDs by which a transaction's reads of the catalog are validated. A schema change marks the
 * IDs whose meaning it changes, so it invalidates only the transactions that relied on them.
 *
 * <p>An object's ID is its OID. A name that a lookup did not find has a negative ID, a hash that is
 * the same on every node; a collision costs a needless serialization failure.
 */
public final class CatalogReads {
  /** Every change that the default database can see marks it. */
  private static final long WHOLE_CATALOG_ID = -1;

  /** The renaming of a role marks it, because privileges are shown with the names of roles. */
  private static final long ROLE_NAMES_ID = -2;

  /** No schema has this name, so it can stand for all of them. */
  private static final String ANY_SCHEMA = "";

  /** A pseudo-schema for the IDs of whole databases. */
  private static final String DATABASE = "pg_database";

  /** A pseudo-schema for a row's other columns, such as its privileges and its row count. */
  private static final String ROW_PROPERTIES = "pg_properties";

  /** A pseudo-schema for the rows of {@code pg_namespace}. */
  private static final String SCHEMA_ROW = "pg_namespace";

  /** With a schema's name appended, is {@link #ANY_SCHEMA} for one row of {@code pg_class}. */
  private static final String RELATION_ROW_PREFIX = "pg_class.";

  private CatalogReads() {}

  /** Records a read of {@code ids}. The partitions of a parallel plan may call it. */
  public static void record(Transaction transaction, long... ids) {
    synchronized (transaction) {
      for (long id : ids) {
        transaction.lockTable(id, TableLockMode.READ);
      }
    }
  }

  /** Records a read that any schema change may alter, such as that of a system catalog. */
  public static void recordWholeCatalog(Transaction transaction, Catalog catalog) {
    synchronized (transaction) {
      record(transaction, getWholeCatalogId(catalog));
      transaction.protectCatalogReads(true);
    }
  }

  /** Is {@link #recordWholeCatalog} without the objects that all databases share. */
  public static void recordDatabaseObjects(Transaction transaction, Catalog catalog) {
    record(transaction, getDatabaseObjectsId(catalog));
    transaction.protectCatalogReads(false);
  }

  private static long getDatabaseObjectsId(Catalog catalog) {
    return getNameId(catalog, DATABASE, "objects");
  }

  /** Records a read that a schema change in any database may alter. */
  public static void recordAllDatabases(Transaction transaction, Catalog catalog) {
    recordWholeCatalog(transaction, catalog);
    catalog.listDatabaseCatalogs().forEach(each -> record(transaction, getWholeCatalogId(each)));
  }

  /** Records a read of the OID and name in the row of {@code pg_namespace} with {@code name}. */
  public static void recordSchemaRow(Transaction transaction, Catalog catalog, String name) {
    record(transaction, getNameId(catalog, SCHEMA_ROW, name));
  }

  /**
   * Records a read of the OIDs, names, schemas and kinds in the rows of {@code pg_class} with
   * {@code name}, in the schema {@code schemaName} or, if that is null, in all schemas.
   */
  public static void recordRelationRows(
      Transaction transaction, Catalog catalog, @Nullable String schemaName, String name) {
    if (schemaName != null) {
      // A renamed schema marks only its own row, and the plan need not have scanned that.
      record(
          transaction,
          getRelationRowId(catalog, schemaName, name),
          getNameId(catalog, SCHEMA_ROW, schemaName));
    } else {
      record(transaction, getNameId(catalog, ANY_SCHEMA, name));
    }
  }

  /** Records a read of the other columns of the rows with {@code name} in those two catalogs. */
  public static void recordRowProperties(Transaction transaction, Catalog catalog, String name) {
    record(transaction, getNameId(catalog, ROW_PROPERTIES, name), ROLE_NAMES_ID);
  }

  /**
   * Records reliance on the absence of further partitions of the table {@code parentOid}. A read
   * that existing partitions cover needs only their OIDs, so adding a partition leaves it valid.
   */
  public static void recordMissingPartition(Transaction transaction, int parentOid) {
    record(transaction, getPartitionSetId(parentOid));
  }

  private static long getPartitionSetId(int parentOid) {
    return getNameId("pg_inherits", Integer.toString(parentOid));
  }

  private static long getRelationRowId(Catalog catalog, String schemaName, String name) {
    return getNameId(catalog, RELATION_ROW_PREFIX + schemaName, name);
  }

  private static long getWholeCatalogId(Catalog catalog) {
    return catalog.getDatabaseOid() == DatabaseDefinition.DEFAULT_OID
        ? WHOLE_CATALOG_ID
        : getNameId(catalog, DATABASE, "");
  }

  /** The IDs of the default database are those that nodes exchange at cluster version 3. */
  static long getNameId(Catalog catalog, String schemaName, String name) {
    int databaseOid = catalog.getDatabaseOid();
    return getNameId(
        databaseOid == DatabaseDefinition.DEFAULT_OID ? schemaName : databaseOid + "." + schemaName,
        name);
  }

  private static long getNameId(String schemaName, String name) {
    return Long.MIN_VALUE
        | ((long) schemaName.hashCode() << Integer.SIZE)
        | Integer.toUnsignedLong(name.hashCode());
  }

  /**
   * Marks what differs between two catalogs, whose stored objects differ in {@code changedOids}.
   */
  static void markChanges(
      Transaction transaction,
      Catalog before,
      Catalog after,
      Set<Integer> changedOids,
      Set<Integer> commentedOids) {
    boolean changesSharedObject =
        Stream.concat(changedOids.stream(), commentedOids.stream())
            .anyMatch(oid -> before.isShared(oid) || after.isShared(oid));
    for (Catalog catalog : changesSharedObject ? before.listDatabaseCatalogs() : List.of(before)) {
      transaction.markAltered(getWholeCatalogId(catalog));
    }
    ReadAccessLosses.markLosses(transaction, before, after, changedOids);
    for (int oid : changedOids) {
      CatalogObject oldObject = before.find(CatalogObject.class, oid);
      CatalogObject newObject = after.find(CatalogObject.class, oid);
      if (!before.isShared(oid) && !after.isShared(oid)) {
        transaction.markAltered(getDatabaseObjectsId(before));
      }
      markIfRenamed(transaction, before, after, oid);
      markObsoletePlans(transaction, oldObject, newObject);
      if ((oldObject == null ? newObject : oldObject) instanceof Trigger trigger) {
        transaction.markAltered(trigger.relationOid());
        markRows(transaction, after, before, after.find(Relation.class, trigger.relationOid()));
      }
      if ((oldObject == null ? newObject : oldObject) instanceof Policy policy) {
        transaction.markAltered(policy.tableOid());
      }
      markRows(transaction, before, after, oldObject);
      markRows(transaction, after, before, newObject);
      if (newObject instanceof Table table
          && table.partition() != null
          && !(oldObject instanceof Table old && old.partition() != null)) {
        transaction.markAltered(getPartitionSetId(table.partition().parentOid()));
      }
      if (oldObject instanceof Role
          && newObject != null
          && !oldObject.name().equals(newObject.name())) {
        transaction.markAltered(ROLE_NAMES_ID);
      } else if (oldObject instanceof ViewDefinition oldView
          && newObject instanceof ViewDefinition newView
          && !oldView.withAcl(newView.acl()).equals(newView)) {
        transaction.markAltered(oid);
      } else if (oldObject instanceof EnumType oldType && newObject instanceof EnumType newType) {
        markEnumChange(transaction, before, oldType, newType);
      } else if (oldObject instanceof DomainType
          || oldObject instanceof CompositeType
          || oldObject instanceof RoutineDefinition) {
        transaction.markAltered(oid);
      } else if (newObject instanceof UpgradeState
          && before.getClusterVersion() != after.getClusterVersion()) {
        after.listDatabaseCatalogs().forEach(catalog -> markObsoleteResults(transaction, catalog));
      } else if (newObject instanceof TimeZoneData data) {
        // A local transaction may have computed their entries or rows with the previous data.
        TimeZoneData previous = before.getTimeZoneData();
        for (Catalog catalog : before.listDatabaseCatalogs()) {
          previous
              .listDifferingIndexes(catalog, data)
              .forEach(index -> transaction.markAltered(index.tableOid()));
          previous
              .listDifferingTables(catalog, data)
              .forEach(table -> transaction.markAltered(table.oid()));
        }
      } else if (oldObject instanceof Schema
          && newObject != null
          && !oldObject.name().equals(newObject.name())) {
        before
            .list(CatalogObject.class)
            .forEach(member -> markIfRenamed(transaction, before, after, member.oid()));
      }
    }
  }

  /**
   * The repair waits for the coordinator's open writers, but not for a local transaction. A row
   * with the earlier version's key in a constraint is invisible to the check of a later writer.
   */
  private static void markObsoleteResults(Transaction transaction, Catalog raised) {
    UpgradeState state = raised.getUpgradeState();
    for (Table table : raised.list(Table.class)) {
      List<Index> indexes =
          table.indexes().stream()
              .filter(index -> state.getIndexState(index) == IndexState.UNVERIFIED)
              .toList();
      if (!indexes.isEmpty() || state.needsRepair(table.oid())) {
        transaction.markAltered(AlterationIds.getDefinitionId(table.oid()));
      }
      if (indexes.stream().anyMatch(index -> index.isUnique() || index.isExclusion())) {
        transaction.markAltered(AlterationIds.getOpenWritersId(table.oid()));
      }
    }
  }

  private static void markObsoletePlans(
      Transaction transaction, @Nullable CatalogObject before, @Nullable CatalogObject after) {
    if (before instanceof Table old && after instanceof Table table) {
      if (!old.acl().isIncludedIn(table.acl())) {
        transaction.markAltered(AlterationIds.PRIVILEGES);
      }
      if (!old.withAcl(table.acl())
          .withEstimatedRowCount(table.estimatedRowCount())
          .equals(table)) {
        transaction.markAltered(AlterationIds.getDefinitionId(table.oid()));
      }
    } else if (before instanceof Role
        || before instanceof Policy
        || after instanceof Policy
        || (before != null && after != null && !onlyGainsGrants(before, after))) {
      transaction.markAltered(AlterationIds.PRIVILEGES);
    }
  }

  private static boolean onlyGainsGrants(CatalogObject before, CatalogObject after) {
    Acl oldAcl = Acl.findFor(before);
    Acl newAcl = Acl.findFor(after);
    return oldAcl != null
        && newAcl != null
        && !oldAcl.equals(newAcl)
        && oldAcl.isIncludedIn(newAcl)
        && after.equals(newAcl.tryAttachTo(before));
  }

  /** Marks the rows of {@code pg_class} and {@code pg_namespace} that show {@code object}. */
  private static void markRows(
      Transaction transaction,
      Catalog catalog,
      Catalog otherCatalog,
      @Nullable CatalogObject object) {
    List<CatalogObject> shownObjects = new ArrayList<>();
    if (object instanceof Relation || object instanceof Schema) {
      shownObjects.add(object);
    }
    if (object instanceof Table table) {
      shownObjects.addAll(table.indexes());
      // A partition sets relhassubclass of its parent.
      Optional.ofNullable(catalog.findParent(table)).ifPresent(shownObjects::add);
      // A foreign key sets relhastriggers of the table that it references.
      for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
        Table referenced = catalog.find(Table.class, key.referencedTableOid());
        if (referenced != null) {
          shownObjects.add(referenced);
        }
      }
    }
    for (CatalogObject shown : shownObjects) {
      transaction.markAltered(getNameId(catalog, ROW_PROPERTIES, shown.name()));
      CatalogObject other = otherCatalog.find(CatalogObject.class, shown.oid());
      if (other == null
          || !other.name().equals(shown.name())
          || (shown instanceof Relation relation
              && relation.schemaOid() != ((Relation) other).schemaOid())) {
        transaction.markAltered(getNameId(catalog, ANY_SCHEMA, shown.name()));
        transaction.markAltered(
            shown instanceof Relation relation
                ? getRelationRowId(
                    catalog, catalog.get(Schema.class, relation.schemaOid()).name(), shown.name())
                : getNameId(catalog, SCHEMA_ROW, shown.name()));
      }
    }
  }

  /** Creation and removal count as renaming. */
  private static void markIfRenamed(
      Transaction transaction, Catalog before, Catalog after, int oid) {
    QualifiedName newName = findName(after, oid);
    if (!Objects.equals(findName(before, oid), newName)) {
      transaction.markAltered(oid);
      if (newName != null) {
        transaction.markAltered(
            getNameId(after, Objects.requireNonNull(newName.schema()), newName.name()));
      }
    }
  }

  /** A new label changes no stored value, but a renamed one changes the columns of the type. */
  private static void markEnumChange(
      Transaction transaction, Catalog before, EnumType oldType, EnumType newType) {
    if (!oldType.labels().equals(newType.labels())) {
      transaction.markAltered(oldType.oid());
    }
    if (!newType.labels().containsAll(oldType.labels())) {
      before.listTypeUsers(oldType).stream()
          .filter(Table.class::isInstance)
          .forEach(table -> transaction.markAltered(table.oid()));
    }
  }

  private static @Nullable QualifiedName findName(Catalog catalog, int oid) {
    CatalogObject object = catalog.find(CatalogObject.class, oid);
    int schemaOid;
    if (object instanceof Relation relation) {
      schemaOid = relation.schemaOid();
    } else if (object instanceof UserType type) {
      schemaOid = type.schemaOid();
    } else if (object instanceof RoutineDefinition routine) {
      schemaOid = routine.schemaOid();
    } else {
      return null;
    }
    return QualifiedName.of(catalog.get(Schema.class, schemaOid).name(), object.name());
  }
}
