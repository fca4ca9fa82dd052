package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.parser.StatementNormalizer;
import dev.quorate.sql.type.DateTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of this node's statements. It is thread-safe. An event loop comes here only for a
 * statement that its {@link StatementRecorder} has not cached.
 */
final class StatementTable {
  /**
   * At each eviction, the weight of past time shrinks by this factor, so that old entries leave.
   */
  private static final double DECAY_FACTOR = 0.99;

  private static final int EVICTED_FRACTION_DIVISOR = 10;

  /** {@code otherDatabaseOid} is null for the default database, as at cluster version 3. */
  record Key(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer otherDatabaseOid,
      int roleOid,
      long queryId) {
    static Key of(int databaseOid, int roleOid, long queryId) {
      return new Key(
          databaseOid == DatabaseDefinition.DEFAULT_OID ? null : databaseOid, roleOid, queryId);
    }

    int resolveDatabaseOid() {
      return Objects.requireNonNullElse(otherDatabaseOid, DatabaseDefinition.DEFAULT_OID);
    }
  }

  record Row(Key key, String text, long startTimestamp, ExecutionTotals totals) {}

  record Report(List<Row> rows, long evictionCount, long resetTimestamp) {}

  /** One role's statement, with totals for each event loop that has run it. */
  private static final class Entry {
    final Key key;
    final String text;
    final long startTimestamp = DateTimes.readClock();
    final @Nullable LoopTotals[] totalsByLoop;
    double weight;
    double weighedMillis;

    Entry(Key key, String text, int loopCount) {
      this.key = key;
      this.text = text;
      totalsByLoop = new LoopTotals[loopCount];
    }

    Stream<LoopTotals> streamTotals() {
      return Arrays.stream(totalsByLoop).filter(Objects::nonNull);
    }

    ExecutionTotals sumTotals() {
      ExecutionTotals sum = new ExecutionTotals();
      streamTotals().forEach(sum::addAll);
      return sum;
    }

    void updateWeight() {
      ExecutionTotals sum = sumTotals();
      double millis = sum.totalMillis + sum.failureMillis;
      weight = weight * DECAY_FACTOR + millis - weighedMillis;
      weighedMillis = millis;
    }
  }

  private final int capacity;
  private final int loopCount;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private long resetTimestamp = DateTimes.readClock();
  private long evictionCount;

  StatementTable(int capacity, int loopCount) {
    this.capacity = capacity;
    this.loopCount = loopCount;
  }

  /** Returns the totals that only the event loop with {@code loopIndex} may write. */
  LoopTotals findOrCreate(Key key, String sql, int loopIndex) {
    Entry entry = entries.get(key);
    // Only that loop writes this element.
    LoopTotals totals = entry == null ? null : entry.totalsByLoop[loopIndex];
    if (totals != null) {
      return totals;
    }
    String text =
        entry == null ? QueryTexts.truncate(StatementNormalizer.normalize(sql)) : entry.text;
    return addTotals(key, text, loopIndex);
  }

  private synchronized LoopTotals addTotals(Key key, String text, int loopIndex) {
    if (entries.size() >= capacity && !entries.containsKey(key)) {
      evictCheapestEntries();
    }
    LoopTotals totals = new LoopTotals(key.resolveDatabaseOid(), key.roleOid(), key.queryId());
    entries.computeIfAbsent(key, _ -> new Entry(key, text, loopCount)).totalsByLoop[loopIndex] =
        totals;
    return totals;
  }

  synchronized Report createReport() {
    List<Row> rows = new ArrayList<>();
    entries.forEach((key, entry) ->
        rows.add(new Row(key, entry.text, entry.startTimestamp, entry.sumTotals())));
    return new Report(rows, evictionCount, resetTimestamp);
  }

  synchronized void reset() {
    entries.values().forEach(this::remove);
    evictionCount = 0;
    resetTimestamp = DateTimes.readClock();
  }

  /** PostgreSQL evicts by calls, which would lose a slow statement that seldom runs. */
  private void evictCheapestEntries() {
    entries.values().forEach(Entry::updateWeight);
    entries.values().stream()
        .sorted(Comparator.comparingDouble(entry -> entry.weight))
        .limit(Math.ceilDiv(capacity, EVICTED_FRACTION_DIVISOR))
        .forEach(this::remove);
    evictionCount++;
  }

  private void remove(Entry entry) {
    entries.remove(entry.key);
    entry.streamTotals().forEach(totals -> totals.isRemoved = true);
  }
}
