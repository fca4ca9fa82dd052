package dev.quorate.sql.expression;

import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that yields one value. {@code toString} gives the text that EXPLAIN prints. */
public interface Scalar {
  DataType type();

  @Nullable Object evaluate(Object[] frame, EvaluationContext context);

  /** Returns whether a Boolean expression is true, as opposed to false or null. */
  default boolean test(Object[] frame, EvaluationContext context) {
    return evaluate(frame, context) instanceof Boolean result && result;
  }

  default List<Scalar> getChildren() {
    return List.of();
  }

  /** Returns a copy with {@code children} in place of those of {@link #getChildren}. */
  default Scalar withChildren(List<Scalar> children) {
    return this;
  }

  /** Returns the volatility of this node, not counting its children. */
  default Volatility getOwnVolatility() {
    return Volatility.IMMUTABLE;
  }

  /**
   * Returns whether this node, not counting its children, has no side effect and raises no error
   * that depends on its operands, so that it may see rows that the role may not.
   */
  default boolean isLeakproofNode() {
    return false;
  }

  /** Adds the indexes of the slots that this expression reads to {@code slots}. */
  default void collectSlots(BitSet slots) {
    for (Scalar child : getChildren()) {
      child.collectSlots(slots);
    }
  }
}
