package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.type.DateTimes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The counters of one node, by database. Plans and sessions hold their counters, so counting needs
 * no lookup. See journal/monitoring.md.
 */
public final class AccessStatistics {
  private static final int MIN_PRUNED_COUNT = 1_024;

  /** A relation that a catalog lacks may be uncommitted, unless its counters are this old. */
  private static final Duration MIN_PRUNED_AGE = Duration.ofHours(1);

  /** The values of one database, as {@link Counters#readValues} returns them. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Report(
      long resetTimestamp,
      long[] totals,
      Map<Integer, long[]> tables,
      Map<Integer, long[]> indexes) {}

  private record Entry(boolean isIndex, long creationNanos, Counters<RelationCounter> counters) {}

  private static final class Database {
    final Counters<DatabaseCounter> totals = new Counters<>(DatabaseCounter.class);
    final Map<Integer, Entry> entriesByOid = new ConcurrentHashMap<>();
    volatile long resetTimestamp = DateTimes.readClock();
    volatile int pruningCount;
  }

  private final Map<Integer, Database> databasesByOid = new ConcurrentHashMap<>();

  public Counters<DatabaseCounter> getDatabaseCounters(int databaseOid) {
    return getDatabase(databaseOid).totals;
  }

  /** {@code oid} is that of {@code table} or of one of its indexes. */
  Counters<RelationCounter> getRelationCounters(Catalog catalog, Table table, int oid) {
    if (table.isTemporary()) {
      // Its OID is not unique across sessions.
      return new Counters<>(RelationCounter.class);
    }
    Database database = getDatabase(catalog.getDatabaseOid());
    if (database.entriesByOid.size() >= database.pruningCount) {
      removeDroppedObjects(database, catalog);
    }
    return database
        .entriesByOid
        .computeIfAbsent(
            oid,
            _ ->
                new Entry(
                    oid != table.oid(), System.nanoTime(), new Counters<>(RelationCounter.class)))
        .counters();
  }

  public Report createReport(int databaseOid) {
    Database database = getDatabase(databaseOid);
    Report report =
        new Report(
            database.resetTimestamp,
            database.totals.readValues(),
            new HashMap<>(),
            new HashMap<>());
    database.entriesByOid.forEach((oid, entry) ->
        (entry.isIndex() ? report.indexes() : report.tables())
            .put(oid, entry.counters().readValues()));
    return report;
  }

  public void reset(int databaseOid) {
    Database database = getDatabase(databaseOid);
    database.resetTimestamp = DateTimes.readClock();
    database.totals.reset();
    database.entriesByOid.values().forEach(entry -> entry.counters().reset());
  }

  private Database getDatabase(int oid) {
    return databasesByOid.computeIfAbsent(oid, _ -> new Database());
  }

  /** {@code catalog} can be old, so it says nothing of OIDs above its own. */
  private void removeDroppedObjects(Database database, Catalog catalog) {
    databasesByOid
        .keySet()
        .removeIf(oid ->
            oid < catalog.getDatabaseOid() && catalog.find(DatabaseDefinition.class, oid) == null);
    if (!database.entriesByOid.isEmpty()) {
      Set<Integer> liveOids = new HashSet<>();
      for (Table table : catalog.list(Table.class)) {
        if (!table.isTemporary()) {
          liveOids.add(table.oid());
          table.indexes().forEach(index -> liveOids.add(index.oid()));
        }
      }
      int maxOid = liveOids.stream().max(Integer::compare).orElse(0);
      database
          .entriesByOid
          .entrySet()
          .removeIf(entry ->
              entry.getKey() < maxOid
                  && !liveOids.contains(entry.getKey())
                  && System.nanoTime() - entry.getValue().creationNanos()
                      > MIN_PRUNED_AGE.toNanos());
    }
    database.pruningCount = Math.max(MIN_PRUNED_COUNT, 2 * database.entriesByOid.size());
  }
}
