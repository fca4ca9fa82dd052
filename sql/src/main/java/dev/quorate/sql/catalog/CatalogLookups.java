package dev.quorate.sql.catalog;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The OIDs and names that one thread has looked up in any {@link Catalog} while it planned a
 * statement, found or not. The catalog itself records them, so no code path can omit one. Two keys
 * with one hash only cost a needless plan. See journal/plan-cache.md.
 */
public final class CatalogLookups {
  /** Records the lookups of its thread until it is closed. */
  public static final class Recorder implements AutoCloseable {
    private final @Nullable Recorder outer = CURRENT.get();
    private final Set<Integer> keys = new HashSet<>();

    private Recorder() {}

    public CatalogLookups getLookups() {
      return new CatalogLookups(keys.stream().mapToInt(Integer::intValue).sorted().toArray());
    }

    @Override
    public void close() {
      CURRENT.set(outer);
      if (outer != null) {
        outer.keys.addAll(keys);
      }
    }
  }

  /** Stands for a lookup whose result can depend on any table. No object has this OID. */
  static final int ANY_TABLE = -1;

  private static final ThreadLocal<@Nullable Recorder> CURRENT = new ThreadLocal<>();

  private final int[] sortedKeys;

  private CatalogLookups(int[] sortedKeys) {
    this.sortedKeys = sortedKeys;
  }

  public static Recorder startRecording() {
    Recorder recorder = new Recorder();
    CURRENT.set(recorder);
    return recorder;
  }

  /** {@code key} is an OID, the hash of a name, or {@link #ANY_TABLE}. */
  static void record(int key, @Nullable CatalogObject result) {
    Recorder recorder = CURRENT.get();
    if (recorder != null) {
      recorder.keys.add(key);
      if (result != null) {
        // What a plan knows of a routine's body can come from a cache, with no lookup.
        recorder.keys.add(result instanceof RoutineDefinition ? ANY_TABLE : result.oid());
      }
    }
  }

  /** Returns whether a plan with these lookups in {@code planned} is valid in {@code current}. */
  public boolean areUnchanged(Catalog planned, Catalog current) {
    return planned.getDatabaseOid() == current.getDatabaseOid()
        && !planned.isOverlay()
        && !current.isOverlay()
        && current.laterRowFilters == null
        && !contains(ANY_TABLE)
        && !planned.getTableChanges().mayDiffer(current.getTableChanges(), this::contains);
  }

  private boolean contains(int key) {
    return Arrays.binarySearch(sortedKeys, key) >= 0;
  }
}
