package dev.quorate.sql.executor;

import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operand below a security barrier. A {@link Gate} evaluates it once, before the scan, so the
 * number of its evaluations tells nothing about the hidden rows.
 *
 * @param isSource whether this is the occurrence in the gate, which stores the value
 */
public record GatedValue(Scalar operand, FrameCache cache, boolean isSource) implements Scalar {
  @Override
  public DataType type() {
    return operand.type();
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    // The planner's estimates have no frame.
    FrameCache.Entry entry =
        isSource || frame.length <= cache.stateSlot() ? null : cache.findEntry(frame);
    if (entry != null) {
      return entry.value();
    }
    Object value = operand.evaluate(frame, context);
    if (isSource) {
      cache.putValue(frame, value);
    }
    return value;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(operand);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new GatedValue(children.getFirst(), cache, isSource);
  }

  @Override
  public Volatility getOwnVolatility() {
    return Volatility.STABLE;
  }

  @Override
  public String toString() {
    return operand.toString();
  }
}
