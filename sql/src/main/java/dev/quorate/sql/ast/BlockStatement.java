package dev.quorate.sql.ast;

import java.util.List;

/**
 * A statement of a {@code DO} block. It holds SQL as text, which is planned only when it is
 * reached, because earlier statements may create the objects that it names.
 */
public sealed interface BlockStatement {
  /** {@code BEGIN ... EXCEPTION ... END}. */
  record Block(List<BlockStatement> body, List<Handler> handlers) implements BlockStatement {}

  /** Handles an error whose SQLSTATE starts with one of {@code sqlStatePrefixes}. */
  record Handler(List<String> sqlStatePrefixes, List<BlockStatement> body) {}

  record If(List<Branch> branches, List<BlockStatement> elseBody) implements BlockStatement {}

  record Branch(String conditionQuery, List<BlockStatement> body) {}

  /** An SQL statement, or {@code PERFORM} if it {@code discardsRows}. */
  record StaticSql(String text, boolean discardsRows) implements BlockStatement {}

  /** {@code EXECUTE} of the text that {@code commandQuery} returns. */
  record DynamicSql(String commandQuery) implements BlockStatement {}

  /** The name of each constant is its keyword. */
  enum RaiseLevel {
    DEBUG,
    LOG,
    INFO,
    NOTICE,
    WARNING,
    EXCEPTION
  }

  /** {@code RAISE}; each column of {@code argumentQuery} goes between two {@code messageParts}. */
  record Raise(RaiseLevel level, List<String> messageParts, String argumentQuery)
      implements BlockStatement {}
}
