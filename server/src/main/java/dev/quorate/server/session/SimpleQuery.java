package dev.quorate.server.session;

import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.TransactionStatement;
import java.util.List;

/** The progress of one Query message through its statements. */
final class SimpleQuery {
  private final List<SqlStatement> statements;
  private int nextIndex;

  SimpleQuery(List<SqlStatement> statements) {
    this.statements = statements;
  }

  boolean hasNextStatement() {
    return nextIndex < statements.size();
  }

  SqlStatement takeStatement() {
    return statements.get(nextIndex++);
  }

  /** Returns the options of the statement that was taken last. */
  ExecuteOptions createOptions() {
    return ExecuteOptions.forSimpleQuery(statements.size() > 1, !hasNextStatement());
  }

  boolean isSingleBegin() {
    return statements.size() == 1
        && statements.getFirst().getSyntaxTree() instanceof TransactionStatement.Begin;
  }

  /** Returns whether the query has reached its last statement, and that is SAVEPOINT. */
  boolean isEndingWithSavepoint() {
    return nextIndex > 0
        && !hasNextStatement()
        && statements.getLast().getSyntaxTree() instanceof TransactionStatement.Savepoint;
  }
}
