package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code OLD.xmin}, by which history triggers test whether their own transaction wrote the row.
 * Rows store no transaction ID, so that test is the only use that is not refused.
 */
final class OldXmin {
  private static final Set<String> CURRENT_ID_FUNCTIONS =
      Set.of("txid_current", "pg_current_xact_id");

  private static final long XID_MASK = 0xFFFF_FFFFL;

  private OldXmin() {}

  /** Returns whether {@code reference} is the column, in the function of {@code activation}. */
  static boolean isNamedBy(Namespace.Reference reference, Activation activation) {
    return activation.call.trigger() != null
        && reference.variable().name().equals("old")
        && reference.fieldNames().equals(List.of("xmin"));
  }

  /** Returns whether each {@code xmin} of {@code statement} is compared with the current ID. */
  static boolean isOnlyCompared(Statement statement) {
    long comparedCount =
        Trees.findAll(statement, Expr.Binary.class).stream()
            .filter(test -> test.operator().equals("=") || test.operator().equals("<>"))
            .filter(test ->
                isComparison(test.left(), test.right()) || isComparison(test.right(), test.left()))
            .count();
    return comparedCount
        == Trees.findAll(statement, Expr.class).stream().filter(OldXmin::isXmin).count();
  }

  private static boolean isComparison(Expr column, Expr currentId) {
    return column instanceof Expr.Cast cast
        ? isComparison(cast.operand(), currentId)
        : isXmin(column)
            && Trees.anyMatch(
                currentId,
                node ->
                    node instanceof Expr.FunctionCall call
                        && CURRENT_ID_FUNCTIONS.contains(call.name().name()));
  }

  private static boolean isXmin(Expr expression) {
    return expression instanceof Expr.ColumnRef column && column.getColumnName().equals("xmin");
  }

  /** Returns the transaction's ID if it wrote the row, and otherwise the preceding ID. */
  static @Nullable Long readValue(Activation activation) {
    TriggerData trigger = Objects.requireNonNull(activation.call.trigger());
    if (trigger.oldRow() == null) {
      return null;
    }
    byte[] key = trigger.oldKey();
    if (key == null) {
      throw SqlException.unsupported("OLD.xmin in an " + trigger.timing() + " trigger");
    }
    Transaction transaction = activation.getContext().getTransaction();
    return (transaction.revealId() - (transaction.isWrittenByTransaction(key) ? 0 : 1)) & XID_MASK;
  }
}
