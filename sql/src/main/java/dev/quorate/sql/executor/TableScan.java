package dev.quorate.sql.executor;

import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.expression.DetachedContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.RowPredicate;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads spans of a table, or of a secondary index and the rows that its entries locate.
 *
 * @param secondaryIndex null if the spans are of the table itself
 * @param validationFilter the part of {@code filter} that can be evaluated after the statement
 * @param isValidated false for SKIP LOCKED, which a {@link SkippingScan} validates instead
 * @param partitionSlot where a {@link Gather} leaves the spans to read in place of those of {@code
 *     bounds}, or {@link Slot#NO_INDEX}
 */
public record TableScan(
    TableReader reader,
    Counters<RelationCounter> counters,
    List<KeyBounds> bounds,
    @Nullable SecondaryIndex secondaryIndex,
    boolean isReverse,
    @Nullable Scalar filter,
    @Nullable Scalar validationFilter,
    boolean isValidated,
    int partitionSlot,
    Supplier<OperatorDescription> description)
    implements Operator {
  /**
   * How index entries become rows.
   *
   * @param isCovering whether entries hold every column that is read, so no row is fetched
   * @param mayBeStale whether a row can have entries of its earlier versions
   * @param keySlots for a covering index, the slot of each index column, or {@link Slot#NO_INDEX}
   * @param primaryKeySlots the same for the primary key's columns; empty if none is read
   */
  public record SecondaryIndex(
      KeyCodec codec,
      boolean isCovering,
      boolean mayBeStale,
      int[] keySlots,
      int[] primaryKeySlots) {}

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    if (partitionSlot != Slot.NO_INDEX
        && frame[partitionSlot] instanceof SpanPartitioner.Spans partition) {
      return new ScanCursor(this, partition.spans(), false, frame, context);
    }
    return new ScanCursor(this, computeSpans(frame, context), isValidated, frame, context);
  }

  Cursor openSpans(List<KeyBounds.Span> spans, Object[] frame, QueryContext context) {
    return new ScanCursor(this, spans, isValidated, frame, context);
  }

  /** Returns the spans to partition, and records their reads on behalf of the partitions. */
  List<KeyBounds.Span> recordSpans(Object[] frame, QueryContext context) {
    List<KeyBounds.Span> spans = computeSpans(frame, context);
    RowPredicate predicate = createPredicate(frame, context);
    for (KeyBounds.Span span : spans) {
      if (isValidated && !span.isPoint()) {
        context.getReader().recordScan(span.from(), span.to(), getSpanMask(), predicate);
      }
    }
    return spans;
  }

  private List<KeyBounds.Span> computeSpans(Object[] frame, QueryContext context) {
    counters.increment(RelationCounter.SCANS);
    List<KeyBounds.Span> spans = KeyBounds.computeSpans(bounds, frame, context);
    return isReverse ? spans.reversed() : spans;
  }

  /** A row has at most one entry for each value of all keys. */
  private boolean mayRepeatRows(List<KeyBounds.Span> spans) {
    SecondaryIndex index = secondaryIndex;
    return index != null
        && index.mayBeStale
        && (spans.size() > 1
            || bounds.stream().anyMatch(range -> range.prefix().length < index.keySlots.length));
  }

  private long getSpanMask() {
    return secondaryIndex == null ? reader.columnMask() : ColumnMasks.ALL;
  }

  /** The predicate outlives the statement, so it keeps only the outer values that it reads. */
  private @Nullable RowPredicate createPredicate(Object[] frame, QueryContext context) {
    Scalar condition = validationFilter;
    if (condition == null || context.getReader().isReadOnly()) {
      return null;
    }

    BitSet slots = Scalars.getSlots(condition);
    Object[] outerValues = new Object[Math.max(slots.length(), reader.getValueSlot() + 1)];
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      boolean isScanned = slot >= reader.firstSlot() && slot <= reader.getValueSlot();
      outerValues[slot] = isScanned ? null : frame[slot];
    }
    long retainedBytes = context.retainCondition(condition) + Values.estimateRowBytes(outerValues);
    return new ScanPredicate(
        reader, condition, outerValues, context.getParameters(), retainedBytes);
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record ScanPredicate(
      TableReader reader,
      Scalar condition,
      Object[] outerValues,
      Object[] parameters,
      long retainedBytes)
      implements RowPredicate {
    @Override
    public boolean matches(byte[] key, byte[] value) {
      Object[] privateFrame = outerValues.clone();
      reader.loadRowWithoutReserving(key, value, privateFrame);
      return condition.test(privateFrame, new DetachedContext(parameters));
    }

    @Override
    public long estimateBytes() {
      return retainedBytes;
    }
  }

  @Override
  public OperatorDescription describe() {
    return description.get();
  }

  private static final class ScanCursor implements Cursor {
    private final TableScan scan;
    private final TableReader reader;
    private final List<KeyBounds.Span> spans;
    private final Object[] frame;
    private final QueryContext context;
    private final KeyReader transaction;
    private final long spanMask;
    private final boolean recordsRanges;
    private final @Nullable SeenRows seenRows;

    /** That of the last row that was fetched for an index entry. */
    private byte @Nullable [] locator;

    private int nextSpanIndex;
    private long uncountedRowCount;
    private @Nullable KeyCursor keys;
    private @Nullable RowPredicate predicate;

    ScanCursor(
        TableScan scan,
        List<KeyBounds.Span> spans,
        boolean recordsRanges,
        Object[] frame,
        QueryContext context) {
      this.scan = scan;
      this.recordsRanges = recordsRanges;
      this.reader = scan.reader;
      this.spans = spans;
      this.frame = frame;
      this.context = context;
      this.transaction = context.getReader();
      this.spanMask = scan.getSpanMask();
      this.seenRows = scan.mayRepeatRows(spans) ? new SeenRows(context) : null;
    }

    @Override
    public boolean next() {
      while (true) {
        while (keys != null && keys.next()) {
          uncountedRowCount++;
          if (loadCurrentEntry(keys) && passesFilter()) {
            return true;
          }
        }
        closeSpan();
        if (nextSpanIndex == spans.size()) {
          return false;
        }
        KeyBounds.Span span = spans.get(nextSpanIndex++);
        if (span.isPoint()) {
          byte[] value = readValue(span.from(), spanMask);
          uncountedRowCount += value == null ? 0 : 1;
          if (value != null && loadEntry(span.from(), value) && passesFilter()) {
            return true;
          }
        } else if (recordsRanges) {
          keys = transaction.scan(span.from(), span.to(), scan.isReverse, spanMask, getPredicate());
        } else {
          keys = transaction.scanWithoutValidation(span.from(), span.to(), scan.isReverse);
        }
      }
    }

    private byte @Nullable [] readValue(byte[] key, long columnMask) {
      return scan.isValidated
          ? transaction.get(key, columnMask)
          : transaction.getWithoutValidation(key);
    }

    private boolean loadCurrentEntry(KeyCursor entries) {
      SecondaryIndex index = scan.secondaryIndex;
      if (index == null) {
        reader.loadCurrentRow(entries, frame);
      } else if (index.isCovering && index.primaryKeySlots.length == 0) {
        loadKeyColumns(index.codec, entries.getKey(), index.keySlots);
      } else {
        return loadEntry(entries.getKey(), entries.getValue());
      }
      return true;
    }

    /** Returns false if the entry locates no row. */
    private boolean loadEntry(byte[] key, byte[] value) {
      SecondaryIndex index = scan.secondaryIndex;
      if (index == null) {
        reader.loadRow(key, value, frame);
      } else if (index.isCovering) {
        loadKeyColumns(index.codec, key, index.keySlots);
        if (index.primaryKeySlots.length > 0) {
          TableLayout layout = reader.layout();
          loadKeyColumns(layout.getKeyCodec(), layout.toRowKey(value), index.primaryKeySlots);
        }
      } else {
        byte[] rowKey = reader.layout().toRowKey(value);
        byte[] row = readValue(rowKey, reader.columnMask());
        if (row == null) {
          // Locking an earlier row advanced the snapshot past this entry's deletion.
          return false;
        }
        locator = value;
        reader.loadRow(rowKey, row, frame);
      }
      return true;
    }

    /** Also rejects a row that was returned for an earlier entry. */
    private boolean passesFilter() {
      return (scan.filter == null || scan.filter.test(frame, context))
          && (seenRows == null || seenRows.add(Objects.requireNonNull(locator)));
    }

    private void loadKeyColumns(KeyCodec codec, byte[] key, int[] slots) {
      Object[] values = codec.decode(key);
      for (int i = 0; i < slots.length; i++) {
        if (slots[i] != Slot.NO_INDEX) {
          frame[slots[i]] = values[i];
        }
      }
    }

    private @Nullable RowPredicate getPredicate() {
      if (predicate == null) {
        predicate = scan.createPredicate(frame, context);
      }
      return predicate;
    }

    @Override
    public void close() {
      closeSpan();
      if (seenRows != null) {
        seenRows.close();
      }
    }

    private void closeSpan() {
      if (uncountedRowCount > 0) {
        scan.counters.add(RelationCounter.READ_ROWS, uncountedRowCount);
        if (scan.secondaryIndex != null && scan.secondaryIndex.isCovering) {
          scan.counters.add(RelationCounter.COVERED_ROWS, uncountedRowCount);
        }
        uncountedRowCount = 0;
      }
      if (keys != null) {
        keys.close();
        keys = null;
      }
    }
  }
}
