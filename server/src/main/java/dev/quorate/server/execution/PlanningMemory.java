package dev.quorate.server.execution;

import dev.quorate.sql.binder.PlanSize;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import java.util.function.Supplier;

/**
 * Reserves the heap that the syntax tree and the plan of a long statement take while it is parsed
 * or run, which is up to 70 times the length of its text. It is thread-safe.
 */
public final class PlanningMemory {

  private final MemoryBudget budget;

  public PlanningMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Runs {@code work} with the memory that {@code sql} may need, or throws if there is none. */
  public <T> T runWithin(String sql, Supplier<T> work) {
    long sizeBytes = PlanSize.estimateBytes(sql);
    PlanSize.checkLimit(sizeBytes, budget);
    try (MemoryReservation memory =
        budget.createReservation(MemoryUse.STATEMENTS, StatementMemory.getConsumer())) {
      memory.resize(sizeBytes);
      return work.get();
    }
  }
}
