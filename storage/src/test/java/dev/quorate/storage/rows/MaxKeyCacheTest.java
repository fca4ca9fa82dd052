package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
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
