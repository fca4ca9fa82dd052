package dev.quorate.sql.executor;

import dev.quorate.sql.ast.Window;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Accumulator;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.type.DataType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes one window call for the successive rows of one partition. */
final class WindowEvaluator {
  private final WindowCall call;
  private final WindowPartition partition;
  private final QueryContext context;
  private final SpillingRowList.Reader reader;
  private final SpillingRowList.Reader removalReader;
  private final RowLayout layout;
  private final Object[] frame;
  private final Object[] arguments;
  private final WindowBound start;
  private final WindowBound end;

  /** The state of an aggregate over the rows [{@code accumulatedStart}, {@code accumulatedEnd}). */
  private @Nullable Accumulator accumulator;

  private long accumulatedStart;
  private long accumulatedEnd;
  private @Nullable Object accumulatedResult;

  /** The end of the current row's frame, and whether {@code accumulatedResult} is its result. */
  private long aggregateEnd;

  private boolean hasResult;

  /** The first argument of ntile that was not null, or 0, and the index of its row. */
  private long bucketCount;

  private long firstBucketStart;
  private @Nullable Boolean hasVolatileInput;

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
    this.layout = layout;
    this.frame = frame;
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
    DataType type = bound.offset().type().getBaseType().withoutTypmod();
    if (WindowBound.isNaN(offset) || type.compare(offset, type.parseText("0", context)) < 0) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "frame " + boundName + " offset must not be negative or NaN");
    }
    return offset;
  }

  boolean isAggregate() {
    return !(call.routine().implementation() instanceof WindowFunction);
  }

  @Nullable Object evaluateFunction() {
    return switch ((WindowFunction) call.routine().implementation()) {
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
    return evaluateArgument(argumentIndex, partition.row);
  }

  private @Nullable Object evaluateArgument(int argumentIndex, Object[] row) {
    layout.restoreRow(row, frame);
    return call.arguments().get(argumentIndex).evaluate(frame, context);
  }

  private @Nullable Long computeBucket() {
    if (bucketCount == 0) {
      if (!(getArgument(0) instanceof Long count)) {
        return null;
      }
      if (count <= 0) {
        throw new SqlException(
            SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
      }
      bucketCount = count;
      firstBucketStart = partition.rowIndex;
    }
    long rowIndex = partition.rowIndex - firstBucketStart;
    long smallSize = partition.getRowCount() / bucketCount;
    long largeCount = partition.getRowCount() % bucketCount;
    long rowsInLargeBuckets = largeCount * (smallSize + 1);
    return rowIndex < rowsInLargeBuckets
        ? 1 + rowIndex / (smallSize + 1)
        : 1 + largeCount + (rowIndex - rowsInLargeBuckets) / smallSize;
  }

  private @Nullable Object readNeighbor(int direction) {
    Object distance = arguments.length > 1 ? getArgument(1) : Long.valueOf(1);
    if (distance == null) {
      return null;
    }
    long index = partition.rowIndex + direction * (Long) distance;
    if (partition.hasRow(index)) {
      return evaluateArgument(0, reader.getRow(index));
    }
    return arguments.length > 2 ? getArgument(2) : null;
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
        return evaluateArgument(0, reader.getRow(index));
      }
    }
    return null;
  }

  private @Nullable Object readLastValue() {
    long frameStart = start.getPosition();
    for (long index = end.getPosition() - 1; index >= frameStart; index--) {
      if (isIncluded(index)) {
        return evaluateArgument(0, reader.getRow(index));
      }
    }
    return null;
  }

  /** Moves the ends of the previous row's aggregate if it can, and otherwise restarts. */
  void startAggregate() {
    long frameStart = start.getPosition();
    aggregateEnd = end.getPosition();
    hasResult =
        accumulator != null
            && !hasExclusion()
            && frameStart == accumulatedStart
            && aggregateEnd <= accumulatedEnd;
    if (!hasResult
        && (accumulator == null
            || hasExclusion()
            || !tryRemoveRowsBefore(frameStart, accumulator))) {
      Implementation.Aggregate aggregate =
          (Implementation.Aggregate) call.routine().implementation();
      boolean removesRows =
          call.frame().start().kind() != Window.BoundKind.UNBOUNDED_PRECEDING
              && !hasVolatileInput();
      accumulator =
          MeteredAccumulator.create(removesRows ? aggregate.getMovingForm() : aggregate, context);
      accumulatedStart = frameStart;
      accumulatedEnd = frameStart;
    }
  }

  /** Aggregates the next row of the frame, and returns false if there is none. */
  boolean tryAddRow() {
    if (accumulator == null || accumulatedEnd >= aggregateEnd) {
      return false;
    }
    if (isIncluded(accumulatedEnd) && loadArguments(reader.getRow(accumulatedEnd))) {
      accumulator.add(arguments);
    }
    accumulatedEnd++;
    return true;
  }

  @Nullable Object finishAggregate() {
    if (!hasResult) {
      accumulatedResult = Objects.requireNonNull(accumulator).getResult();
    }
    return accumulatedResult;
  }

  private boolean tryRemoveRowsBefore(long frameStart, Accumulator state) {
    // A volatile argument would not give the value that was added.
    if (frameStart > accumulatedEnd || (frameStart > accumulatedStart && hasVolatileInput())) {
      return false;
    }
    for (; accumulatedStart < frameStart; accumulatedStart++) {
      if (loadArguments(removalReader.getRow(accumulatedStart)) && !state.tryRemove(arguments)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code row} passes the FILTER, and if so, evaluates its arguments. */
  private boolean loadArguments(Object[] row) {
    layout.restoreRow(row, frame);
    if (call.filter() != null && !call.filter().test(frame, context)) {
      return false;
    }
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = call.arguments().get(i).evaluate(frame, context);
    }
    return true;
  }

  private boolean hasVolatileInput() {
    if (hasVolatileInput == null) {
      hasVolatileInput = call.getInputs().stream().anyMatch(Scalars::isVolatile);
    }
    return hasVolatileInput;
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
