package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedCursorTest {
  private static final int ROW_COUNT = 2_000;
  private static final int EXCESS_SCAN_COUNT = 50;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansBeyondTheLimitHoldNoIteratorAndReturnEveryRow(
      boolean reverse, @TempDir Path directory) {
    try (RowStore store = RowStore.open(directory, 0)) {
      writeRows(store, IntStream.range(0, ROW_COUNT).filter(id -> id % 7 != 0));
      store.flush();
      writeRows(store, IntStream.range(0, ROW_COUNT).filter(id -> id % 7 == 0));
      List<RowIterator> scans = new ArrayList<>();
      try (RowSnapshot snapshot = store.createSnapshot()) {
        for (int count = 0; count < store.maxIteratorCount + EXCESS_SCAN_COUNT; count++) {
          scans.add(snapshot.iterate(encodeKey(0), encodeKey(ROW_COUNT), reverse));
          assertThat(scans.getLast().next()).isTrue();
        }
        assertThat(store.iteratorCount).hasValue(store.maxIteratorCount);

        RowIterator lastScan = scans.getLast();
        for (int index = 0; index < ROW_COUNT; index++) {
          int id = reverse ? ROW_COUNT - 1 - index : index;
          assertThat(lastScan.getKey()).isEqualTo(encodeKey(id));
          assertThat(lastScan.getValue()).hasSize(id);
          if (index == ROW_COUNT / 2) {
            store.flush();
          }
          assertThat(lastScan.next()).isEqualTo(index < ROW_COUNT - 1);
        }
      } finally {
        scans.forEach(RowIterator::close);
      }
      assertThat(store.iteratorCount).hasValue(0);
    }
  }

  private static void writeRows(RowStore store, IntStream ids) {
    RowBatch batch = new RowBatch();
    ids.forEach(id -> batch.put(encodeKey(id), new byte[id]));
    store.write(batch);
  }

  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(1).putInt(id).array();
  }
}
