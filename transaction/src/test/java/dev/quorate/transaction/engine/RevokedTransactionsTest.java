package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.locks.LockGroup;
import org.junit.jupiter.api.Test;

class RevokedTransactionsTest {
  private final RevokedTransactions revoked = new RevokedTransactions();

  private static LockGroup createGroup(int processId) {
    return new LockGroup(processId, _ -> {});
  }

  private boolean mayContain(int processId, long startMicros) {
    return RevokedTransactions.mayContain(revoked.encode(1, true), processId, startMicros);
  }

  @Test
  void startTimeBeforeARevokedOneIsNotRevoked() {
    LockGroup group = createGroup(1);
    for (long startMicros = 5_000; startMicros > 4_000; startMicros--) {
      assertThat(revoked.add(group, startMicros)).isTrue();
      assertThat(revoked.add(group, startMicros)).isFalse();
      assertThat(mayContain(1, startMicros)).isTrue();
      assertThat(mayContain(1, startMicros - 1)).isFalse();
      assertThat(mayContain(257, startMicros)).isFalse();
    }
  }

  @Test
  void lateLossOfAnOldChannelKeepsTheSessionsNewerRevocation() {
    revoked.add(createGroup(1), 200);
    revoked.add(createGroup(1), 100);
    assertThat(mayContain(1, 200)).isTrue();
    assertThat(mayContain(1, 100)).isTrue();
  }

  @Test
  void evictedTransactionStaysRevoked() {
    int count = 2 * RevokedTransactions.MAX_ENTRY_COUNT;
    for (int processId = 1; processId <= count; processId++) {
      revoked.add(createGroup(processId), 1_000 - processId);
    }
    for (int processId = 1; processId <= count; processId++) {
      assertThat(mayContain(processId, 1_000 - processId)).isTrue();
    }
    assertThat(mayContain(1, 1_000)).isFalse();
  }

  @Test
  void formOfEarlierReleasesHasEveryStartTimeUpToItsLatest() {
    revoked.add(createGroup(1), 200);
    revoked.add(createGroup(2), 100);
    byte[] prefix = revoked.encode(1, false);
    assertThat(RevokedTransactions.mayContain(prefix, 3, 200)).isTrue();
    assertThat(RevokedTransactions.mayContain(prefix, 3, 201)).isFalse();
  }
}
