package dev.quorate.sql;

import dev.quorate.sql.effect.PlanEffects;

/**
 * Predicts from past executions whether a statement's row locks should wait for its transaction's
 * commit. Threads share it without synchronization: a lost update only changes a prediction.
 */
public final class LockDeferral {
  /** A statement that is rarer than this gains nothing, so it keeps PostgreSQL's exact locking. */
  private static final int MIN_EXECUTION_COUNT = 20;

  /** So under one execution in this many fails its transaction by a wrong row count. */
  private static final int EXECUTIONS_PER_MISPREDICTION = 200;

  /** The net cost, in statement executions, at which transactions stop running locally. */
  private static final int MAX_LOCAL_COST = 100;

  /** Long enough that the next local trial costs a few percent of the forwarded runs. */
  private static final int EXECUTIONS_PER_COSTLY_TRIAL = 2_000;

  private int remainingExecutionCount;
  private int localCost;

  LockDeferral(PlanEffects effects) {
    remainingExecutionCount = effects.needsCoordinator() ? MIN_EXECUTION_COUNT : 0;
  }

  /** Counts an execution, and returns whether the statement is frequent and predictable. */
  public boolean countExecution() {
    // A counter at zero is never written, so its cache line stays shared.
    return remainingExecutionCount <= 0 || remainingExecutionCount-- <= 0;
  }

  /** Reports that a local execution gave a wrong reply. */
  public void recordMisprediction() {
    remainingExecutionCount = Math.max(remainingExecutionCount, EXECUTIONS_PER_MISPREDICTION);
  }

  /**
   * Reports a local transaction that began with this statement. {@code netCost} is its repeated
   * executions less the requests that it saved. See journal/local-execution.md.
   */
  public void recordLocalCost(int netCost) {
    int cost = Math.max(0, localCost + netCost);
    if (cost > MAX_LOCAL_COST) {
      remainingExecutionCount = EXECUTIONS_PER_COSTLY_TRIAL;
      localCost = 0;
    } else if (cost != localCost) {
      localCost = cost;
    }
  }
}
