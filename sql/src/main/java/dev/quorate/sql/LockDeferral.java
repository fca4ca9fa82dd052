package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import java.util.stream.Stream;

/**
 * Decides whether a statement's row locks may wait for its transaction's commit. Threads share it
 * without synchronization: a lost update only changes a prediction.
 */
public final class LockDeferral {
  /** A statement that is rarer than this gains nothing, so it keeps PostgreSQL's exact locking. */
  private static final int MIN_EXECUTION_COUNT = 20;

  /** So under one execution in this many fails its transaction by a wrong row count. */
  private static final int EXECUTIONS_PER_MISPREDICTION = 200;

  private final boolean isAllowed;
  private final boolean hasNestedWrite;
  private int remainingExecutionCount = MIN_EXECUTION_COUNT;

  LockDeferral(Statement tree) {
    isAllowed = !dependsOnLocks(tree);
    hasNestedWrite =
        Trees.findAll(tree, DataStatement.class).stream()
            .anyMatch(node -> !(node instanceof Query) && !node.equals(tree));
  }

  /** Returns whether the statement can write rows that its reply does not count, as in WITH. */
  public boolean hasNestedWrite() {
    return hasNestedWrite;
  }

  /** Returns false if the statement's reply must always wait for its locks. */
  public boolean isAllowed() {
    return isAllowed;
  }

  /** Counts an execution, and returns whether the statement is frequent and predictable. */
  public boolean countExecution() {
    // A counter at zero is never written, so its cache line stays shared.
    return remainingExecutionCount <= 0 || remainingExecutionCount-- <= 0;
  }

  /** Reports that an execution with deferred locks would have had another reply with real ones. */
  public void recordMisprediction() {
    remainingExecutionCount = EXECUTIONS_PER_MISPREDICTION;
  }

  /** Returns whether {@code tree} may exclude other writers from a row that exists. */
  public static boolean mayLockStoredRows(Statement tree) {
    return Stream.of(
            DataStatement.Update.class,
            DataStatement.Delete.class,
            DataStatement.Merge.class,
            DataStatement.OnConflict.class,
            Query.Locking.class)
        .anyMatch(type -> !Trees.findAll(tree, type).isEmpty());
  }

  /** These clauses ask for a lock, or exist so that a race shows in the row count. */
  private static boolean dependsOnLocks(Statement tree) {
    return !Trees.findAll(tree, Query.Locking.class).isEmpty()
        || Trees.findAll(tree, DataStatement.OnConflict.class).stream()
            .anyMatch(clause -> clause.assignments().isEmpty() || clause.where() != null);
  }
}
