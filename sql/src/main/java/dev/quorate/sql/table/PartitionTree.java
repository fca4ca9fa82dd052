package dev.quorate.sql.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partitioned table with its partitions at every level, as one version of the catalog has them.
 * Each node presents its rows with the column positions of the root, which is the table that a
 * statement names.
 */
public final class PartitionTree {
  private static final Cache<Catalog, Map<Integer, PartitionTree>> TREES_BY_CATALOG =
      Caffeine.newBuilder().weakKeys().build();

  private final Table table;
  private final @Nullable PartitionTree parent;
  private final PartitionTree root;
  private final @Nullable PartitionMap map;
  private final Map<Integer, PartitionTree> childrenByOid = new LinkedHashMap<>();

  /** The leaves of the whole tree, by the storage IDs of their rows and indexes. */
  private final Map<Integer, PartitionTree> leavesByStorageId;

  // These are computed on first use, since DDL changes the columns of one table after another.
  private volatile @Nullable ColumnMap columns;
  private volatile @Nullable TableLayout layout;

  private PartitionTree(Catalog catalog, Table table, @Nullable PartitionTree parent) {
    this.table = table;
    this.parent = parent;
    root = parent == null ? this : parent.root;
    leavesByStorageId = parent == null ? new HashMap<>() : parent.leavesByStorageId;
    map = table.isPartitioned() ? new PartitionMap(table, catalog.getPartitions(table)) : null;
    if (map == null) {
      table.getStorageIds().forEach(id -> leavesByStorageId.put(id, this));
    } else {
      for (int oid : map.listOids()) {
        childrenByOid.put(oid, new PartitionTree(catalog, catalog.get(Table.class, oid), this));
      }
    }
  }

  public static PartitionTree of(Catalog catalog, Table table) {
    return TREES_BY_CATALOG
        .get(catalog.getPermanent(), _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(
            table.oid(), oid -> new PartitionTree(catalog, catalog.get(Table.class, oid), null));
  }

  public Table getTable() {
    return table;
  }

  public boolean isLeaf() {
    return map == null;
  }

  public PartitionMap getMap() {
    return Objects.requireNonNull(map, "a leaf has no partitions");
  }

  /** Returns the direct partitions, in the order of their bounds. */
  public Collection<PartitionTree> getChildren() {
    return childrenByOid.values();
  }

  /** Returns the direct partition for the key {@code values}, if there is one. */
  public @Nullable PartitionTree findChild(Object[] values) {
    return childrenByOid.get(getMap().findPartition(values));
  }

  public Stream<PartitionTree> streamNodes() {
    return Stream.concat(
        Stream.of(this), getChildren().stream().flatMap(PartitionTree::streamNodes));
  }

  public List<PartitionTree> listLeaves() {
    return streamNodes().filter(PartitionTree::isLeaf).toList();
  }

  /** Returns the leaf that stores {@code key}, which is that of a row or of an index entry. */
  public @Nullable PartitionTree findLeaf(byte[] key) {
    return leavesByStorageId.get(KeySpace.getId(key));
  }

  public PartitionTree getLeaf(byte[] key) {
    return Objects.requireNonNull(findLeaf(key), "key is in no partition");
  }

  /** Returns how the root's columns map to those of this node. */
  public ColumnMap getColumns() {
    ColumnMap result = columns;
    if (result == null) {
      result = ColumnMap.of(root.table, table);
      columns = result;
    }
    return result;
  }

  /** Returns the layout by which readers of the root decode this node's rows. */
  public TableLayout getLayout() {
    TableLayout result = layout;
    if (result == null) {
      result =
          parent == null
              ? new TableLayout(this)
              : new TableLayout(table, root.getLayout(), getColumns());
      layout = result;
    }
    return result;
  }

  /** Returns the index of this node that implements {@code rootIndex}, which must be valid. */
  public Index getInheritedIndex(Index rootIndex) {
    return parent == null
        ? rootIndex
        : Objects.requireNonNull(
            table.findInheritor(Index.class, parent.getInheritedIndex(rootIndex)));
  }

  /**
   * Returns {@code key}, which is part of an index or the partition key of this node, with the
   * root's position.
   */
  public Index.Key toRootKey(Index.Key key) {
    return key.expression() != null || getColumns().isIdentity()
        ? key
        : new Index.Key(
            root.table.resolveColumn(table.columns().get(key.position()).name()),
            null,
            key.name(),
            key.type(),
            key.descending(),
            key.nullsFirst());
  }

  /** Returns this node's table, with its columns and its indexes' keys at the root's positions. */
  public Table getTableWithRootColumns() {
    if (getColumns().isIdentity()) {
      return table;
    }
    return table
        .withColumns(root.table.columns())
        .withIndexes(
            table.indexes().stream()
                .map(index ->
                    index.withDefinition(
                        index.keys().stream().map(this::toRootKey).toList(), index.predicate()))
                .toList());
  }
}
