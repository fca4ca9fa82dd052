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

  CommandResult execute(ExecutionContext context, ResultSink sink);
}
