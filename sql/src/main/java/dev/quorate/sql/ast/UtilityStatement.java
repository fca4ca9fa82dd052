package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that runs in a transaction, and is neither a query, DML nor DDL. */
public sealed interface UtilityStatement extends Statement {
  /**
   * {@code COPY table FROM STDIN}. Options in the old syntax have their current names, so {@code
   * CSV} is {@code format} with the value {@code csv}.
   */
  record CopyFrom(
      QualifiedName table, List<String> columns, List<Option> options, @Nullable Expr where)
      implements UtilityStatement {}

  /** {@code COPY table TO STDOUT}. */
  record CopyTableTo(QualifiedName table, List<String> columns, List<Option> options)
      implements UtilityStatement {}

  /** {@code COPY (query) TO STDOUT}. */
  record CopyQueryTo(DataStatement query, List<Option> options) implements UtilityStatement {}

  /** {@code EXPLAIN}; the bare {@code ANALYZE} and {@code VERBOSE} are options too. */
  record Explain(Statement statement, List<Option> options) implements UtilityStatement {}

  enum LockLevel {
    ACCESS_SHARE,
    ROW_SHARE,
    ROW_EXCLUSIVE,
    SHARE_UPDATE_EXCLUSIVE,
    SHARE,
    SHARE_ROW_EXCLUSIVE,
    EXCLUSIVE,
    ACCESS_EXCLUSIVE
  }

  record LockTables(List<QualifiedName> tables, LockLevel level, boolean nowait)
      implements UtilityStatement {}

  /** {@code VACUUM}; an empty {@code tables} means all. */
  record Vacuum(List<AnalyzedTable> tables, List<Option> options) implements UtilityStatement {}

  /** {@code ANALYZE}; an empty {@code tables} means all. */
  record Analyze(List<AnalyzedTable> tables, List<Option> options) implements UtilityStatement {}

  record AnalyzedTable(QualifiedName name, List<String> columns) {}

  /** {@code DO}; {@code body} is the text of a {@link BlockStatement.Block}. */
  record Do(String body) implements UtilityStatement {}

  record Listen(String channel) implements UtilityStatement {}

  record Notify(String channel, String payload) implements UtilityStatement {}

  /** {@code CALL}. */
  record Call(Expr.FunctionCall call) implements UtilityStatement {}

  /** {@code SET CONSTRAINTS}; an empty {@code constraints} means {@code ALL}. */
  record SetConstraints(List<QualifiedName> constraints, boolean deferred)
      implements UtilityStatement {}
}
