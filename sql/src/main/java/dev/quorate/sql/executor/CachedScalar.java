package dev.quorate.sql.executor;

import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code operand} once for each state of the slots that {@code cache} depends on.
 *
 * @param followsSettings whether the cache is bypassed once the statement has called set_config
 */
public record CachedScalar(Scalar operand, FrameCache cache, boolean followsSettings)
    implements Scalar {
  @Override
  public DataType type() {
    return operand.type();
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    if (followsSettings && context.hasChangedSettings()) {
      return operand.evaluate(frame, context);
    }
    FrameCache.Entry entry = cache.findEntry(frame);
    return entry != null
        ? entry.value()
        : cache.getValue(frame, context, () -> operand.evaluate(frame, context));
  }

  @Override
  public String toString() {
    return operand.toString();
  }

  @Override
  public Volatility getOwnVolatility() {
    return Volatility.STABLE;
  }

  @Override
  public void collectSlots(BitSet slots) {
    operand.collectSlots(slots);
  }
}
