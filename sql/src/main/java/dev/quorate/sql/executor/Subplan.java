package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subquery in an expression. It needs a {@link QueryContext}.
 *
 * @param value what {@code kind} combines over the rows of {@code input}
 * @param innerSlots the slots that {@code input} writes, which are not read once its cursor closes.
 *     Those of a common table expression's body are not among them, since its cursor stays open.
 */
public record Subplan(
    Kind kind,
    DataType type,
    Operator input,
    Scalar value,
    BitSet outerSlots,
    BitSet innerSlots,
    int planNumber)
    implements Scalar {
  /** How the rows become one value. */
  public enum Kind {
    /** The value of the only row, or null. */
    SCALAR,
    EXISTS,
    ARRAY,
    /** The three-valued OR of a condition. */
    ANY,
    /** ANY over a {@link HashLookup} whose keys are the equalities of the condition. */
    HASHED_ANY
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    Object result = computeResult(frame, context);
    // Only the reservation of its scan covers a wide value that stays in a cache.
    if (StatementMemory.hasScannedRows()
        && Values.estimateBytes(result) < StatementMemory.MIN_LARGE_BYTES
        && !FrameCache.hasLargeDependency(frame)
        && StatementMemory.forgetScannedRows(
            scan -> scan instanceof TableReader reader && innerSlots.get(reader.keySlot()))) {
      innerSlots.stream().forEach(slot -> frame[slot] = null);
    }
    return result;
  }

  private @Nullable Object computeResult(Object[] frame, EvaluationContext context) {
    if (kind == Kind.HASHED_ANY) {
      return ((HashLookup) input).testMembership(value, frame, (QueryContext) context);
    }
    try (Cursor rows = input.open(frame, (QueryContext) context)) {
      return switch (kind) {
        case SCALAR -> readOnlyValue(rows, frame, context);
        case EXISTS -> rows.next();
        case ARRAY -> readArray(rows, frame, context);
        case ANY, HASHED_ANY -> testAny(rows, frame, context);
      };
    }
  }

  private @Nullable Object readOnlyValue(Cursor rows, Object[] frame, EvaluationContext context) {
    if (!rows.next()) {
      return null;
    }
    Object result = value.evaluate(frame, context);
    if (rows.next()) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return result;
  }

  private ArrayValue readArray(Cursor rows, Object[] frame, EvaluationContext context) {
    List<@Nullable Object> elements = new ArrayList<>();
    Workspace.Reservation memory = ((QueryContext) context).getWorkspace().createReservation();
    long sizeBytes = 0;
    while (rows.next()) {
      ArrayValue.checkElementCount(elements.size() + 1L);
      elements.add(value.evaluate(frame, context));
      sizeBytes += Long.BYTES + Values.estimateBytes(elements.getLast());
      memory.require(sizeBytes);
    }
    memory.release();
    return value.type().isSubarray()
        ? ArrayValue.stack(elements.toArray())
        : ArrayValue.of(elements);
  }

  private @Nullable Boolean testAny(Cursor rows, Object[] frame, EvaluationContext context) {
    boolean hasNull = false;
    while (rows.next()) {
      Object result = value.evaluate(frame, context);
      if (result == null) {
        hasNull = true;
      } else if ((Boolean) result) {
        return true;
      }
    }
    return hasNull ? null : false;
  }

  @Override
  public String toString() {
    return (kind == Kind.SCALAR ? "" : kind + " ") + "(SubPlan " + planNumber + ")";
  }

  @Override
  public Volatility getOwnVolatility() {
    return Volatility.VOLATILE;
  }

  @Override
  public void collectSlots(BitSet slots) {
    slots.or(outerSlots);
  }
}
