package dev.quorate.sql.builtin;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** Transaction IDs and the outcome query. */
public final class TransactionFunctions implements Extension {
  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    defineFamily(builder, "xid8", "pg_current_xact_id", "pg_xact_status");
    defineFamily(builder, "int8", "txid_current", "txid_status");
  }

  private static void defineFamily(
      FunctionRegistry.Builder builder, String idType, String currentName, String statusName) {
    builder
        .define(currentName + "() " + idType)
        .markReplayableVolatile()
        .addEffects(Effect.ASSIGNS_TRANSACTION_ID)
        .asNary((context, _) -> getTransaction(context).revealId());
    builder
        .define(currentName + "_if_assigned() " + idType)
        .markReplayableVolatile()
        .asNary((context, _) -> findAssignedId(ExecutionContext.from(context)));
    builder
        .define(statusName + "(" + idType + ") text")
        .markVolatile()
        .asUnary((context, id) -> getStatus(getTransaction(context), (Long) id));
  }

  private static Transaction getTransaction(FunctionContext context) {
    return ExecutionContext.from(context).getTransaction();
  }

  private static @Nullable Long findAssignedId(ExecutionContext context) {
    Transaction transaction = context.getTransaction();
    if (transaction.isReadOnly()) {
      long transactionId = context.getSession().getCoordinatorTransactionId();
      return transactionId == 0 ? null : transactionId;
    }
    return transaction.hasEffects() ? transaction.revealId() : null;
  }

  private static @Nullable String getStatus(Transaction transaction, long transactionId) {
    return switch (transaction.getOutcome(transactionId)) {
      case COMMITTED -> "committed";
      case ABORTED -> "aborted";
      case IN_PROGRESS -> "in progress";
      case EXPIRED -> null;
      case FUTURE ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "transaction ID " + Long.toUnsignedString(transactionId) + " is in the future");
    };
  }
}
