package dev.quorate.sql.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An executable statement. It is immutable, and shared by concurrent executions. */
@FunctionalInterface
public interface StatementPlan {
  /** Returns the result's columns, or null if the statement returns no rows. */
  default @Nullable List<ResultColumn> getColumns() {
    return null;
  }

  /** Returns whether this is a CALL or DO whose code may run COMMIT or ROLLBACK. */
  default boolean mayEndTransaction() {
    return false;
  }

  CommandResult execute(ExecutionContext context, ResultSink sink);
}
