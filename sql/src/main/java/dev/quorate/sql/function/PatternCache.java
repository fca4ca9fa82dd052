package dev.quorate.sql.function;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the compiled forms of the patterns or templates that statements have used recently. */
final class PatternCache<K, V> {
  private static final int MAX_ENTRY_COUNT = 128;

  private record Entry<K, V>(K source, V compiled) {}

  private final LoadingCache<K, Entry<K, V>> entries;

  /** Most statements pass one pattern for every row, which this finds without hashing. */
  private volatile @Nullable Entry<K, V> latest;

  PatternCache(Function<K, V> compiler) {
    entries =
        Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .executor(Runnable::run)
            .build(source -> new Entry<>(source, compiler.apply(source)));
  }

  V get(K source) {
    Entry<K, V> entry = latest;
    if (entry == null || !entry.source().equals(source)) {
      entry = entries.get(source);
      latest = entry;
    }
    return entry.compiled();
  }
}
