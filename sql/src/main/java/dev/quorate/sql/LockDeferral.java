package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a statement's row locks may wait for its transaction's commit. Threads share it
 * without synchronization: a lost update only changes a prediction.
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

  private record Traits(
      boolean isAllowed,
      boolean hasLockingClause,
      boolean hasNestedWrite,
      boolean mayLockStoredRows) {}

  private final Statement tree;
  private int remainingExecutionCount;
  private int localCost;

  /** Computed on first use, since most statements that are written only once never need it. */
  private @Nullable Traits traits;

  LockDeferral(Statement tree, StatementKind kind) {
    this.tree = tree;
    remainingExecutionCount = kind == StatementKind.WRITE ? MIN_EXECUTION_COUNT : 0;
  }

  /** Returns whether the statement can write rows that its reply does not count, as in WITH. */
  public boolean hasNestedWrite() {
    return getTraits().hasNestedWrite();
  }

  /** Returns false if the statement's reply must always wait for its locks. */
  public boolean isAllowed() {
    return getTraits().isAllowed();
  }

  /** Returns whether the statement's text has FOR UPDATE or another locking clause. */
  public boolean hasLockingClause() {
    return getTraits().hasLockingClause();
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

  /** Returns whether the statement may exclude other writers from a row that exists. */
  public boolean mayLockStoredRows() {
    return getTraits().mayLockStoredRows();
  }

  private static boolean hasLockingNode(Statement tree) {
    return Stream.of(
            DataStatement.Update.class,
            DataStatement.Delete.class,
            DataStatement.Merge.class,
            DataStatement.OnConflict.class,
            Query.Locking.class,
            UtilityStatement.LockTables.class)
        .anyMatch(type -> !Trees.findAll(tree, type).isEmpty());
  }

  private Traits getTraits() {
    Traits known = traits;
    if (known == null) {
      boolean hasLockingClause = !Trees.findAll(tree, Query.Locking.class).isEmpty();
      known =
          new Traits(
              !hasLockingClause && !revealsInsertionRace(tree),
              hasLockingClause,
              Trees.findAll(tree, DataStatement.class).stream()
                  .anyMatch(node -> !(node instanceof Query) && !node.equals(tree)),
              hasLockingNode(tree));
      traits = known;
    }
    return known;
  }

  /** These clauses exist so that a race shows in the row count. */
  private static boolean revealsInsertionRace(Statement tree) {
    return Trees.findAll(tree, DataStatement.OnConflict.class).stream()
        .anyMatch(clause -> clause.assignments().isEmpty() || clause.where() != null);
  }
}
