package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedStatement;

/**
 * A static or dynamic statement with the values of its parameters.
 *
 * @param description what the context of an error calls {@code text}
 * @param prefixLength how much of {@code text} is not in the source
 */
record Command(
    NestedStatement statement,
    Object[] parameters,
    String description,
    String text,
    int prefixLength) {
  CommandResult execute(ExecutionContext caller, RowSink sink) {
    return statement.execute(caller, parameters, sink);
  }

  /** As in PostgreSQL, the context of an error has no line for a simple expression. */
  boolean isSimpleExpression() {
    return prefixLength > 0 && statement.isSingleExpression();
  }

  /** Returns the line of the call stack. */
  String describe() {
    return description + " \"" + text.substring(prefixLength) + "\"";
  }

  SqlException addContext(SqlException error) {
    return error.addStatementContext(description, text.substring(prefixLength), prefixLength);
  }
}
