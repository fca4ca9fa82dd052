package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The lists that a group of clients contends for. The window slides, so lists stay short. */
final class KeyWindow {
  private static final int ELEMENTS_PER_KEY = 24;
  private static final long KEYS_PER_CLIENT = 1_000_000_000;

  private final long firstKey;
  private final int activeKeyCount;
  private final AtomicLong lastElement = new AtomicLong();

  KeyWindow(long firstKey, int activeKeyCount) {
    this.firstKey = firstKey;
    this.activeKeyCount = activeKeyCount;
  }

  /** Returns the start of the keys that belong to a client, or to the group that it begins. */
  static long getFirstKey(int clientId) {
    return clientId * KEYS_PER_CLIENT;
  }

  /** The window's first keys are the busiest. */
  long chooseKey(SplittableRandom random) {
    return firstKey
        + lastElement.get() / ELEMENTS_PER_KEY
        + random.nextInt(1 + random.nextInt(activeKeyCount));
  }

  long createElement() {
    return lastElement.incrementAndGet();
  }

  Append createAppend(SplittableRandom random) {
    return new Append(chooseKey(random), createElement());
  }
}
