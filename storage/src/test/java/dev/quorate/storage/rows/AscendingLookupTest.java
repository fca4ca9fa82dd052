package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AscendingLookupTest {
  private static final int KEY_COUNT = 5_000;

  /** For each table, the percentage of its keys that are stored. */
  private static final int[] DENSITIES = {0, 1, 50, 100, 0, 100};

  @TempDir Path directory;

  @Test
  void readsTheSnapshotForKeysInAnyOrder() {
    Random random = new Random(1);
    Map<ByteBuffer, byte[]> expected = new HashMap<>();
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      RowBatch inserts = new RowBatch();
      RowBatch deletes = new RowBatch();
      RowBatch laterInserts = new RowBatch();
      for (int table = 0; table < DENSITIES.length; table++) {
        for (int id = 0; id < KEY_COUNT; id++) {
          byte[] key = encodeKey(table, id);
          if (random.nextInt(100) < DENSITIES[table]) {
            inserts.put(key, key);
            expected.put(ByteBuffer.wrap(key), key);
          }
          // Runs of tombstones that are longer than an iterator steps over.
          if (table > 2 && id % 1_000 < 300) {
            deletes.delete(key);
            expected.remove(ByteBuffer.wrap(key));
          }
          if (random.nextInt(100) == 0) {
            laterInserts.put(key, new byte[1]);
          }
        }
      }
      store.write(inserts);
      store.flush();
      store.write(deletes);
      try (RowSnapshot snapshot = store.createSnapshot();
          AscendingLookup lookup = new AscendingLookup(snapshot)) {
        store.write(laterInserts);
        int[] ids = new int[DENSITIES.length];
        for (int count = 0; count < 200_000; count++) {
          int table = random.nextInt(DENSITIES.length);
          int step = random.nextInt(500) == 0 ? random.nextInt(KEY_COUNT) : random.nextInt(4);
          ids[table] = (ids[table] + step) % KEY_COUNT;
          byte[] key = encodeKey(table, ids[table]);
          assertThat(lookup.get(key)).isEqualTo(expected.get(ByteBuffer.wrap(key)));
        }
      }
    }
  }

  private static byte[] encodeKey(int table, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(table).putInt(id).array();
  }
}
