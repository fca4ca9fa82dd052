package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TimeZoneData;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.TransactionException;

/**
 * Refuses a write that would use other time zone rules than the stored {@link TimeZoneData}. A
 * follower forwards it. A coordinator gives 40001 until it has stored its own data, early in its
 * term.
 */
public final class TimeZoneGuard {
  private TimeZoneGuard() {}

  /** Precedes the evaluation of {@code expression} for the existing rows of {@code table}. */
  public static void requireStoredRules(ExecutionContext context, Table table, String expression) {
    if (context.getCatalog().hasOtherTimeZoneRules(expression)) {
      throw createError(context, table);
    }
  }

  static RuntimeException createError(ExecutionContext context, Relation relation) {
    return context.getTransaction() instanceof LocalTransaction
        ? new NeedsCoordinatorException()
        : new TransactionException(
            TransactionException.Reason.SERIALIZATION_FAILURE,
            "relation \"%s\" was computed with other time zone data than this node's, %s"
                .formatted(relation.name(), TimeZoneData.LOCAL.version()));
  }
}
