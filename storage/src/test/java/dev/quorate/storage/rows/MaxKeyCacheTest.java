package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaxKeyCacheTest {
  /** Empty values are not cached, so each read reaches the maximum keys. */
  private static final byte[] VALUE = {};

  @TempDir Path directory;

  private static byte[] encodeKey(int tableId, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(tableId).putInt(id).array();
  }

  private static void put(RowStore store, byte[]... keys) {
    RowBatch batch = new RowBatch();
    for (byte[] key : keys) {
      batch.put(key, VALUE);
    }
    store.write(batch);
  }

  private static void deleteIds(RowStore store, int firstId, int lastId) {
    RowBatch batch = new RowBatch();
    for (int id = firstId; id <= lastId; id++) {
      batch.delete(encodeKey(1, id));
    }
    store.write(batch);
  }

  /** Deletes a range without rows, so that the next put reads the maximum key again. */
  private static void evictMaxKey(RowStore store, int tableId) {
    RowBatch batch = new RowBatch();
    batch.deleteRange(encodeKey(tableId, 0), encodeKey(tableId, 1));
    store.write(batch);
  }

  @Test
  void coversKeysStoredBeforeTheStoreWasOpened() {
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      put(store, encodeKey(1, 50), encodeKey(2, 90));
      store.flush();
    }
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      put(store, encodeKey(1, 10), encodeKey(2, 95));
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(1, 50), 1)).isFalse();
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(1, 51), 1)).isTrue();
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(2, 95), 1)).isFalse();
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(2, 96), 1)).isTrue();
    }
  }

  @Test
  void rangeDeletionKeepsTheMaxKeysOfOtherTables() {
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      put(store, encodeKey(1, 50), encodeKey(2, 50));
      evictMaxKey(store, 2);
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(1, 51), 2)).isTrue();
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(2, 51), 2)).isFalse();
    }
  }

  @Test
  void boundsTheKeysThatPrecedeEachOfTheLastTwoBuffers() {
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      for (int id = 20; id <= 60; id += 20) {
        put(store, encodeKey(1, id - 10));
        put(store, encodeKey(1, id));
        store.pipeline.drain();
      }
      assertThat(store.maxKeyCache.isAboveMaxKeyBefore(encodeKey(1, 20), 3)).isFalse();
      assertThat(store.maxKeyCache.isAboveMaxKeyBefore(encodeKey(1, 21), 3)).isTrue();
      assertThat(store.maxKeyCache.isAboveMaxKeyBefore(encodeKey(1, 40), 5)).isFalse();
      assertThat(store.maxKeyCache.isAboveMaxKeyBefore(encodeKey(1, 41), 5)).isTrue();
      assertThat(store.maxKeyCache.isAboveMaxKeyBefore(encodeKey(1, 50), 6)).isFalse();
    }
  }

  @Test
  void snapshotsFindExactlyTheirKeysWhenInsertsAreNearlyAscending() {
    record Expectation(RowSnapshot snapshot, BitSet ids) {}
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<Expectation> expectations = new ArrayDeque<>();
    BitSet ids = new BitSet();
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      for (int firstId = 100; firstId < 6_000; firstId += 3) {
        RowBatch batch = new RowBatch();
        for (int id : random.ints(random.nextInt(3), firstId, firstId + 30).toArray()) {
          batch.put(encodeKey(1, id), VALUE);
          ids.set(id);
        }
        if (random.nextInt(20) == 0 && batch.getSizeBytes() > 0) {
          StagedWrites staged = new StagedWrites();
          staged.add(batch);
          batch = new RowBatch(staged, random.nextBoolean());
        }
        store.write(batch);
        expectations.add(new Expectation(store.createSnapshot(), (BitSet) ids.clone()));
        switch (random.nextInt(40)) {
          case 0 -> evictMaxKey(store, 1);
          // A range deletion starts a drain, and does not wait for it.
          case 1, 2, 3, 4, 5 -> evictMaxKey(store, 2);
          default -> {}
        }
        for (Expectation expected : expectations) {
          for (int id = firstId - 60; id < firstId + 30; id++) {
            assertThat(expected.snapshot().get(encodeKey(1, id)) != null)
                .isEqualTo(expected.ids().get(id));
          }
        }
        if (expectations.size() > 4) {
          expectations.remove().snapshot().close();
        }
      }
      expectations.forEach(expected -> expected.snapshot().close());
    }
  }

  @Test
  void coversKeysInTheWriteBuffer() {
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      put(store, encodeKey(1, 50));
      evictMaxKey(store, 1);
      put(store, encodeKey(1, 10));
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(1, 50), 3)).isFalse();
      assertThat(store.maxKeyCache.isAboveMaxKey(encodeKey(1, 51), 3)).isTrue();
    }
  }

  @Test
  void hidesNoDeletedKeyFromAnOlderSnapshot() {
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      put(store, encodeKey(1, 50));
      try (RowSnapshot older = store.createSnapshot()) {
        deleteIds(store, 50, 50);
        evictMaxKey(store, 1);
        put(store, encodeKey(1, 10));
        assertThat(older.get(encodeKey(1, 50))).isEqualTo(VALUE);
      }
    }
  }

  @Test
  void setsNoMaxKeyBehindALongRunOfTombstones() {
    try (RowStore store = RowStore.open(directory, 64 << 20)) {
      put(store, encodeKey(1, 50));
      deleteIds(store, 100, 30_000);
      store.flush();
      evictMaxKey(store, 1);
      put(store, encodeKey(1, 10));
      try (RowSnapshot snapshot = store.createSnapshot()) {
        assertThat(snapshot.get(encodeKey(1, 50))).isEqualTo(VALUE);
      }
    }
  }
}
