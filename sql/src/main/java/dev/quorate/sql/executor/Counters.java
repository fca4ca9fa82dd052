package dev.quorate.sql.executor;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** One thread-safe counter for each constant of {@code E}. */
public final class Counters<E extends Enum<E>> {
  private final LongAdder[] adders;

  public Counters(Class<E> type) {
    adders = new LongAdder[type.getEnumConstants().length];
    Arrays.setAll(adders, _ -> new LongAdder());
  }

  public void increment(E counter) {
    add(counter, 1);
  }

  public void add(E counter, long count) {
    adders[counter.ordinal()].add(count);
  }

  /** Returns the values by ordinal. Nodes exchange them, so a new constant must come last. */
  public long[] readValues() {
    return Arrays.stream(adders).mapToLong(LongAdder::sum).toArray();
  }

  public void reset() {
    Arrays.stream(adders).forEach(LongAdder::reset);
  }
}
