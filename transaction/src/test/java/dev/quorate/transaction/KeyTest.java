package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class KeyTest {
  @Test
  void spreadsConsecutiveKeysOverHashMapBuckets() {
    for (int bucketCount = 1 << 10; bucketCount <= 1 << 18; bucketCount *= 2) {
      int keyCount = bucketCount / 2;
      BitSet usedBuckets = new BitSet();
      for (long id = 0; id < keyCount; id++) {
        int hash = new Key(ByteBuffer.allocate(12).putInt(7).putLong(id).array()).hashCode();
        // The bucket index of HashMap and ConcurrentHashMap.
        usedBuckets.set((hash ^ (hash >>> 16)) & (bucketCount - 1));
      }
      // A random function uses 0.79 buckets for each key at this load factor.
      assertThat(usedBuckets.cardinality()).isGreaterThan(keyCount * 7 / 10);
    }
  }
}
