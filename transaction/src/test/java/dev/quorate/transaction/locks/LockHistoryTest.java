package dev.quorate.transaction.locks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockHistoryTest {
  private final LockHistory history = new LockHistory();

  @Test
  void answersAreExactUntilTheTableIsFull() {
    int lastIndex = ReleasedLocks.MAX_ENTRY_COUNT - 1;
    int epoch = history.endEpoch();
    IntStream.range(0, lastIndex).forEach(this::releaseLock);
    assertThat(
            IntStream.range(0, 2 * lastIndex)
                .filter(index -> mayHaveConflict(index, epoch) != (index < lastIndex))
                .count())
        .isZero();

    releaseLock(lastIndex);
    assertThat(mayHaveConflict(-1, epoch)).isTrue();
    int laterEpoch = history.endEpoch();
    assertThat(mayHaveConflict(-1, epoch)).isTrue();
    assertThat(mayHaveConflict(-1, laterEpoch)).isFalse();
  }

  private void releaseLock(int index) {
    history.recordRelease(LockOwner.getTableKey(index), LockModes.UPDATE, Integer.MAX_VALUE);
  }

  private boolean mayHaveConflict(int index, int epoch) {
    return history.mayHaveConflictAfter(LockOwner.getTableKey(index), LockModes.SHARE, epoch);
  }
}
