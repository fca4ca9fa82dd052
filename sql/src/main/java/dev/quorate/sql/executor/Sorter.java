package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A stable external merge sort. Add all rows, then take them in order. Sorted runs are written when
 * the buffer reaches the memory limit, and merged {@link #MERGE_WIDTH} at a time.
 */
public final class Sorter implements AutoCloseable {
  static final long UNBOUNDED = Long.MAX_VALUE;
  private static final int MERGE_WIDTH = 64;
  private static final int MIN_TRUNCATED_ROWS = 64;

  /** A sorted run; one of {@code level} n holds {@code MERGE_WIDTH ^ n} buffers. */
  private record Run(SpillingRowList rows, int level, long maxRowBytes) {}

  private final RowLayout layout;
  private final RowOrder order;
  private final QueryContext context;
  private final long rowLimit;
  private final Workspace.Reservation memory;
  private final List<Object[]> buffer = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  /** The runs of one level share a file, and are merged together. */
  private final List<TemporaryFile> filesByLevel = new ArrayList<>(0);

  private long bufferBytes;

  /** A merge holds one block of each run, which ends with a row of any size. */
  private final Workspace.Reservation mergeMemory;

  private long maxRowBytes;

  /** A row that at least {@code rowLimit} rows precede or equal. */
  private Object @Nullable [] cutoff;

  private boolean isSorted;
  private int nextBufferIndex;
  private @Nullable Merge merge;

  /** Only the first {@code rowLimit} rows will be taken, so later ones may be dropped. */
  Sorter(RowLayout layout, RowOrder order, long rowLimit, QueryContext context) {
    this.layout = layout;
    this.order = order;
    this.rowLimit = Math.max(rowLimit, 1);
    this.context = context;
    this.mergeMemory = context.getWorkspace().createReservation();
    this.memory = context.getWorkspace().createReservation();
  }

  public void add(Object[] row) {
    if (cutoff != null && order.compare(row, cutoff) >= 0) {
      return;
    }
    buffer.add(row);
    long rowBytes = Values.estimateRowBytes(row);
    bufferBytes += rowBytes;
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    if (buffer.size() >= MIN_TRUNCATED_ROWS && buffer.size() / 2 >= rowLimit) {
      truncateBuffer();
    } else if (!memory.tryCover(bufferBytes)) {
      writeRun();
    }
  }

  /** Returns the next row in order, or null after the last. No row may be added afterwards. */
  public Object @Nullable [] takeRow() {
    if (!isSorted) {
      isSorted = true;
      if (runs.isEmpty()) {
        PrefixSort.sortRows(buffer, order);
      } else {
        writeRun();
        memory.release();
        merge = new Merge(runs);
      }
    }
    if (merge != null) {
      return merge.takeRow();
    }
    return nextBufferIndex < buffer.size() ? buffer.get(nextBufferIndex++) : null;
  }

  /** Returns a cursor that takes the rows, and that closes this sorter. */
  Cursor createCursor(Object[] frame) {
    return new Cursor() {
      @Override
      public boolean next() {
        Object[] row = takeRow();
        if (row == null) {
          return false;
        }
        layout.restoreRow(row, frame);
        return true;
      }

      @Override
      public void close() {
        Sorter.this.close();
      }
    };
  }

  private void truncateBuffer() {
    PrefixSort.sortRows(buffer, order);
    buffer.subList((int) rowLimit, buffer.size()).clear();
    cutoff = buffer.getLast();
    bufferBytes = 0;
    for (Object[] row : buffer) {
      bufferBytes += Values.estimateRowBytes(row);
    }
  }

  private void writeRun() {
    PrefixSort.sortRows(buffer, order);
    SpillingRowList rows = createRunStore(0);
    buffer.forEach(rows::add);
    rows.flush();
    buffer.clear();
    bufferBytes = 0;
    runs.add(new Run(rows, 0, maxRowBytes));
    maxRowBytes = 0;
    while (runs.size() >= MERGE_WIDTH
        && runs.get(runs.size() - MERGE_WIDTH).level() == runs.getLast().level()) {
      mergeLastRuns();
    }
  }

  private void mergeLastRuns() {
    List<Run> inputs = runs.subList(runs.size() - MERGE_WIDTH, runs.size());
    long mergedMaxRowBytes = inputs.stream().mapToLong(Run::maxRowBytes).max().orElseThrow();
    int level = inputs.getFirst().level();
    Run merged = new Run(createRunStore(level + 1), level + 1, mergedMaxRowBytes);
    Merge inputMerge = new Merge(inputs);
    for (Object[] row = inputMerge.takeRow(); row != null; row = inputMerge.takeRow()) {
      merged.rows().add(row);
    }
    merged.rows().flush();
    mergeMemory.release();
    filesByLevel.get(level).clear();
    inputs.clear();
    runs.add(merged);
  }

  private SpillingRowList createRunStore(int level) {
    if (level == filesByLevel.size()) {
      filesByLevel.add(context.getWorkspace().createFile());
    }
    return SpillingRowList.createOnDisk(layout, context.getWorkspace(), filesByLevel.get(level));
  }

  @Override
  public void close() {
    memory.release();
    mergeMemory.release();
    filesByLevel.forEach(TemporaryFile::close);
  }

  private static final class RunPosition {
    final int runIndex;
    final SpillingRowList.Reader reader;
    final long rowCount;
    long rowIndex;
    Object[] row;

    RunPosition(int runIndex, SpillingRowList rows) {
      this.runIndex = runIndex;
      this.reader = rows.createReader();
      this.rowCount = rows.getRowCount();
      this.row = reader.getRow(0);
    }
  }

  private final class Merge {
    private final PriorityQueue<RunPosition> heap = new PriorityQueue<>(this::comparePositions);

    Merge(List<Run> inputs) {
      mergeMemory.require(
          inputs.stream()
              .mapToLong(run -> SpillingRowList.MAX_BLOCK_BYTES + run.maxRowBytes())
              .sum());
      for (Run run : inputs) {
        if (run.rows().getRowCount() > 0) {
          heap.add(new RunPosition(heap.size(), run.rows()));
        }
      }
    }

    private int comparePositions(RunPosition left, RunPosition right) {
      int result = order.compare(left.row, right.row);
      return result != 0 ? result : Integer.compare(left.runIndex, right.runIndex);
    }

    Object @Nullable [] takeRow() {
      context.chargeWork(1);
      RunPosition first = heap.poll();
      if (first == null) {
        return null;
      }
      Object[] row = first.row;
      if (++first.rowIndex < first.rowCount) {
        first.row = first.reader.getRow(first.rowIndex);
        heap.add(first);
      }
      return row;
    }
  }
}
