package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HitRatesTest {
  /** Too wide for the row cache. */
  private static final int ROW_BYTES = 10_000;

  private static final int ROW_COUNT = 2_000;
  private static final int COLD_TABLE_ID = 1;
  private static final int HOT_TABLE_ID = 2;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptsStopInATableThatMissesAndResumeWhenItHits(boolean scans, @TempDir Path directory) {
    writeRows(directory);
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot snapshot = store.createSnapshot()) {
      assertThat(
              countMisses(
                  snapshot, scans, COLD_TABLE_ID, IntStream.range(0, 400).map(id -> 5 * id)))
          .isEqualTo(400);
      HitRates hitRates = scans ? store.seekHitRates : store.lookupHitRates;
      assertThat(
              IntStream.range(0, 1_000)
                  .filter(_ -> hitRates.shouldAttemptRead(encodeKey(COLD_TABLE_ID, 0)))
                  .count())
          .isBetween(1L, 300L);

      for (int tableId : new int[] {HOT_TABLE_ID, COLD_TABLE_ID}) {
        assertThat(countMisses(snapshot, scans, tableId, IntStream.of(new int[1_000])))
            .isLessThan(500);
        assertThat(countMisses(snapshot, scans, tableId, IntStream.of(new int[100]))).isZero();
      }
    }
  }

  private static long countMisses(RowSnapshot snapshot, boolean scans, int tableId, IntStream ids) {
    int missCount = 0;
    for (int id : ids.toArray()) {
      try {
        assertRowExists(snapshot, scans, encodeKey(tableId, id), CacheOnlyPolicy.INSTANCE);
      } catch (CacheOnlyPolicy.DiskReadException _) {
        missCount++;
        assertRowExists(snapshot, scans, encodeKey(tableId, id), DiskPolicy.ALWAYS);
      }
    }
    return missCount;
  }

  private static void assertRowExists(
      RowSnapshot snapshot, boolean scans, byte[] key, DiskPolicy policy) {
    if (scans) {
      try (RowIterator rows = snapshot.iterate(key, Keys.getSuccessor(key), false, policy)) {
        assertThat(rows.next()).isTrue();
      }
    } else {
      assertThat(snapshot.get(key, policy)).hasSize(ROW_BYTES);
    }
  }

  private static void writeRows(Path directory) {
    byte[] value = new byte[ROW_BYTES];
    new SplittableRandom(1).nextBytes(value);
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      for (int id = 0; id < ROW_COUNT; id++) {
        batch.put(encodeKey(COLD_TABLE_ID, id), value);
      }
      batch.put(encodeKey(HOT_TABLE_ID, 0), value);
      store.write(batch);
      store.flush();
    }
  }

  private static byte[] encodeKey(int tableId, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(tableId).putInt(id).array();
  }
}
