package dev.quorate.server.diagnostics;

import dev.quorate.sql.parser.StatementNormalizer;
import dev.quorate.sql.type.DateTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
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

  record Key(int roleOid, long queryId) {}

  record Row(Key key, String text, long startTimestamp, ExecutionTotals totals) {}

  record Report(List<Row> rows, long evictionCount, long resetTimestamp) {}

  /** One role's statement, with totals for each event loop that has run it. */
  static final class Entry {
    final int roleOid;
    final long queryId;

    /** Set when the entry leaves the table, after which it must be looked up again. */
    volatile boolean isRemoved;

    private final String text;
    private final long startTimestamp = DateTimes.readClock();
    private final AtomicReferenceArray<@Nullable ExecutionTotals> totalsByLoop;

    // These are guarded by the table.
    private double weight;
    private double weighedMillis;

    private Entry(Key key, String text, int loopCount) {
      roleOid = key.roleOid();
      queryId = key.queryId();
      this.text = text;
      totalsByLoop = new AtomicReferenceArray<>(loopCount);
    }

    /** Only the event loop with {@code loopIndex} may call this. */
    ExecutionTotals getTotals(int loopIndex) {
      ExecutionTotals totals = totalsByLoop.get(loopIndex);
      if (totals == null) {
        totals = new ExecutionTotals();
        totalsByLoop.set(loopIndex, totals);
      }
      return totals;
    }

    private ExecutionTotals sumTotals() {
      ExecutionTotals sum = new ExecutionTotals();
      for (int loopIndex = 0; loopIndex < totalsByLoop.length(); loopIndex++) {
        ExecutionTotals totals = totalsByLoop.get(loopIndex);
        if (totals != null) {
          sum.addAll(totals);
        }
      }
      return sum;
    }

    private void updateWeight() {
      ExecutionTotals sum = sumTotals();
      double millis = sum.totalMillis + sum.failureMillis;
      weight = weight * DECAY_FACTOR + millis - weighedMillis;
      weighedMillis = millis;
    }
  }

  private final int capacity;
  private final int loopCount;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private volatile long resetTimestamp = DateTimes.readClock();
  private final AtomicLong evictionCount = new AtomicLong();

  StatementTable(int capacity, int loopCount) {
    this.capacity = capacity;
    this.loopCount = loopCount;
  }

  Entry findOrCreate(Key key, String sql) {
    Entry entry = entries.get(key);
    if (entry != null) {
      return entry;
    }
    String text = QueryTexts.truncate(StatementNormalizer.normalize(sql));
    synchronized (this) {
      if (entries.size() >= capacity) {
        evictCheapestEntries();
      }
      return entries.computeIfAbsent(key, _ -> new Entry(key, text, loopCount));
    }
  }

  Report createReport() {
    List<Row> rows = new ArrayList<>();
    entries.forEach((key, entry) ->
        rows.add(new Row(key, entry.text, entry.startTimestamp, entry.sumTotals())));
    return new Report(rows, evictionCount.get(), resetTimestamp);
  }

  synchronized void reset() {
    entries.values().forEach(this::remove);
    evictionCount.set(0);
    resetTimestamp = DateTimes.readClock();
  }

  /** PostgreSQL evicts by calls, which would lose a slow statement that seldom runs. */
  private void evictCheapestEntries() {
    entries.values().forEach(Entry::updateWeight);
    entries.values().stream()
        .sorted(Comparator.comparingDouble(entry -> entry.weight))
        .limit(Math.ceilDiv(capacity, EVICTED_FRACTION_DIVISOR))
        .forEach(this::remove);
    evictionCount.incrementAndGet();
  }

  private void remove(Entry entry) {
    entries.remove(new Key(entry.roleOid, entry.queryId));
    entry.isRemoved = true;
  }
}
