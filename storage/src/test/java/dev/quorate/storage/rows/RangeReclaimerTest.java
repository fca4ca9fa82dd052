package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.log.DurableFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(90)
class RangeReclaimerTest {
  /** As on a node, a snapshot of the last batch stays open. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleStoreFreesTheFilesOfADeletedRange(boolean hasOlderSnapshot, @TempDir Path directory)
      throws InterruptedException {
    try (RowStore store = RowStore.open(directory, 4L << 30)) {
      SplittableRandom random = new SplittableRandom(1);
      for (int number = 0; number < 20_000; number++) {
        byte[] value = new byte[4_000];
        random.nextBytes(value);
        RowBatch batch = new RowBatch();
        batch.put(createKey(number == 0 ? 2 : 1, number), value);
        store.write(batch);
      }
      store.flush();
      RowBatch deletion = new RowBatch();
      deletion.deleteRange(createKey(1, 0), createKey(2, 0));
      RowSnapshot older = store.createSnapshot();
      store.write(deletion);

      try (RowSnapshot newest = store.createSnapshot()) {
        try (older) {
          // The first check of the range is within 10 s.
          Thread.sleep(hasOlderSnapshot ? 11_000 : 0);
          assertThat(older.get(createKey(1, 1))).hasSize(4_000);
        }
        while (DurableFiles.sumFileSizes(directory) > 8 << 20) {
          Thread.sleep(100);
        }
        assertThat(newest.get(createKey(2, 0))).hasSize(4_000);
      }
    }
    assertThat(RowStore.getFromCheckpoint(directory, createKey(2, 0))).hasSize(4_000);
    assertThat(RowStore.getFromCheckpoint(directory, createKey(1, 1))).isNull();
  }

  private static byte[] createKey(int tableId, int number) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(tableId).putInt(number).array();
  }
}
