package dev.quorate.sql.function;

import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps one item for each row and computes the result from all of them; null if there are none. */
final class CollectingAccumulator implements Accumulator {
  /** Computes the result from a non-empty list of argument rows. */
  interface Finisher {
    @Nullable Object finish(List<Object> items);
  }

  private final Predicate<Object[]> isIncluded;
  private final Function<Object[], @Nullable Object> itemFactory;
  private final Finisher finisher;
  private final List<Object> items = new ArrayList<>();
  private long byteCount = 64;

  CollectingAccumulator(
      Predicate<Object[]> isIncluded,
      Function<Object[], @Nullable Object> itemFactory,
      Finisher finisher) {
    this.isIncluded = isIncluded;
    this.itemFactory = itemFactory;
    this.finisher = finisher;
  }

  @Override
  public void add(Object[] arguments) {
    if (isIncluded.test(arguments)) {
      Object item = itemFactory.apply(arguments);
      items.add(item);
      byteCount += 8 + Values.estimateBytes(item);
      Values.checkBytes(byteCount);
    }
  }

  @Override
  public @Nullable Object getResult() {
    return items.isEmpty() ? null : finisher.finish(items);
  }

  @Override
  public boolean isGrowing() {
    return true;
  }

  @Override
  public long estimateBytes() {
    return byteCount;
  }
}
