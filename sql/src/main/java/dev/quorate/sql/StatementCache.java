package dev.quorate.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogWindow;
import dev.quorate.transaction.HeapMonitor;
import java.nio.IntBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps syntax trees by their text, and bounds the plans of all statements, including those that
 * only sessions hold. The size of either is what making it allocated, since a short text over a
 * view can have a large plan. It is thread-safe.
 */
final class StatementCache {
  private record Key(String sql, IntBuffer typeOids) {}

  private record Parsed(List<SqlStatement> statements, long sizeBytes) {}

  private record Plans(Catalog catalog, long sizeBytes) {}

  private final Cache<Key, Parsed> parsedByText;

  /** The plans are in their statements, so that running one does not touch this cache. */
  private final Cache<SqlStatement, Plans> planBytesByStatement;

  private final CatalogWindow plannedCatalogs = new CatalogWindow();

  StatementCache(long capacityBytes) {
    parsedByText =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes / 4)
            .<Key, Parsed>weigher((_, parsed) -> toWeight(parsed.sizeBytes()))
            .build();
    planBytesByStatement =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(capacityBytes / 4 * 3)
            .<SqlStatement, Plans>weigher((_, plans) -> toWeight(plans.sizeBytes()))
            .executor(Runnable::run)
            .evictionListener((statement, _, _) -> {
              if (statement != null) {
                statement.evictPlans();
              }
            })
            .build();
  }

  List<SqlStatement> getStatements(
      String sql, int[] typeOids, Supplier<List<SqlStatement>> parser) {
    Key key = new Key(sql, IntBuffer.wrap(typeOids));
    Parsed parsed = parsedByText.getIfPresent(key);
    if (parsed == null) {
      long startBytes = HeapMonitor.getAllocatedBytes();
      List<SqlStatement> statements = parser.get();
      parsed = new Parsed(statements, sql.length() + HeapMonitor.getAllocatedBytes() - startBytes);
      parsedByText.put(key, parsed);
    }
    return parsed.statements();
  }

  void addPlan(SqlStatement statement, CompiledStatement plan) {
    planBytesByStatement
        .asMap()
        .compute(
            statement, (_, _) -> new Plans(plan.catalog().getPermanent(), statement.addPlan(plan)));
    if (plannedCatalogs.recordUse(plan.catalog())) {
      planBytesByStatement.asMap().keySet().forEach(this::evictObsoletePlans);
    }
  }

  /** Records that {@code plan} of {@code statement} has grown, which may evict it or others. */
  void growPlan(SqlStatement statement, CompiledStatement plan, long addedBytes) {
    plan.addedBytes().addAndGet(addedBytes);
    planBytesByStatement
        .asMap()
        .computeIfPresent(
            statement, (_, plans) -> new Plans(plans.catalog(), statement.getPlanBytes()));
  }

  private void evictObsoletePlans(SqlStatement statement) {
    planBytesByStatement
        .asMap()
        .computeIfPresent(
            statement,
            (_, plans) -> {
              if (plannedCatalogs.contains(plans.catalog())) {
                return plans;
              }
              statement.evictPlans();
              return null;
            });
  }

  private static int toWeight(long sizeBytes) {
    return Math.clamp(sizeBytes, 1, Integer.MAX_VALUE);
  }
}
