package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The lists that a group of clients contends for. The window slides, so lists stay short. */
final class KeyWindow {
  private static final int ACTIVE_KEY_COUNT = 12;
  private static final int ELEMENTS_PER_KEY = 24;

  private final long firstKey;
  private final AtomicLong lastElement = new AtomicLong();

  KeyWindow(long firstKey) {
    this.firstKey = firstKey;
  }

  /** The window's first keys are the busiest. */
  long chooseKey(SplittableRandom random) {
    return firstKey
        + lastElement.get() / ELEMENTS_PER_KEY
        + random.nextInt(1 + random.nextInt(ACTIVE_KEY_COUNT));
  }

  long createElement() {
    return lastElement.incrementAndGet();
  }

  Append createAppend(SplittableRandom random) {
    return new Append(chooseKey(random), createElement());
  }
}
