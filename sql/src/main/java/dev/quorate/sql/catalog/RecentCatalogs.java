package dev.quorate.sql.catalog;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Catalogs by stamp. It evicts the least recently used one: Caffeine's policy prefers frequently
 * used entries, which here are obsolete, to the new ones that open transactions are about to use.
 * Successive catalogs share all but their changes, so those are an entry's weight. It is
 * thread-safe.
 */
final class RecentCatalogs {
  private static final int MAX_COUNT = 64;

  /** The catalogs on both sides of one change stay cached at any weight. */
  private static final int MIN_COUNT = 2;

  private record Entry(Catalog catalog, long changedBytes) {}

  private final LinkedHashMap<String, Entry> entries =
      new LinkedHashMap<>(2 * MAX_COUNT, 0.75f, true);
  private final long maxChangedBytes;
  private long changedBytes;

  RecentCatalogs(long maxChangedBytes) {
    this.maxChangedBytes = maxChangedBytes;
  }

  synchronized @Nullable Catalog find(String stamp) {
    Entry entry = entries.get(stamp);
    return entry == null ? null : entry.catalog();
  }

  /**
   * Adds {@code catalog}, which was derived from {@code base}, unless {@code stamp} has one
   * already. Returns the cached instance.
   */
  synchronized Catalog addIfAbsent(String stamp, Catalog catalog, Catalog base) {
    Catalog existing = find(stamp);
    if (existing != null) {
      return existing;
    }
    Entry entry =
        new Entry(catalog, catalog.getDigests().writtenBytes() - base.getDigests().writtenBytes());
    entries.put(stamp, entry);
    changedBytes += entry.changedBytes();
    while (entries.size() > (changedBytes > maxChangedBytes ? MIN_COUNT : MAX_COUNT)) {
      changedBytes -= entries.pollFirstEntry().getValue().changedBytes();
    }
    return catalog;
  }
}
