package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** A store with no memory budget has 1 MiB write buffers, so these tests drain many of them. */
class WriteBufferTest {
  private record Expectation(RowSnapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  private static final byte[] KEY_BYTES = {0, 1, -1};

  @TempDir Path directory;

  /** Keys end on both sides of the inline prefix, and some differ only in trailing zeros. */
  private static byte[] generateKey(Random random) {
    byte[] key = new byte[12 + random.nextInt(8)];
    key[0] = (byte) random.nextInt(3);
    for (int index = 14; index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private static byte[] encodeInt(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void readsEverySnapshotAsWrittenWhileBuffersDrain(int stagedPercent) {
    Random random = new Random(1);
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    List<Expectation> open = new ArrayList<>();
    try (RowStore store = RowStore.open(directory, 0)) {
      for (int round = 0; round < 3_000; round++) {
        boolean isStaged = random.nextInt(100) < stagedPercent;
        store.write(isStaged ? generateStagedBatch(random, rows) : generateBatch(random, rows));
        open.add(new Expectation(store.createSnapshot(), new TreeMap<>(rows)));
        checkReads(random, open.get(random.nextInt(open.size())));
        if (open.size() > 12) {
          // Mostly a recent one, so that some snapshots outlive several buffers.
          open.remove(random.nextInt(50) == 0 ? random.nextInt(12) : 10).snapshot().close();
        }
        if (random.nextInt(500) == 0) {
          store.flush();
        }
      }
      open.forEach(expectation -> expectation.snapshot().close());
    }
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot snapshot = store.createSnapshot()) {
      checkScan(new Expectation(snapshot, rows), new byte[0], new byte[] {3}, false);
    }
  }

  private static RowBatch generateStagedBatch(Random random, Map<byte[], byte[]> rows) {
    StagedWrites staged = new StagedWrites(random.nextBoolean() ? 8_000 : 1 << 20);
    List<RowBatch.Write> writes = new ArrayList<>();
    for (int count = random.nextInt(10); count >= 0; count--) {
      RowBatch batch = generateBatch(random, new TreeMap<>(Arrays::compareUnsigned));
      writes.addAll(batch.writes);
      staged.add(batch);
      if (random.nextInt(4) == 0) {
        writes.subList(random.nextInt(writes.size() + 1), writes.size()).clear();
        staged.truncate(writes.size());
      }
    }
    writes.forEach(write -> rows.compute(write.bytes, (_, _) -> write.value));
    return addChanges(new RowBatch(staged, random.nextBoolean()), random, rows);
  }

  private static RowBatch generateBatch(Random random, Map<byte[], byte[]> rows) {
    return addChanges(new RowBatch(), random, rows);
  }

  private static RowBatch addChanges(RowBatch batch, Random random, Map<byte[], byte[]> rows) {
    for (int count = random.nextInt(1 + random.nextInt(60)); count > 0; count--) {
      byte[] key = generateKey(random);
      if (random.nextInt(4) == 0) {
        batch.delete(key);
        rows.remove(key);
      } else {
        byte[] value = new byte[random.nextInt(random.nextInt(2_000) == 0 ? 300_000 : 500)];
        random.nextBytes(value);
        batch.put(key, value);
        rows.put(key, value);
      }
    }
    return batch;
  }

  private static void checkReads(Random random, Expectation expected) {
    for (int count = 0; count < 20; count++) {
      byte[] key = generateKey(random);
      assertThat(expected.snapshot().get(key)).isEqualTo(expected.rows().get(key));
    }
    checkScan(expected, generateKey(random), generateKey(random), random.nextBoolean());
  }

  private static void checkScan(Expectation expected, byte[] from, byte[] to, boolean reverse) {
    try (RowIterator iterator = expected.snapshot().iterate(from, to, reverse)) {
      if (Arrays.compareUnsigned(from, to) < 0) {
        NavigableMap<byte[], byte[]> range = expected.rows().subMap(from, true, to, false);
        (reverse ? range.descendingMap() : range)
            .forEach((key, value) -> {
              assertThat(iterator.next()).isTrue();
              assertThat(Arrays.equals(iterator.getKey(), key)).isTrue();
              assertThat(Arrays.equals(iterator.getValue(), value)).isTrue();
            });
      }
      assertThat(iterator.next()).isFalse();
    }
  }

  @Test
  void queuesBatchesBehindUndrainedStagedWrites() {
    Random random = new Random(3);
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    List<Expectation> open = new ArrayList<>();
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch large = new RowBatch();
      large.put(encodeInt(Integer.MAX_VALUE), new byte[5 << 20]);
      StagedWrites staged = new StagedWrites();
      staged.add(large);
      CompletableFuture<?> backpressure;
      // The lock stops the drain, unless a write waits for capacity and so releases it.
      store.pipeline.lock.lock();
      try {
        store.write(new RowBatch(staged, false));
        backpressure = store.getBackpressure();
        for (int round = 0; round < 900; round++) {
          store.write(
              round < 880 ? generateBatch(random, rows) : generateStagedBatch(random, rows));
          if (round % 10 == 0) {
            open.add(new Expectation(store.createSnapshot(), new TreeMap<>(rows)));
          }
        }
        assertThat(store.pipeline.getRuns()[0].firstBatchNumber).isEqualTo(1);
        assertThat(backpressure).isNotDone();
        open.forEach(expectation -> checkReads(random, expectation));
      } finally {
        store.pipeline.lock.unlock();
      }
      open.forEach(expectation -> checkReads(random, expectation));
      backpressure.join();
      open.forEach(expectation -> checkReads(random, expectation));
      store.flush();
      assertThat(store.getBackpressure()).isNull();
      open.forEach(expectation -> checkReads(random, expectation));
      open.forEach(expectation -> expectation.snapshot().close());
    }
  }

  /** With 12 more bytes, entries fill a page exactly, leave 2 or 272 bytes of it, or exceed it. */
  @ParameterizedTest
  @ValueSource(ints = {4_084, 13_095, 10_888, 140_000})
  void truncatesStagedWritesAcrossPages(int valueLength) {
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    RowBatch batch = new RowBatch();
    for (int index = 0; index < 100; index++) {
      byte[] value = Arrays.copyOf(encodeInt(index), valueLength);
      batch.put(encodeInt(index % 60), value);
      if (index < 80) {
        rows.put(encodeInt(index % 60), value);
      }
    }
    StagedWrites staged = new StagedWrites();
    staged.add(batch);
    staged.truncate(80);
    try (RowStore store = RowStore.open(directory, 0)) {
      store.write(new RowBatch(staged, false));
      try (RowSnapshot snapshot = store.createSnapshot()) {
        checkScan(new Expectation(snapshot, rows), encodeInt(0), encodeInt(100), false);
      }
    }
  }

  @Test
  void stagedWritesUpdateMaxKeysEmptyRangesAndDeletedRanges() {
    byte[][] keys = new byte[9][];
    Arrays.setAll(keys, index -> new byte[] {1, 0, 0, 0, 1, (byte) index});
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch first = new RowBatch();
      first.put(keys[3], keys[3]);
      store.write(first);
      try (RowSnapshot before = store.createSnapshot()) {
        before.recordEmptyRange(new RowBatch.KeyRange(keys[0], keys[3]));
      }
      TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
      rows.put(keys[1], keys[1]);
      rows.put(keys[7], keys[7]);
      RowBatch second = new RowBatch();
      rows.forEach(second::put);
      StagedWrites staged = new StagedWrites();
      staged.add(second);
      RowBatch commit = new RowBatch(staged, false);
      commit.deleteRange(keys[2], keys[4]);
      store.write(commit);
      try (RowSnapshot after = store.createSnapshot()) {
        assertThat(after.get(keys[7])).isEqualTo(keys[7]);
        checkScan(new Expectation(after, rows), keys[0], keys[8], false);
      }
    }
  }

  @Test
  void omitsDeletedRangeButNotLaterPuts() {
    try (RowStore store = RowStore.open(directory.resolve("deleted"), 0);
        RowStore expected = RowStore.open(directory.resolve("expected"), 0)) {
      writeKeys(store, 1, 2, 3, 9);
      try (RowSnapshot before = store.createSnapshot()) {
        RowBatch deletion = new RowBatch();
        deletion.put(encodeInt(4), encodeInt(4));
        deletion.deleteRange(encodeInt(2), encodeInt(9));
        store.write(deletion);
        writeKeys(store, 3);
        try (RowSnapshot after = store.createSnapshot();
            RowIterator iterator = after.iterate(encodeInt(2), encodeInt(9), false)) {
          assertThat(iterator.next()).isTrue();
          assertThat(iterator.getKey()).isEqualTo(encodeInt(3));
          assertThat(iterator.next()).isFalse();
        }
        writeKeys(expected, 1, 3, 9);
        assertThat(computeChecksum(store)).isEqualTo(computeChecksum(expected));
        writeKeys(expected, 2);
        assertThat(before.computeChecksum(size -> {})).isEqualTo(computeChecksum(expected));
      }
    }
  }

  private static void writeKeys(RowStore store, int... keys) {
    RowBatch batch = new RowBatch();
    for (int key : keys) {
      batch.put(encodeInt(key), encodeInt(key));
    }
    store.write(batch);
  }

  private static long computeChecksum(RowStore store) {
    try (RowSnapshot snapshot = store.createSnapshot()) {
      return snapshot.computeChecksum(size -> {});
    }
  }

  @Test
  void showsWholeBatchesToConcurrentReadersAndCheckpoints() {
    int keyCount = 300;
    AtomicBoolean finished = new AtomicBoolean();
    try (RowStore store = RowStore.open(directory.resolve("store"), 0)) {
      writeRound(store, keyCount, 0);
      AtomicReference<RowSnapshot> newest = new AtomicReference<>(store.createSnapshot());
      Runnable reader =
          () -> {
            while (!finished.get()) {
              RowSnapshot snapshot = newest.get();
              if (snapshot.tryRetain()) {
                try (snapshot) {
                  checkRound(snapshot, keyCount);
                }
              }
            }
          };
      Runnable checkpointer =
          () -> {
            for (int number = 0; number < 5; number++) {
              Path checkpoint = directory.resolve("checkpoint" + number);
              store.createCheckpoint(checkpoint);
              assertThat(RowStore.getFromCheckpoint(checkpoint, encodeInt(0)))
                  .isNotNull()
                  .isEqualTo(RowStore.getFromCheckpoint(checkpoint, encodeInt(keyCount - 1)));
            }
          };
      List<CompletableFuture<Void>> tasks =
          List.of(reader, reader, checkpointer).stream()
              .map(task -> CompletableFuture.runAsync(task, run -> new Thread(run).start()))
              .toList();
      for (int round = 1; round < 1_500; round++) {
        writeRound(store, keyCount, round);
        newest.getAndSet(store.createSnapshot()).close();
      }
      finished.set(true);
      tasks.forEach(CompletableFuture::join);
      newest.get().close();
    }
  }

  /** Gives every key the same value, so that the row cache wraps around every few rounds. */
  private static void writeRound(RowStore store, int keyCount, int round) {
    byte[] value = new byte[100 + round % 200];
    Arrays.fill(value, (byte) round);
    RowBatch batch = new RowBatch();
    for (int key = 0; key < keyCount; key++) {
      batch.put(encodeInt(key), value);
    }
    store.write(batch);
  }

  private static void checkRound(RowSnapshot snapshot, int keyCount) {
    byte[] expected = snapshot.get(encodeInt(0));
    try (RowIterator iterator = snapshot.iterate(encodeInt(0), encodeInt(keyCount), false)) {
      for (int key = 0; key < keyCount; key++) {
        assertThat(iterator.next()).isTrue();
        assertThat(Arrays.equals(iterator.getValue(), expected)).isTrue();
        assertThat(Arrays.equals(snapshot.get(encodeInt(key)), expected)).isTrue();
      }
    }
  }

  @Test
  void scanContinuesAcrossDrainsAtAnyRow() {
    Random random = new Random(2);
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (RowStore store = RowStore.open(directory, 0)) {
      for (int round = 0; round < 400; round++) {
        store.write(generateBatch(random, rows));
        boolean reverse = random.nextBoolean();
        var expected = List.copyOf(new TreeMap<>(reverse ? rows.descendingMap() : rows).entrySet());
        try (RowSnapshot snapshot = store.createSnapshot();
            RowIterator iterator = snapshot.iterate(new byte[0], new byte[] {3}, reverse)) {
          int drainIndex = random.nextInt(expected.size() + 1);
          for (int index = 0; index < expected.size(); index++) {
            if (index == drainIndex) {
              store.write(generateBatch(random, rows));
              store.pipeline.drain();
            }
            assertThat(iterator.next()).isTrue();
            assertThat(Arrays.equals(iterator.getKey(), expected.get(index).getKey())).isTrue();
            assertThat(Arrays.equals(iterator.getValue(), expected.get(index).getValue())).isTrue();
          }
          assertThat(iterator.next()).isFalse();
        }
      }
    }
  }

  @Test
  void suspendedScanDoesNotKeepADrainedBuffer() {
    try (RowStore store = RowStore.open(directory, 0)) {
      writeKeys(store, 1, 2, 3);
      var pages = new WeakReference<>(store.pipeline.getRuns()[0].pages);
      try (RowSnapshot snapshot = store.createSnapshot();
          RowIterator iterator = snapshot.iterate(encodeInt(0), encodeInt(9), false)) {
        assertThat(iterator.next()).isTrue();
        store.flush();
        System.gc();

        assertThat(pages.get()).isNull();
        assertThat(iterator.getKey()).isEqualTo(encodeInt(1));
        assertThat(iterator.next()).isTrue();
        assertThat(iterator.getKey()).isEqualTo(encodeInt(2));
      }
    }
  }

  @Test
  void idleLookupDoesNotKeepADrainedBuffer() {
    try (RowStore store = RowStore.open(directory, 0)) {
      byte[] firstKey = {1, 0, 0, 0, 1, 1};
      byte[] secondKey = {1, 0, 0, 0, 1, 2};
      RowBatch batch = new RowBatch();
      batch.put(firstKey, encodeInt(1));
      batch.put(secondKey, encodeInt(2));
      store.write(batch);
      var pages = new WeakReference<>(store.pipeline.getRuns()[0].pages);
      try (RowSnapshot snapshot = store.createSnapshot();
          AscendingLookup lookup = new AscendingLookup(snapshot)) {
        assertThat(lookup.get(firstKey)).isEqualTo(encodeInt(1));
        store.flush();
        System.gc();

        assertThat(pages.get()).isNull();
        assertThat(lookup.get(secondKey)).isEqualTo(encodeInt(2));
      }
    }
  }

  @Test
  void largeStagedBatchIsDurableWithAllBeforeItAndHiddenFromOlderSnapshots() {
    Random random = new Random(1);
    TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    byte[] earlierKey = {9};
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch earlier = generateBatch(random, rows);
      earlier.put(earlierKey, earlierKey);
      store.write(earlier);
      Expectation before = new Expectation(store.createSnapshot(), new TreeMap<>(rows));

      // Overlapping segments with deletions, and more bytes than one ingested file takes.
      StagedWrites staged = new StagedWrites(4 << 20);
      for (int index = 0; index < 70; index++) {
        RowBatch batch = generateBatch(random, rows);
        byte[] key = {2, 1, (byte) index};
        rows.put(key, Arrays.copyOf(encodeInt(index), 1 << 20));
        batch.put(key, rows.get(key));
        staged.add(batch);
      }
      store.write(addChanges(new RowBatch(staged, false), random, rows));
      store.pipeline.drain();

      assertThat(store.getFlushed(earlierKey)).isEqualTo(earlierKey);
      assertThat(store.getFlushed(rows.lastKey())).isEqualTo(rows.lastEntry().getValue());
      for (Expectation expected : List.of(before, new Expectation(store.createSnapshot(), rows))) {
        checkScan(expected, new byte[0], new byte[] {3}, false);
        checkReads(random, expected);
        expected.snapshot().close();
      }
    }
  }

  @Test
  void largeStagedBatchWithARangeDeletionIsIngested() {
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch earlier = new RowBatch();
      earlier.put(new byte[] {1, 1}, encodeInt(1));
      store.write(earlier);

      StagedWrites staged = new StagedWrites();
      RowBatch rows = new RowBatch();
      rows.put(new byte[] {1, 2}, encodeInt(2));
      rows.put(new byte[] {2}, new byte[8 << 20]);
      staged.add(rows);
      RowBatch batch = new RowBatch(staged, false);
      batch.deleteRange(new byte[] {1}, new byte[] {2});
      store.write(batch);
      store.pipeline.drain();

      assertThat(store.getFlushed(new byte[] {2}))
          .as("a row that bypassed the memtable")
          .isNotNull();
      assertThat(scanKeys(store)).containsExactly(new byte[] {2});
    }
  }

  @Test
  void scanReportsAFailedIngestionAsAStoreFailure() throws Exception {
    try (RowStore store = RowStore.open(directory, 0)) {
      // As on a full disk, the ingestion cannot create its directory.
      Path movedDirectory = Files.move(directory, Path.of(directory + "-moved"));
      try {
        StagedWrites staged = new StagedWrites();
        RowBatch rows = new RowBatch();
        rows.put(new byte[] {2}, new byte[8 << 20]);
        staged.add(rows);
        RowBatch batch = new RowBatch(staged, false);
        batch.deleteRange(new byte[] {1}, new byte[] {2});
        store.write(batch);

        assertThatThrownBy(() -> scanKeys(store))
            .isInstanceOf(RowStoreException.class)
            .hasCauseInstanceOf(IOException.class);
      } finally {
        Files.move(movedDirectory, directory);
      }
    }
  }

  @Test
  void rangeDeletionOfAnIngestedBatchIsCompletedOnceAfterACrash() throws Exception {
    RowStore.open(directory, 0).close();
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = RocksDB.open(options.get(), directory.toString())) {
      rocksDb.put(new byte[] {1, 1}, encodeInt(1));
      RowBatch batch = new RowBatch();
      batch.put(new byte[] {2}, encodeInt(2));
      batch.deleteRange(new byte[] {1}, new byte[] {2});
      new FileIngester(rocksDb, new BlockSeparators(), options, directory.resolve("ingestion"))
          .ingestRuns(null, WriteBuffer.createSealed(batch, 1).getRuns(), batch.deletedRanges);
    }

    try (RowStore store = RowStore.open(directory, 0)) {
      assertThat(scanKeys(store)).containsExactly(new byte[] {2});
      RowBatch later = new RowBatch();
      later.put(new byte[] {1, 3}, encodeInt(3));
      store.write(later);
      store.flush();
    }
    try (RowStore store = RowStore.open(directory, 0)) {
      assertThat(scanKeys(store)).containsExactly(new byte[] {1, 3}, new byte[] {2});
    }
  }

  private static List<byte[]> scanKeys(RowStore store) {
    List<byte[]> keys = new ArrayList<>();
    try (RowSnapshot snapshot = store.createSnapshot();
        RowIterator rows = snapshot.iterate(new byte[0], new byte[] {3}, false)) {
      while (rows.next()) {
        keys.add(rows.getKey());
      }
    }
    return keys;
  }
}
