package dev.quorate.sql.runtime;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogWindow;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.HeapMonitor;
import dev.quorate.transaction.MemoryBudget;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The languages of an engine, and the routines that they have compiled. It is thread-safe. */
public final class RoutineCache {
  /**
   * The environment is the caller's, which determines the routine's own.
   *
   * @param typeCollations those of the parameter types and the result type, which {@link
   *     DataType#equals} ignores. A polymorphic type has its argument's at every cluster version.
   */
  record Key(
      Catalog catalog,
      Settings.Environment environment,
      int routineOid,
      List<DataType> parameterTypes,
      List<Collation> typeCollations,
      DataType resultType,
      Collation collation,
      int triggerRelationOid,
      Set<String> transitionNames) {}

  private record Entry(CompiledRoutine routine, long sizeBytes) {}

  private final Map<String, RoutineLanguage> languagesByName;
  private final CatalogWindow compiledCatalogs = new CatalogWindow();
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .maximumWeight(MemoryBudget.PROCESS.getCacheBytes() / 4)
          .<Key, Entry>weigher((_, entry) -> Math.clamp(entry.sizeBytes(), 1, Integer.MAX_VALUE))
          .build();

  public RoutineCache(List<RoutineLanguage> languages) {
    languagesByName =
        languages.stream()
            .collect(Collectors.toUnmodifiableMap(RoutineLanguage::getName, language -> language));
  }

  public RoutineLanguage resolveLanguage(String name) {
    RoutineLanguage language = languagesByName.get(name);
    if (language == null) {
      throw Set.of("c", "internal", "plperl", "plperlu", "plpython3u", "pltcl", "pltclu")
              .contains(name)
          ? SqlException.unsupported("language \"" + name + "\"")
          : new SqlException(SqlState.UNDEFINED_OBJECT, "language \"" + name + "\" does not exist");
    }
    return language;
  }

  /** Compiles outside the cache's locks, since compilation can wait for the catalog. */
  CompiledRoutine getCompiled(Key key, Supplier<CompiledRoutine> compiler) {
    Entry entry = entries.getIfPresent(key);
    if (entry == null) {
      long startBytes = HeapMonitor.getAllocatedBytes();
      CompiledRoutine routine = compiler.get();
      entry = new Entry(routine, HeapMonitor.getAllocatedBytes() - startBytes);
      entries.put(key, entry);
      if (compiledCatalogs.recordUse(key.catalog())) {
        entries
            .asMap()
            .keySet()
            .removeIf(old -> !compiledCatalogs.contains(old.catalog().getPermanent()));
      }
    }
    return entry.routine();
  }
}
