package dev.quorate.sql.executor;

/**
 * Gives {@code slot} a new value for each run of {@code input}. A cache of correlated volatile rows
 * depends on that slot, so it does not serve a later outer row that has equal values.
 */
public record CountRuns(Operator input, int slot) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    frame[slot] = frame[slot] instanceof Long runCount ? runCount + 1 : 1L;
    return input.open(frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return input.describe();
  }
}
