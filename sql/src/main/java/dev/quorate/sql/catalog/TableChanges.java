package dev.quorate.sql.catalog;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of self-contained tables that lead to one catalog version, newest first. Any other
 * change starts a new list, which invalidates every plan: a plan compiles some parts when it runs,
 * such as a foreign key's actions, and {@link CatalogLookups} has no record of those.
 */
final class TableChanges {
  /** Bounds a comparison, and the dropped definitions that an old plan retains. */
  private static final int MAX_LENGTH = 256;

  private final @Nullable TableChanges previous;
  private final int length;

  /** The {@link CatalogLookups} keys whose results the newest change may alter. */
  private final int[] keys;

  TableChanges() {
    this(null, new int[0]);
  }

  private TableChanges(@Nullable TableChanges previous, int[] keys) {
    this.previous = previous;
    this.length = previous == null ? 0 : previous.length + 1;
    this.keys = keys;
  }

  /** Returns the list after {@code oldObject} of {@code catalog} has become {@code newObject}. */
  TableChanges append(
      Catalog catalog, @Nullable CatalogObject oldObject, @Nullable CatalogObject newObject) {
    IntStream.Builder changedKeys = IntStream.builder();
    return length < MAX_LENGTH
            && tryAddKeys(catalog, oldObject, changedKeys)
            && tryAddKeys(catalog, newObject, changedKeys)
        ? new TableChanges(this, changedKeys.build().toArray())
        : new TableChanges();
  }

  /** Returns false unless {@code object} is null or a self-contained table. */
  private static boolean tryAddKeys(
      Catalog catalog, @Nullable CatalogObject object, IntStream.Builder changedKeys) {
    if (!(object instanceof Table table)) {
      return object == null;
    }
    for (Table owner : catalog.listAncestry(table)) {
      if (owner.isMaterializedView()
          || !owner.getConstraints(Constraint.ForeignKey.class).isEmpty()
          || !catalog.getReferrers(owner.oid()).isEmpty()
          || !catalog.listTypeUsers(owner).isEmpty()) {
        return false;
      }
      changedKeys.add(owner.oid());
      // While changes are loaded, a partition can precede its parent.
      if (owner.partition() != null && catalog.findParent(owner) == null) {
        return false;
      }
    }
    changedKeys.add(CatalogMaps.getNameKey(table).hashCode());
    for (Index index : table.indexes()) {
      changedKeys.add(index.oid()).add(CatalogMaps.getNameKey(index).hashCode());
    }
    return true;
  }

  /** Returns false if only changes with no key in {@code isUsed} separate the two versions. */
  @SuppressWarnings("ReferenceEquality") // An element is the identity of a version.
  boolean mayDiffer(TableChanges other, IntPredicate isUsed) {
    TableChanges first = this;
    TableChanges second = other;
    while (first != second) {
      TableChanges longer = first.length >= second.length ? first : second;
      if (longer.previous == null || Arrays.stream(longer.keys).anyMatch(isUsed)) {
        return true;
      }
      second = longer == first ? second : first;
      first = longer.previous;
    }
    return false;
  }
}
