package dev.quorate.sql.runtime;

import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a routine's body. It is planned at its first use, and again for another catalog,
 * role or search path. It is thread-safe.
 */
public interface NestedStatement {
  /** The output of a query without tables or effects, with the size of the frame that it needs. */
  record InlineExpression(Scalar value, DataType type, int frameSize) {}

  Statement getSyntaxTree();

  String getText();

  /** Returns whether this is a query without a data-modifying WITH. */
  boolean isQueryWithoutWrites();

  /** Returns whether this is a SELECT of one value, with no clause and no subquery. */
  boolean isSingleExpression();

  /** Runs the statement in the middle of that of {@code caller}. */
  CommandResult execute(ExecutionContext caller, Object[] parameters, NestedSink sink);

  /** Returns the plan of a statement that is no SET, RESET or SHOW. */
  StatementPlan getPlan(ExecutionContext caller);

  /** Plans the statement, and returns its columns, or null if it returns no rows. */
  @Nullable List<ResultColumn> describe(ExecutionContext caller);

  /**
   * Returns the only output of the statement, if evaluating that in {@code context} is the same as
   * {@link #execute}. The catalog of {@code context} must be {@link NestedStatements#readCatalog}.
   */
  @Nullable InlineExpression findInlineExpression(ExecutionContext context);
}
