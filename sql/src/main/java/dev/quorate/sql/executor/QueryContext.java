package dev.quorate.sql.executor;

import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.transaction.Transaction;

/** What a running plan reads besides its frame. */
public interface QueryContext extends EvaluationContext {
  Transaction getTransaction();

  Workspace getWorkspace();
}
