package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store with no memory budget has 1 MiB write buffers, and ingests them in groups of 2 MiB. */
class GroupIngestionTest {
  private record Expectation(RowSnapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  private static final int BATCH_KEY_COUNT = 4_000;
  private static final byte[] BATCH_NUMBER_KEY = {0, 1};

  @TempDir Path directory;

  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  private boolean isLoad;

  private RowStore openStore() {
    return RowStore.open(directory, 0, 1 << 20, () -> {});
  }

  private static byte[] encodeKey(int table, long number) {
    return ByteBuffer.allocate(13).put((byte) 1).putInt(table).putLong(number).array();
  }

  /** Appends to table 1 slightly out of order, and changes tables 2 to 4 at random. */
  private RowBatch generateBatch(int batchNumber, Random random) {
    RowBatch batch = new RowBatch();
    for (int index = 0; index < BATCH_KEY_COUNT; index++) {
      byte[] key =
          index % 8 > 0
              ? encodeKey(1, (long) (batchNumber ^ 5) * BATCH_KEY_COUNT + index)
              : encodeKey(2 + random.nextInt(3), random.nextInt(20_000));
      if (index % 32 == 0) {
        batch.delete(key);
        rows.remove(key);
      } else {
        byte[] value = new byte[random.nextInt(100_000) == 0 ? 300_000 : random.nextInt(20)];
        random.nextBytes(value);
        if (isLoad) {
          batch.putUncached(key, value);
        } else {
          batch.put(key, value);
        }
        rows.put(key, value);
      }
    }
    batch.endTransaction(0);
    byte[] number = ByteBuffer.allocate(Integer.BYTES).putInt(batchNumber).array();
    batch.put(BATCH_NUMBER_KEY, number);
    rows.put(BATCH_NUMBER_KEY, number);
    return batch;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void readsEverySnapshotAsWritten(int seed, boolean isLoad) {
    this.isLoad = isLoad;
    Random random = new Random(seed);
    List<Expectation> open = new ArrayList<>();
    try (RowStore store = openStore()) {
      for (int batchNumber = 0; batchNumber < 100; batchNumber++) {
        RowBatch batch = generateBatch(batchNumber, random);
        if (random.nextInt(40) == 0) {
          batch.deleteRange(encodeKey(3, 0), encodeKey(4, 0));
          rows.subMap(encodeKey(3, 0), encodeKey(4, 0)).clear();
        }
        store.write(batch);
        if (random.nextInt(15) == 0) {
          open.add(new Expectation(store.createSnapshot(), new TreeMap<>(rows)));
        }
        if (!open.isEmpty() && random.nextInt(20) == 0) {
          checkAndClose(open.remove(random.nextInt(open.size())));
        }
      }
      open.forEach(GroupIngestionTest::checkAndClose);
    }
    try (RowStore store = openStore()) {
      checkAndClose(new Expectation(store.createSnapshot(), rows));
    }
  }

  @Test
  void writesLoadToFilesWithoutFlush() throws IOException {
    Random random = new Random(3);
    try (RowStore store = openStore()) {
      for (int batchNumber = 0; batchNumber < 120; batchNumber++) {
        store.write(generateBatch(batchNumber, random));
      }
      store.pipeline.drain();

      // A memtable flush leaves one file, and an ingestion one for each key range.
      try (Stream<Path> files = Files.list(directory)) {
        assertThat(files.filter(file -> file.toString().endsWith(".sst"))).hasSizeGreaterThan(4);
      }
      byte[] flushedNumber = Objects.requireNonNull(store.getFlushed(BATCH_NUMBER_KEY));
      assertThat(ByteBuffer.wrap(flushedNumber).getInt()).isGreaterThan(110);
    }
  }

  @Test
  void uncachedPutHidesTheCachedValue() {
    try (RowStore store = openStore()) {
      RowBatch cached = new RowBatch();
      cached.put(encodeKey(1, 1), new byte[] {1});
      store.write(cached);
      RowBatch uncached = new RowBatch();
      uncached.putUncached(encodeKey(1, 1), new byte[] {2});
      store.write(uncached);

      try (RowSnapshot snapshot = store.createSnapshot()) {
        assertThat(snapshot.get(encodeKey(1, 1))).containsExactly(2);
      }
    }
  }

  @Test
  void orderedLoadOfTwoTablesIsNotCompacted() throws IOException {
    Set<Path> loadedFiles = new HashSet<>();
    try (RowStore store = openStore()) {
      for (int round = 0; round < 12; round++) {
        RowBatch batch = new RowBatch();
        for (long number = round * 40_000L; number < (round + 1) * 40_000L; number++) {
          batch.putUncached(encodeKey(1 + (int) (number % 2), number), new byte[8]);
        }
        batch.endTransaction(0);
        store.write(batch);
        store.checkCompaction(0);
        store.pipeline.drain();
        // These span both tables, as the applied state and the catalog do.
        RowBatch spanning = new RowBatch();
        spanning.put(BATCH_NUMBER_KEY, new byte[] {(byte) round});
        spanning.put(new byte[] {2, 0}, new byte[] {(byte) round});
        store.write(spanning);
        store.flush();
        loadedFiles.addAll(listLargeFiles());
      }
      assertThat(loadedFiles).hasSize(24).isEqualTo(listLargeFiles());
    }
  }

  private Set<Path> listLargeFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".sst") && file.toFile().length() > 20_000)
          .collect(Collectors.toSet());
    }
  }

  @Test
  void dividesLargeTableIntoAdjacentRanges() {
    RowBatch batch = new RowBatch();
    for (int number = 0; number < 1_100_000; number++) {
      batch.delete(encodeKey(number < 10 ? 1 : 2, number));
    }
    SortedRun[] runs = {SortedRun.create(batch.writes, new EntryPages(), 1)};

    assertThat(new FileRangePlanner().planRanges(runs, 1))
        .map(range ->
            (runs[0].findLowerBound(new SearchKey(range.to()))
                    - runs[0].findLowerBound(new SearchKey(range.from())))
                / 100_000)
        .containsExactly(0, 5, 5, 0);
  }

  @Test
  void dividesATableOfFewWideRowsAmongTheThreads() {
    RowBatch batch = new RowBatch();
    for (int number = 0; number < 400_000; number++) {
      batch.put(encodeKey(number < 100_000 ? 1 : 2, number), new byte[number < 100_000 ? 700 : 0]);
    }
    SortedRun[] runs = {SortedRun.create(batch.writes, new EntryPages(), 1)};

    assertThat(new FileRangePlanner().planRanges(runs, 4))
        .filteredOn(range -> range.overlaps(encodeKey(1, 0), encodeKey(1, 100_000)))
        .hasSize(3);
  }

  private static void checkAndClose(Expectation expected) {
    try (RowSnapshot snapshot = expected.snapshot();
        AscendingLookup lookup = new AscendingLookup(snapshot);
        RowIterator iterator = snapshot.iterate(new byte[0], new byte[] {2}, true)) {
      expected
          .rows()
          .descendingMap()
          .forEach((key, value) ->
              assertThat(
                      iterator.next()
                          && Arrays.equals(iterator.getKey(), key)
                          && Arrays.equals(iterator.getValue(), value))
                  .isTrue());
      assertThat(iterator.next()).isFalse();
      for (int number = 0; number < 400_000; number += 7) {
        byte[] key = encodeKey(1, number);
        assertThat(Arrays.equals(lookup.get(key), expected.rows().get(key))).isTrue();
      }
    }
  }
}
