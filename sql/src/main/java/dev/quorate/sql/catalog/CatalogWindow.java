package dev.quorate.sql.catalog;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The catalog versions that the entries of one cache may refer to. An entry's weight excludes its
 * catalog, so the cache must discard the entries of any other. It is thread-safe.
 */
public final class CatalogWindow {
  /** The committed catalog, that of an older snapshot, and that of an open schema change. */
  private static final int MAX_COUNT = 3;

  /** The least recently used is first. */
  private final Deque<Object> versionKeys = new ArrayDeque<>();

  /** Records a use of {@code catalog}, and returns whether that displaced another one. */
  public synchronized boolean recordUse(Catalog catalog) {
    versionKeys.remove(catalog.getVersionKey());
    versionKeys.addLast(catalog.getVersionKey());
    if (versionKeys.size() <= MAX_COUNT) {
      return false;
    }
    versionKeys.removeFirst();
    return true;
  }

  public synchronized boolean contains(Catalog catalog) {
    return versionKeys.contains(catalog.getVersionKey());
  }
}
