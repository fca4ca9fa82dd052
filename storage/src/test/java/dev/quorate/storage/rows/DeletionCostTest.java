package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each timed test takes about a second, and minutes if its work is quadratic. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeletionCostTest {
  private static final int KEY_COUNT = 200_000;
  private static final int RANGE_COUNT = 50_000;

  @TempDir Path directory;

  private static byte[] encodeKey(int number) {
    return ByteBuffer.allocate(8).put((byte) 1).putInt(4, number).array();
  }

  private static RowBatch addKeys(RowBatch batch) {
    IntStream.range(0, KEY_COUNT).forEach(number -> batch.put(encodeKey(number), new byte[1]));
    return batch;
  }

  private static void checkKeyCount(RowStore store, int expectedCount) {
    store.flush();
    try (RowSnapshot rows = store.createSnapshot();
        RowIterator entries = rows.iterate(encodeKey(0), encodeKey(KEY_COUNT), false)) {
      int keyCount = 0;
      while (entries.next()) {
        keyCount++;
      }
      assertThat(keyCount).isEqualTo(expectedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsManyKeysBesideManyDeletedRanges(boolean isIngested) {
    try (RowStore store = RowStore.open(directory, 0)) {
      StagedWrites staged = new StagedWrites();
      staged.add(addKeys(new RowBatch()));
      RowBatch batch = isIngested ? new RowBatch(staged, false) : addKeys(new RowBatch());
      for (int index = RANGE_COUNT - 1; index >= 0; index--) {
        batch.deleteRange(encodeKey(2 * index), encodeKey(2 * index + 1));
      }
      store.write(batch);
      checkKeyCount(store, KEY_COUNT - RANGE_COUNT);
    }
  }

  @Test
  void seriesOfTruncationsSortsOnce() {
    StagedWrites staged = new StagedWrites();
    staged.add(addKeys(new RowBatch()));
    for (int keptCount = KEY_COUNT; keptCount >= KEY_COUNT / 2; keptCount--) {
      staged.truncate(keptCount);
    }
    try (RowStore store = RowStore.open(directory, 0)) {
      store.write(new RowBatch(staged, false));
      checkKeyCount(store, KEY_COUNT / 2);
    }
  }

  @Test
  void unionAnswersAsItsRangesDo() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<KeyRange> ranges =
          Stream.generate(() -> generateRange(random)).limit(random.nextInt(12)).toList();
      int splitIndex = random.nextInt(ranges.size() + 1);
      RangeUnion union =
          RangeUnion.of(ranges.subList(0, splitIndex))
              .unite(ranges.subList(splitIndex, ranges.size()));
      for (int probeIndex = 0; probeIndex < 50; probeIndex++) {
        KeyRange probe = generateRange(random);
        assertThat(union.contains(probe.from()))
            .isEqualTo(ranges.stream().anyMatch(range -> range.contains(probe.from())));
        assertThat(union.overlaps(probe.from(), probe.to()))
            .isEqualTo(ranges.stream().anyMatch(range -> range.overlaps(probe.from(), probe.to())));
      }
    }
  }

  private static KeyRange generateRange(Random random) {
    int start = random.nextInt(40);
    return new KeyRange(encodeKey(start), encodeKey(start + 1 + random.nextInt(6)));
  }
}
