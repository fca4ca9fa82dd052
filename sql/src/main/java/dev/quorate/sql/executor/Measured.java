package dev.quorate.sql.executor;

import java.util.concurrent.atomic.LongAdder;

/** Adds estimates and measurements to an operator, for EXPLAIN. It serves one execution. */
public final class Measured implements Operator {
  /** The totals over all executions. Times include those of the inputs. */
  public record Totals(long loopCount, long rowCount, long startupNanos, long totalNanos) {}

  /** What the planner expects of one execution. Costs are in microseconds. */
  public record Estimate(double rowCount, double startupCost, double totalCost) {}

  private final Operator operator;
  private final Estimate estimate;
  private final LongAdder loopCount = new LongAdder();
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder startupNanos = new LongAdder();
  private final LongAdder totalNanos = new LongAdder();

  public Measured(Operator operator, Estimate estimate) {
    this.operator = operator;
    this.estimate = estimate;
  }

  /** Returns {@code operator} without the measurement that may wrap it. */
  public static Operator unwrap(Operator operator) {
    return operator instanceof Measured measured ? measured.operator : operator;
  }

  public Estimate getEstimate() {
    return estimate;
  }

  public Totals getTotals() {
    return new Totals(loopCount.sum(), rowCount.sum(), startupNanos.sum(), totalNanos.sum());
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    loopCount.increment();
    long openTime = System.nanoTime();
    Cursor cursor = operator.open(frame, context);
    addTime(openTime, true);
    return new PipelineCursor(cursor) {
      private boolean isStartup = true;

      @Override
      public boolean next() {
        long startTime = System.nanoTime();
        boolean hasRow = source.next();
        addTime(startTime, isStartup);
        isStartup = false;
        rowCount.add(hasRow ? 1 : 0);
        return hasRow;
      }
    };
  }

  private void addTime(long startTime, boolean isStartup) {
    long elapsedNanos = System.nanoTime() - startTime;
    totalNanos.add(elapsedNanos);
    startupNanos.add(isStartup ? elapsedNanos : 0);
  }

  @Override
  public OperatorDescription describe() {
    return operator.describe();
  }
}
