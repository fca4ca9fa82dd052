package dev.quorate.sql.executor;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** What a running plan reads besides its frame. */
public interface QueryContext extends EvaluationContext {
  /** Returns the transaction, for locks and writes. A {@linkplain #fork fork} must not use it. */
  Transaction getTransaction();

  KeyReader getReader();

  /** Returns a context for one partition of a {@link Gather} that runs on {@code leaderFrame}. */
  QueryContext fork(KeyReader reader, Object[] leaderFrame);

  /** Returns the frame that was given to {@link #fork}, or null if this is not a fork. */
  Object @Nullable [] getLeaderFrame();

  Workspace getWorkspace();

  /** Returns the counters of {@code index}, or those of {@code table} if that is null. */
  Counters<RelationCounter> getCounters(Table table, @Nullable Index index);

  /**
   * Returns the bytes that keeping {@code condition} and the parameters past the statement adds to
   * what earlier calls have kept.
   */
  long retainCondition(Scalar condition);
}
