package dev.quorate.sql.catalog;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The permanent catalogs that the entries of one cache may refer to. An entry's weight excludes its
 * catalog, so the cache must discard the entries of any other. It is thread-safe.
 */
public final class CatalogWindow {
  /** The committed catalog, that of an older snapshot, and that of an open schema change. */
  private static final int MAX_COUNT = 3;

  /** The least recently used is first. */
  private final Deque<Catalog> catalogs = new ArrayDeque<>();

  /** Records a use of {@code catalog}, and returns whether that displaced another one. */
  public synchronized boolean recordUse(Catalog catalog) {
    catalogs.remove(catalog.getPermanent());
    catalogs.addLast(catalog.getPermanent());
    if (catalogs.size() <= MAX_COUNT) {
      return false;
    }
    catalogs.removeFirst();
    return true;
  }

  public synchronized boolean contains(Catalog catalog) {
    return catalogs.contains(catalog.getPermanent());
  }
}
