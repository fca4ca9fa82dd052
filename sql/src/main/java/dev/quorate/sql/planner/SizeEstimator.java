package dev.quorate.sql.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.UnaryOperator;

/** Asks the row store for the sizes of tables and, for a custom plan, of index ranges. */
final class SizeEstimator {
  /** The spans of a longer list are sampled. */
  private static final int MAX_MEASURED_SPAN_COUNT = 16;

  private static final int MAX_CALIBRATION_ROW_COUNT = 256;

  /** About twenty blocks, which bounds the bytes that are read of a table of very large rows. */
  private static final int MAX_CALIBRATION_ESTIMATE = 4_000;

  private static final Object[] NO_SLOTS = {};

  /** By table identity. Measuring takes longer than all the rest of planning a simple statement. */
  private static final Cache<Table, Double> OVERESTIMATES =
      Caffeine.newBuilder().weakKeys().expireAfterWrite(Duration.ofSeconds(2)).build();

  private record RangeKey(
      KeyCodec codec, List<Scalar> conjuncts, List<KeyBounds.RowLimit> limits) {}

  private final QueryContext context;
  private final Map<Integer, Double> rowCountsByTableOid = new HashMap<>();
  private final Map<RangeKey, OptionalDouble> selectivities = new HashMap<>();

  SizeEstimator(QueryContext context) {
    this.context = context;
  }

  boolean hasEstimatedSizes() {
    return !rowCountsByTableOid.isEmpty();
  }

  double estimateRowCount(BoundTable table, boolean isCalibrated) {
    return rowCountsByTableOid.computeIfAbsent(
        table.getTable().oid(),
        _ -> {
          double rowCount = estimateKeyCount(table.getLayout());
          if (isCalibrated && rowCount > Costs.MIN_TABLE_ROWS) {
            // Not Cache.get: a measurement may wait for the disk, or be abandoned.
            Double factor = OVERESTIMATES.getIfPresent(table.getTable());
            if (factor == null) {
              factor = measureOverestimate(table.getLayout());
              OVERESTIMATES.put(table.getTable(), factor);
            }
            rowCount /= factor;
          }
          return Math.max(rowCount, Costs.MIN_TABLE_ROWS);
        });
  }

  /**
   * The row store derives counts from bytes, so it overestimates wide rows. This compares its
   * estimate of the table's first rows with their number. A factor under 2 may be rounding.
   */
  private double measureOverestimate(TableLayout layout) {
    KeyReader reader = context.getReader();
    try (KeyCursor rows =
        reader.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      byte[] firstKey = rows.next() ? rows.getKey() : null;
      for (int rowCount = 1; firstKey != null && rows.next(); rowCount++) {
        if (Integer.bitCount(rowCount) == 1) {
          long estimate = reader.estimateKeyCount(firstKey, rows.getKey());
          if (rowCount == MAX_CALIBRATION_ROW_COUNT || estimate >= MAX_CALIBRATION_ESTIMATE) {
            return estimate < 2L * rowCount ? 1 : (double) estimate / rowCount;
          }
        }
      }
    }
    return 1;
  }

  /**
   * Returns the share of the entries of its index that {@code match} selects, unless that depends
   * on other rows.
   */
  OptionalDouble measureSelectivity(IndexMatch match) {
    return selectivities.computeIfAbsent(
        new RangeKey(match.index.codec(), match.usedConjuncts, match.rowLimits),
        _ -> {
          if (!match.hasConditions() || match.isUnique() || !match.hasConstantBounds()) {
            return OptionalDouble.empty();
          }
          try {
            KeyBounds bounds = match.toBounds(UnaryOperator.identity());
            return OptionalDouble.of(
                measureSpans(
                    match.index, KeyBounds.computeSpans(List.of(bounds), NO_SLOTS, context)));
          } catch (SqlException e) {
            // An error in a bound is raised again if execution reaches it.
            if (!e.getState().getCode().startsWith("22")) {
              throw e;
            }
            return OptionalDouble.empty();
          }
        });
  }

  private double measureSpans(BoundIndex index, List<KeyBounds.Span> spans) {
    KeyReader reader = context.getReader();
    int sampleCount = Math.min(spans.size(), MAX_MEASURED_SPAN_COUNT);
    double keyCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      KeyBounds.Span span = spans.get((int) ((long) sample * spans.size() / sampleCount));
      keyCount +=
          (double) reader.estimateKeyCount(span.from(), span.to()) * spans.size() / sampleCount;
    }
    byte[] start = index.codec().encode(NO_SLOTS, 0);
    double totalCount = reader.estimateKeyCount(start, KeyCodec.getSuccessor(start));
    return Math.min(keyCount / Math.max(totalCount, Costs.MIN_TABLE_ROWS), 1);
  }

  private long estimateKeyCount(TableLayout layout) {
    return context.getReader().estimateKeyCount(layout.getStartKey(), layout.getEndKey());
  }
}
