package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored table, clustered by its primary key, or by a hidden row ID if it has none.
 *
 * @param storageId the prefix of its keys; TRUNCATE and a rewrite replace it
 * @param indexes every index, the primary key's included
 * @param estimatedRowCount what the last ANALYZE found, or -1
 * @param partitionKey null unless the table is partitioned. Its own storage then stays empty
 * @param partition null unless the table is a partition
 * @param materialization null unless the table is a materialized view
 */
public record Table(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    int storageId,
    List<Column> columns,
    List<Index> indexes,
    List<Constraint> constraints,
    long estimatedRowCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartitionKey partitionKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Partition partition,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Materialization materialization,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unlogged)
    implements Relation {

  /** Returns a table that has no storage and is in no catalog. */
  public static Table createTransient(int oid, int schemaOid, String name, List<Column> columns) {
    return new Table(
        oid,
        schemaOid,
        name,
        Acl.PUBLIC_READ,
        0,
        columns,
        List.of(),
        List.of(),
        -1,
        null,
        null,
        null,
        false);
  }

  @Override
  public List<DataType> listUsedTypes() {
    return Stream.concat(
            columns.stream().map(Column::type),
            Stream.concat(
                    indexes.stream().map(Index::keys),
                    Stream.ofNullable(partitionKey).map(PartitionKey::keys))
                .flatMap(List::stream)
                .map(Index.Key::type))
        .toList();
  }

  public @Nullable Index findPrimaryKey() {
    for (Index index : indexes) {
      if (index.isPrimary()) {
        return index;
      }
    }
    return null;
  }

  /** Returns the storage IDs of the rows and of the secondary indexes. */
  public List<Integer> getStorageIds() {
    return Stream.concat(Stream.of(storageId), indexes.stream().map(Index::storageId))
        .distinct()
        .toList();
  }

  public Index getIndex(int indexOid) {
    for (Index index : indexes) {
      if (index.oid() == indexOid) {
        return index;
      }
    }
    throw new IllegalArgumentException("table " + name + " has no index with OID " + indexOid);
  }

  public @Nullable Constraint findConstraint(String constraintName) {
    for (Constraint constraint : constraints) {
      if (constraint.name().equals(constraintName)) {
        return constraint;
      }
    }
    return null;
  }

  public <T extends Constraint> List<T> getConstraints(Class<T> kind) {
    return constraints.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public Table withName(int newSchemaOid, String newName) {
    return new Table(
        oid,
        newSchemaOid,
        newName,
        acl,
        storageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withAcl(Acl newAcl) {
    return new Table(
        oid,
        schemaOid,
        name,
        newAcl,
        storageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withStorageId(int newStorageId) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        newStorageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withColumns(List<Column> newColumns) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        List.copyOf(newColumns),
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withIndexes(List<Index> newIndexes) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        List.copyOf(newIndexes),
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withConstraints(List<Constraint> newConstraints) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        indexes,
        List.copyOf(newConstraints),
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  public Table withEstimatedRowCount(long rowCount) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        indexes,
        constraints,
        rowCount,
        partitionKey,
        partition,
        materialization,
        unlogged);
  }

  /** Returns the PRIMARY KEY or UNIQUE constraint that {@code index} enforces. */
  public @Nullable Constraint findConstraintOf(Index index) {
    return getConstraints(Constraint.Unique.class).stream()
        .filter(unique -> unique.indexOid() == index.oid())
        .findFirst()
        .orElse(null);
  }

  public Constraint.Timing getTiming(Constraint constraint) {
    Constraint.Timing timing =
        switch (constraint) {
          case Constraint.ForeignKey key -> key.timing();
          case Constraint.Unique unique -> getIndex(unique.indexOid()).deferral();
          case Constraint.Check _ -> null;
        };
    return timing == null ? Constraint.Timing.NOT_DEFERRABLE : timing;
  }

  public Table withColumn(int position, Column column) {
    List<Column> changed = new ArrayList<>(columns);
    changed.set(position, column);
    return withColumns(changed);
  }

  /** Returns this table with {@code index} added, or in place of the one with its OID. */
  public Table withIndex(Index index) {
    return withIndexes(replaceOrAdd(indexes, index));
  }

  /** Returns this table with {@code constraint} added, or in place of the one with its OID. */
  public Table withConstraint(Constraint constraint) {
    return withConstraints(replaceOrAdd(constraints, constraint));
  }

  private static <T extends CatalogObject> List<T> replaceOrAdd(List<T> objects, T object) {
    SortedMap<Integer, T> byOid = new TreeMap<>();
    objects.forEach(existing -> byOid.put(existing.oid(), existing));
    byOid.put(object.oid(), object);
    return List.copyOf(byOid.values());
  }

  public boolean isPartitioned() {
    return partitionKey != null;
  }

  public Table withPartitioning(@Nullable PartitionKey newKey, @Nullable Partition newPartition) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        newKey,
        newPartition,
        materialization,
        unlogged);
  }

  public Table withUnlogged(boolean isUnlogged) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        materialization,
        isUnlogged);
  }

  /** An unlogged table is as durable as any other, but as in PostgreSQL, it is not published. */
  public boolean isPublishable() {
    return !isTemporary() && !isMaterializedView() && !unlogged;
  }

  public boolean isMaterializedView() {
    return materialization != null;
  }

  public Table withMaterialization(Materialization newMaterialization) {
    return new Table(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        columns,
        indexes,
        constraints,
        estimatedRowCount,
        partitionKey,
        partition,
        newMaterialization,
        unlogged);
  }

  /** Returns the OID of the parent's index or constraint that {@code object} implements, or 0. */
  public int findInheritedOid(CatalogObject object) {
    return partition == null ? 0 : partition.inheritedOids().getOrDefault(object.oid(), 0);
  }

  /** Returns the index or constraint of this partition that implements {@code parentObject}. */
  public <T extends CatalogObject> @Nullable T findInheritor(Class<T> kind, T parentObject) {
    return Stream.concat(indexes.stream(), constraints.stream())
        .filter(object -> findInheritedOid(object) == parentObject.oid())
        .map(kind::cast)
        .findFirst()
        .orElse(null);
  }
}
