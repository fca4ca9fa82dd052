package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptyRangesTest {
  private record Expectation(RowSnapshot snapshot, NavigableSet<Integer> ids) {}

  private static final int ID_COUNT = 600;

  @TempDir Path directory;

  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(7).putInt(id).array();
  }

  private static KeyRange encodeRange(int from, int to) {
    return new KeyRange(encodeKey(from), encodeKey(to));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void scanRecordsTombstonesBetweenRowsAndInsertsKeepThem(boolean reverse, boolean isDrained) {
    try (RowStore store = RowStore.open(directory, 256 << 20)) {
      RowBatch batch = new RowBatch();
      for (int id = 1_000; id < 200_000; id++) {
        batch.delete(encodeKey(id));
      }
      List<Integer> expected = new ArrayList<>(List.of(0, 200_000));
      expected.forEach(id -> batch.put(encodeKey(id), new byte[1]));
      store.write(batch);
      if (isDrained) {
        store.pipeline.drain();
      }
      // As in a queue whose first priority grows toward the deleted head of the second.
      for (int id = 2; id < 200; id += 2) {
        try (RowSnapshot snapshot = store.createSnapshot()) {
          assertThat(snapshot.getEmptyRanges(encodeKey(0)).overlaps(encodeRange(2_000, 2_001)))
              .isEqualTo(id > 2);
          assertThat(scanIds(snapshot, 0, 300_000, reverse))
              .isEqualTo(reverse ? expected.reversed() : expected);
        }
        RowBatch insert = new RowBatch();
        insert.put(encodeKey(id), new byte[1]);
        store.write(insert);
        expected.add(expected.size() - 1, id);
      }
    }
  }

  @Test
  void scanDoesNotReadARecordedRange() {
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      List.of(1, 2, 3).forEach(id -> batch.put(encodeKey(id), new byte[1]));
      store.write(batch);
      try (RowSnapshot snapshot = store.createSnapshot()) {
        // A false report makes the skip observable.
        snapshot.recordEmptyRange(encodeRange(2, 3));
        assertThat(scanIds(snapshot, 0, 9, false)).containsExactly(1, 3);
        assertThat(scanIds(snapshot, 0, 9, true)).containsExactly(3, 1);
      }
    }
  }

  @Test
  void everySnapshotScansItsOwnRowsWhileOtherThreadsRecordRanges() {
    Random random = new Random(2);
    TreeSet<Integer> ids = new TreeSet<>();
    List<Expectation> open = new ArrayList<>();
    int knownRangeCount = 0;
    try (RowStore store = RowStore.open(directory, 0);
        ExecutorService reader = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < 6_000; round++) {
        open.add(new Expectation(store.createSnapshot(), new TreeSet<>(ids)));
        Expectation concurrent = open.get(random.nextInt(open.size()));
        Random readerRandom = new Random(round);
        CompletableFuture<?> read =
            CompletableFuture.runAsync(() -> recordAndScan(readerRandom, concurrent), reader);
        store.write(generateBatch(random, ids));
        read.join();
        Expectation expected = open.get(random.nextInt(open.size()));
        RangeSet known = expected.snapshot().getEmptyRanges(encodeKey(0));
        knownRangeCount += known.overlaps(encodeRange(0, ID_COUNT)) ? 1 : 0;
        recordAndScan(random, expected);
        if (random.nextInt(40) == 0) {
          store.pipeline.drain();
        }
        if (open.size() > 5) {
          open.remove(random.nextInt(open.size())).snapshot().close();
        }
      }
      open.forEach(expectation -> expectation.snapshot().close());
    }
    assertThat(knownRangeCount).isGreaterThan(5_000);
  }

  @Test
  void rangeRecordedDuringAWriteDoesNotHideTheRowThatItDeletes() {
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot empty = store.createSnapshot()) {
      RowBatch insert = new RowBatch();
      insert.put(encodeKey(5), new byte[1]);
      store.write(insert);
      try (RowSnapshot inserted = store.createSnapshot()) {
        RowBatch deletion = new RowBatch();
        deletion.delete(encodeKey(5));
        store.pipeline.add(deletion, 2);
        empty.recordEmptyRange(encodeRange(0, 9));
        assertThat(scanIds(inserted, 0, 9, false)).containsExactly(5);
      }
    }
  }

  /** Keeps about 30 rows, but sometimes puts more keys than one batch may split ranges at. */
  private static RowBatch generateBatch(Random random, NavigableSet<Integer> ids) {
    RowBatch batch = new RowBatch();
    while (ids.size() > 30) {
      int id = Objects.requireNonNullElse(ids.ceiling(random.nextInt(ID_COUNT)), ids.first());
      ids.remove(id);
      batch.delete(encodeKey(id));
    }
    for (int count = random.nextInt(100) == 0 ? 2_000 : random.nextInt(4); count > 0; count--) {
      int id = random.nextInt(ID_COUNT);
      ids.add(id);
      batch.put(encodeKey(id), new byte[1]);
    }
    return batch;
  }

  private static void recordAndScan(Random random, Expectation expected) {
    int start = random.nextInt(ID_COUNT);
    int end = Objects.requireNonNullElse(expected.ids().ceiling(start), ID_COUNT);
    expected.snapshot().recordEmptyRange(encodeRange(start, end));
    int from = random.nextInt(ID_COUNT);
    int to = from + random.nextInt(ID_COUNT);
    boolean reverse = random.nextBoolean();
    List<Integer> ids = List.copyOf(expected.ids().subSet(from, to));
    assertThat(scanIds(expected.snapshot(), from, to, reverse))
        .isEqualTo(reverse ? ids.reversed() : ids);
  }

  private static List<Integer> scanIds(RowSnapshot snapshot, int from, int to, boolean reverse) {
    List<Integer> ids = new ArrayList<>();
    try (RowIterator rows = snapshot.iterate(encodeKey(from), encodeKey(to), reverse)) {
      while (rows.next()) {
        ids.add(ByteBuffer.wrap(rows.getKey()).getInt(Keys.TABLE_PREFIX_BYTES));
      }
    }
    return ids;
  }
}
