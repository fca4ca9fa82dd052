package dev.quorate.sql.executor;

import dev.quorate.sql.ast.Window;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.Accumulator;
import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes one window call for the successive rows of one partition. */
final class WindowEvaluator {
  private final WindowCall call;
  private final WindowPartition partition;
  private final QueryContext context;
  private final SpillingRowList.Reader reader;
  private final SpillingRowList.Reader removalReader;
  private final int[] argumentColumns;
  private final Object[] arguments;
  private final int filterColumn;
  private final WindowBound start;
  private final WindowBound end;

  /** The state of an aggregate over the rows [{@code accumulatedStart}, {@code accumulatedEnd}). */
  private @Nullable Accumulator accumulator;

  private long accumulatedStart;
  private long accumulatedEnd;
  private @Nullable Object accumulatedResult;

  WindowEvaluator(
      WindowCall call,
      WindowPartition partition,
      RowLayout layout,
      Object[] frame,
      QueryContext context) {
    this.call = call;
    this.partition = partition;
    this.context = context;
    this.reader = partition.rows.createReader();
    this.removalReader = partition.rows.createReader();
    this.arguments = new Object[call.arguments().size()];
    this.argumentColumns = new int[call.arguments().size()];
    Arrays.setAll(argumentColumns, i -> layout.findColumn(call.arguments().get(i)));
    this.filterColumn = call.filter() == null ? -1 : layout.findColumn(call.filter());
    WindowCall.Frame bounds = call.frame();
    Object startOffset = evaluateOffset(bounds.start(), "starting", frame, context);
    Object endOffset = evaluateOffset(bounds.end(), "ending", frame, context);
    this.start = new WindowBound(bounds, false, partition, layout, startOffset);
    this.end = new WindowBound(bounds, true, partition, layout, endOffset);
  }

  private static @Nullable Object evaluateOffset(
      WindowCall.Bound bound, String boundName, Object[] frame, QueryContext context) {
    if (bound.offset() == null) {
      return null;
    }
    Object offset = bound.offset().evaluate(frame, context);
    if (offset == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "frame " + boundName + " offset must not be null");
    }
    DataType type = bound.offset().type().withoutTypmod();
    if (type.compare(offset, type.parseText("0", context)) < 0) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "frame " + boundName + " offset must not be negative");
    }
    return offset;
  }

  @Nullable Object evaluateRow() {
    if (!(call.routine().implementation() instanceof WindowFunction function)) {
      return aggregateFrame();
    }

    return switch (function) {
      case ROW_NUMBER -> partition.rowIndex + 1;
      case RANK -> partition.peerStart + 1;
      case DENSE_RANK -> partition.peerGroupIndex + 1;
      case PERCENT_RANK -> (double) partition.peerStart / Math.max(partition.getRowCount() - 1, 1);
      case CUME_DIST -> (double) partition.getPeerEnd() / partition.getRowCount();
      case NTILE -> computeBucket();
      case LAG -> readNeighbor(-1);
      case LEAD -> readNeighbor(1);
      case FIRST_VALUE -> readNthValue(1);
      case LAST_VALUE -> readLastValue();
      case NTH_VALUE -> getArgument(1) instanceof Long ordinal ? readNthValue(ordinal) : null;
    };
  }

  private @Nullable Object getArgument(int argumentIndex) {
    return partition.row[argumentColumns[argumentIndex]];
  }

  private @Nullable Long computeBucket() {
    if (!(reader.getRow(0)[argumentColumns[0]] instanceof Long bucketCount)) {
      return null;
    }
    if (bucketCount <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
    }
    long smallSize = partition.getRowCount() / bucketCount;
    long largeCount = partition.getRowCount() % bucketCount;
    long rowsInLargeBuckets = largeCount * (smallSize + 1);
    return partition.rowIndex < rowsInLargeBuckets
        ? 1 + partition.rowIndex / (smallSize + 1)
        : 1 + largeCount + (partition.rowIndex - rowsInLargeBuckets) / smallSize;
  }

  private @Nullable Object readNeighbor(int direction) {
    Object distance = argumentColumns.length > 1 ? getArgument(1) : Long.valueOf(1);
    if (distance == null) {
      return null;
    }
    long index = partition.rowIndex + direction * (Long) distance;
    if (partition.hasRow(index)) {
      return reader.getRow(index)[argumentColumns[0]];
    }
    return argumentColumns.length > 2 ? getArgument(2) : null;
  }

  private @Nullable Object readNthValue(long ordinal) {
    if (ordinal <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    long frameEnd = end.getPosition();
    long index = start.getPosition();
    long remainingCount = ordinal;
    if (!hasExclusion()) {
      index += ordinal - 1;
      remainingCount = 1;
    }
    for (; index < frameEnd; index++) {
      if (isIncluded(index) && --remainingCount == 0) {
        return reader.getRow(index)[argumentColumns[0]];
      }
    }
    return null;
  }

  private @Nullable Object readLastValue() {
    long frameStart = start.getPosition();
    for (long index = end.getPosition() - 1; index >= frameStart; index--) {
      if (isIncluded(index)) {
        return reader.getRow(index)[argumentColumns[0]];
      }
    }
    return null;
  }

  /** Moves the ends of the previous row's aggregate if it can, and otherwise restarts. */
  private @Nullable Object aggregateFrame() {
    long frameStart = start.getPosition();
    long frameEnd = end.getPosition();
    if (accumulator != null
        && !hasExclusion()
        && frameStart == accumulatedStart
        && frameEnd <= accumulatedEnd) {
      return accumulatedResult;
    }
    if (accumulator == null || hasExclusion() || !tryRemoveRowsBefore(frameStart, accumulator)) {
      accumulator = MeteredAccumulator.create(call.routine(), context);
      accumulatedStart = frameStart;
      accumulatedEnd = frameStart;
    }
    for (; accumulatedEnd < frameEnd; accumulatedEnd++) {
      if (isIncluded(accumulatedEnd) && loadArguments(reader.getRow(accumulatedEnd))) {
        accumulator.add(arguments);
      }
    }
    accumulatedResult = accumulator.getResult();
    return accumulatedResult;
  }

  private boolean tryRemoveRowsBefore(long frameStart, Accumulator state) {
    if (frameStart > accumulatedEnd) {
      return false;
    }
    for (; accumulatedStart < frameStart; accumulatedStart++) {
      if (loadArguments(removalReader.getRow(accumulatedStart)) && !state.tryRemove(arguments)) {
        return false;
      }
    }
    return true;
  }

  /** Copies the arguments of {@code row}, and returns whether it passes the FILTER. */
  private boolean loadArguments(Object[] row) {
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = row[argumentColumns[i]];
    }
    return filterColumn < 0 || (row[filterColumn] instanceof Boolean passes && passes);
  }

  private boolean hasExclusion() {
    return call.frame().exclusion() != Window.Exclusion.NO_OTHERS;
  }

  private boolean isIncluded(long index) {
    context.chargeWork(1);

    return switch (call.frame().exclusion()) {
      case NO_OTHERS -> true;
      case CURRENT_ROW -> index != partition.rowIndex;
      case GROUP -> !isPeer(index);
      case TIES -> !isPeer(index) || index == partition.rowIndex;
    };
  }

  private boolean isPeer(long index) {
    return index >= partition.peerStart && index < partition.getPeerEnd();
  }
}
