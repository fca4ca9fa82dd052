package dev.quorate.sql;

import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;

/** Chooses the planner of each kind of statement. */
@SuppressWarnings("DoNotCallSuggester") // The planners are not written yet.
record StatementCompiler(CatalogStore catalogStore) {
  CompiledStatement compile(SqlStatement statement, ExecutionContext context) {
    throw SqlException.unsupported(statement.getText() + " as " + context.getCurrentRole().name());
  }
}
