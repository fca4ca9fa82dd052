package dev.quorate.sql.function;

import dev.quorate.sql.type.Values;
import java.math.BigDecimal;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Combines the non-null arguments pairwise; the result is null if there are none. */
final class FoldingAccumulator implements Accumulator {
  private final BinaryOperator<Object> combiner;
  private @Nullable Object result;

  FoldingAccumulator(BinaryOperator<Object> combiner) {
    this.combiner = combiner;
  }

  @Override
  public void add(Object[] arguments) {
    Object value = arguments[0];
    if (value != null) {
      result = result == null ? value : combiner.apply(result, value);
    }
  }

  @Override
  public @Nullable Object getResult() {
    return result;
  }

  @Override
  public long estimateBytes() {
    return 24
        + (result instanceof String || result instanceof BigDecimal
            ? Values.estimateBytes(result)
            : 64);
  }
}
