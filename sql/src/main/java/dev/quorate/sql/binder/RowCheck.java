package dev.quorate.sql.binder;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;

/**
 * A condition of a policy or a view that a row must satisfy, or else the statement fails.
 *
 * @param condition executable, over the slots of the statement's target table
 */
public record RowCheck(Scalar condition, String message) {
  /** Throws 42501 unless the row in {@code frame} satisfies each of the {@code policyChecks}. */
  public static void requireAll(
      List<RowCheck> policyChecks, Object[] frame, ExecutionContext context) {
    for (RowCheck check : policyChecks) {
      if (!check.condition.test(frame, context)) {
        throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, check.message);
      }
    }
  }
}
