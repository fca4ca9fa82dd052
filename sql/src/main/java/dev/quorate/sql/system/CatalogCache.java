package dev.quorate.sql.system;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Catalog;
import java.util.function.Function;

/**
 * A value that is computed once for each recent catalog version. It must not refer to the catalog.
 */
final class CatalogCache<V> {
  private static final int MAX_VERSION_COUNT = 4;

  private final Cache<Catalog, V> values =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_VERSION_COUNT)
          .executor(Runnable::run)
          .build();

  V get(Catalog catalog, Function<Catalog, V> loader) {
    return values.get(catalog, loader);
  }
}
