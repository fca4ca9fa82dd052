package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.ForeignKeyMapping.Reference;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds and locks the children of one foreign key, for a series of references. The caller has
 * locked each reference, so other transactions can only remove its children or change their keys.
 *
 * <p>Without an index, a scan of the table also caches the children of the following references, as
 * many as fit in {@code work_mem}.
 */
final class ChildFinder {
  /** The heap size of a cached reference or child, besides the bytes of its key. */
  private static final long ENTRY_BYTES = 100;

  private final ExecutionContext context;
  private final Transaction transaction;
  private final ForeignKeyMapping mapping;
  private final ArrayDeque<Reference> expectedReferences = new ArrayDeque<>();

  /** The keys of all children, by reference, in the order of {@link #expectedReferences}. */
  private final SequencedMap<Key, Set<Key>> cache = new LinkedHashMap<>();

  private long cacheBytes;
  private Workspace.@Nullable Reservation memory;
  private boolean isSnapshotCurrent;

  ChildFinder(ExecutionContext context, ForeignKeyMapping mapping) {
    this.context = context;
    this.transaction = context.getTransaction();
    this.mapping = mapping;
  }

  /** Declares the next reference that may be passed to {@link #lockChildren}. */
  void expectReference(Reference reference) {
    expectedReferences.add(reference);
  }

  /**
   * Locks each child of {@code reference} whose key {@code isRelevant}, and passes {@code visitor}
   * its key and newest value. A child that keeps the reference may be passed again.
   */
  void lockChildren(
      Reference reference,
      LockMode mode,
      Predicate<byte[]> isRelevant,
      BiConsumer<byte[], byte[]> visitor) {
    Reference skipped;
    do {
      skipped = expectedReferences.remove();
    } while (!Arrays.equals(skipped.key(), reference.key()));
    // A child that is gone once it is locked may have a new primary key, which the scan missed.
    Set<Key> missingKeys = new HashSet<>();
    int knownMissingCount;
    do {
      knownMissingCount = missingKeys.size();
      visitChildKeys(
          reference,
          knownMissingCount > 0,
          key -> {
            if (isRelevant.test(key)) {
              byte[] value = transaction.getForUpdate(key, mode, ColumnMasks.ALL);
              if (value != null && mapping.isReferencing(context, value, reference)) {
                visitor.accept(key, value);
              } else {
                missingKeys.add(new Key(key));
              }
            }
          });
    } while (missingKeys.size() > knownMissingCount);
  }

  /** See {@link ChildFinders#recordWrite}. */
  void recordWrite(Table table, byte[] key, byte[] value, @Nullable StoredRow result) {
    if (cache.isEmpty() || table.oid() != mapping.child.oid()) {
      return;
    }
    Set<Key> siblings = findCachedChildren(mapping.fromStoredChild(context, value));
    if (siblings != null && siblings.remove(new Key(key))) {
      cacheBytes -= estimateBytes(key);
    }
    if (result != null) {
      cacheChild(mapping.fromStoredChild(context, result.value()), result.key());
    }
  }

  void close() {
    if (memory != null) {
      memory.release();
    }
  }

  private void visitChildKeys(Reference reference, boolean isRescan, Consumer<byte[]> visitor) {
    Set<Key> cached = isRescan ? null : findCachedChildren(reference);
    if (cached != null) {
      List.copyOf(cached).forEach(key -> visitor.accept(key.bytes));
      return;
    }
    if (isRescan || !isSnapshotCurrent) {
      transaction.lockTable(mapping.child.oid(), TableLockMode.WRITE);
      transaction.refreshSerializableSnapshot();
      isSnapshotCurrent = true;
    }
    transaction.exposeWrites();
    if (mapping.tryScanChildIndex(context, reference, visitor)) {
      return;
    }
    resetCache();
    mapping.scanChildTable(
        context,
        (actual, key) -> {
          cacheChild(actual, key);
          if (Arrays.equals(actual.key(), reference.key())) {
            visitor.accept(key);
          }
        });
  }

  int getChildOid() {
    return mapping.child.oid();
  }

  void clearCache() {
    cache.clear();
    cacheBytes = 0;
  }

  private void resetCache() {
    clearCache();
    for (Reference reference : expectedReferences) {
      if (!tryReserveCache()) {
        return;
      }
      if (cache.putIfAbsent(new Key(reference.key()), new TreeSet<>()) == null) {
        cacheBytes += estimateBytes(reference.key());
      }
    }
  }

  private void cacheChild(@Nullable Reference reference, byte[] key) {
    Set<Key> siblings = findCachedChildren(reference);
    if (siblings == null) {
      return;
    }
    if (!siblings.add(new Key(key))) {
      // Another transaction has moved or deleted the row that was cached under this key.
      cache.clear();
    }
    cacheBytes += estimateBytes(key);
    while (!cache.isEmpty() && !tryReserveCache()) {
      Map.Entry<Key, Set<Key>> evicted = cache.pollLastEntry();
      cacheBytes -= estimateBytes(evicted.getKey().bytes);
      evicted.getValue().forEach(child -> cacheBytes -= estimateBytes(child.bytes));
    }
  }

  private @Nullable Set<Key> findCachedChildren(@Nullable Reference reference) {
    return reference == null || cache.isEmpty() ? null : cache.get(new Key(reference.key()));
  }

  private boolean tryReserveCache() {
    if (memory == null) {
      memory = context.getWorkspace().createReservation();
    }
    return memory.tryCover(cacheBytes);
  }

  private static long estimateBytes(byte[] key) {
    return ENTRY_BYTES + key.length;
  }
}
