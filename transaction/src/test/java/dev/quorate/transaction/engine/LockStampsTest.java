package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.apply.DeletionStamps;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LockStampsTest {
  @Test
  void holderWhoseStampWasReplacedIsKnownByItsDeletion() {
    DeletionStamps deletions = new DeletionStamps();
    LockStamps stamps = new LockStamps(deletions, 1);
    Key deletedKey = createKey(0);
    stamps.addStamp(deletedKey, 1);
    stamps.addAppliedCommit(10);
    deletions.addDeletion(deletedKey, 10);
    long number = 0;
    while (stamps.findOwnStamp(deletedKey) != 0) {
      stamps.addStamp(createKey(++number), 2);
    }
    stamps.addAppliedCommit(20);

    assertThat(stamps.hasHolderAfter(deletedKey, 9)).isTrue();
    assertThat(stamps.hasHolderAfter(deletedKey, 10)).isFalse();
  }

  private static Key createKey(long number) {
    return new Key(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }
}
