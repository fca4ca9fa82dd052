package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefixCacheTest {
  private record Expectation(RowSnapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  private static final int PARENT_COUNT = 300;
  private static final int CHILD_COUNT = 6;
  private static final byte[] TABLE = {1, 0, 0, 0, 7};
  private static final int PREFIX_BYTES = PrefixFamily.SECTION_BYTES + Character.BYTES;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private RowStore store;

  @BeforeEach
  void openStore() {
    store = RowStore.open(directory, 256 << 20);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsEverySnapshotAsWritten() {
    List<Expectation> open = new ArrayList<>();
    int cachedCount = 0;
    for (int round = 0; round < 3_000; round++) {
      store.write(
          round % 300 == 299 ? generateIndirectBatch(round / 300) : addChanges(new RowBatch()));
      open.add(new Expectation(store.createSnapshot(), new TreeMap<>(rows)));
      if (round % 300 == 10) {
        startFamily();
      }
      for (int count = 0; count < 20; count++) {
        int parent = random.nextInt(PARENT_COUNT);
        cachedCount += isCached(parent) ? 1 : 0;
        checkParent(open.get(random.nextInt(open.size())), parent);
      }
      if (open.size() > 8) {
        open.remove(random.nextInt(4)).snapshot().close();
      }
    }
    open.forEach(expectation -> expectation.snapshot().close());
    assertThat(cachedCount).isGreaterThan(20_000);
  }

  @Test
  void neverCachesAnOlderStateWhileTheWriterRuns() {
    store.write(createVersionBatch(0));
    startFamily();
    AtomicReference<RowSnapshot> newest = new AtomicReference<>(store.createSnapshot());
    AtomicBoolean isDone = new AtomicBoolean();
    List<CompletableFuture<Void>> readers =
        Stream.generate(() ->
                CompletableFuture.runAsync(
                    () -> checkVersions(newest, isDone), task -> new Thread(task).start()))
            .limit(2)
            .toList();
    for (int version = 1; version < 20_000; version++) {
      store.write(createVersionBatch(version));
      newest.getAndSet(store.createSnapshot()).close();
    }
    isDone.set(true);
    readers.forEach(CompletableFuture::join);
    newest.get().close();
  }

  @Test
  void readsAheadAfterManyMisses() {
    RowBatch batch = new RowBatch();
    for (int parent = 0; parent < 60_000; parent++) {
      batch.put(createKey(parent, 0), new byte[] {1});
    }
    store.write(batch);
    startFamily();
    try (RowSnapshot snapshot = store.createSnapshot()) {
      for (int parent = 0; parent < 60_000; parent += 32) {
        assertThat(scanParent(snapshot, parent, false)).hasSize(1);
      }
    }
    assertThat(isCached(33)).isFalse();
    assertThat(isCached(32_001)).isTrue();
  }

  @Test
  void stopsMaintainingPrefixesThatAreOnlyWritten() {
    startFamily();
    for (int round = 0; round < 30; round++) {
      RowBatch batch = new RowBatch();
      for (int parent = 0; parent < 10_000; parent++) {
        batch.delete(createKey(parent, 0));
      }
      store.write(batch);
    }
    assertThat(store.prefixCache.getFamilyCount()).isZero();
    scanRepeatedly(4 * PrefixCache.MIN_SCAN_COUNT);
    assertThat(store.prefixCache.getFamilyCount()).isZero();
  }

  /** Every fourth version is too large for an entry, so the readers keep adding one. */
  private static RowBatch createVersionBatch(int version) {
    RowBatch batch = new RowBatch();
    int valueBytes = version % 4 == 3 ? CacheLog.MAX_ROW_BYTES : Integer.BYTES;
    batch.put(createKey(0, 0), ByteBuffer.allocate(valueBytes).putInt(version).array());
    batch.put(new byte[] {2}, ByteBuffer.allocate(Integer.BYTES).putInt(version).array());
    return batch;
  }

  private static void checkVersions(AtomicReference<RowSnapshot> newest, AtomicBoolean isDone) {
    byte[] prefix = createPrefix(0);
    while (!isDone.get()) {
      RowSnapshot snapshot = newest.get();
      if (snapshot.tryRetain()) {
        try (snapshot;
            RowIterator iterator = snapshot.iterate(prefix, createPrefix(1), false)) {
          assertThat(iterator.next()).isTrue();
          assertThat(iterator.getValue()).startsWith(snapshot.get(new byte[] {2}));
        }
      }
    }
  }

  private void startFamily() {
    scanRepeatedly(3 * PrefixCache.MIN_SCAN_COUNT);
    assertThat(store.prefixCache.getFamilyCount()).isOne();
  }

  private void scanRepeatedly(int count) {
    try (RowSnapshot snapshot = store.createSnapshot()) {
      for (int number = 0; number < count; number++) {
        scanParent(snapshot, 0, false);
      }
    }
  }

  private boolean isCached(int parent) {
    return store.prefixCache.findRowsAround(createPrefix(parent), Long.MAX_VALUE) != null;
  }

  private RowBatch generateIndirectBatch(int number) {
    if (number % 4 == 0) {
      RowBatch batch = new RowBatch();
      batch.deleteRange(createPrefix(PARENT_COUNT / 2), createPrefix(PARENT_COUNT));
      rows.tailMap(createPrefix(PARENT_COUNT / 2)).clear();
      return batch;
    }
    RowBatch changes = addChanges(new RowBatch());
    if (number % 4 == 1) {
      changes.sort();
      SortedFiles files = store.createSortedFiles();
      changes.writes.forEach(write -> files.add(write.bytes, write.value));
      RowBatch batch = new RowBatch();
      batch.setSortedFiles(files);
      return batch;
    }
    StagedWrites staged = new StagedWrites();
    staged.add(changes);
    return addChanges(new RowBatch(staged, number % 4 == 2));
  }

  private RowBatch addChanges(RowBatch batch) {
    for (int count = 0; count < 20; count++) {
      byte[] key = createKey(random.nextInt(PARENT_COUNT), random.nextInt(CHILD_COUNT));
      if (random.nextInt(3) == 0) {
        batch.delete(key);
        rows.remove(key);
      } else {
        byte[] value = new byte[random.nextInt(random.nextInt(50) == 0 ? 3_000 : 20)];
        random.nextBytes(value);
        batch.put(key, value);
        rows.put(key, value);
      }
    }
    return batch;
  }

  private void checkParent(Expectation expected, int parent) {
    boolean reverse = random.nextBoolean();
    List<String> children =
        expected.rows().subMap(createPrefix(parent), createPrefix(parent + 1)).entrySet().stream()
            .map(row -> formatRow(row.getKey(), row.getValue()))
            .toList();
    assertThat(scanParent(expected.snapshot(), parent, reverse))
        .isEqualTo(reverse ? children.reversed() : children);
    // Point reads may still find the keys of a deleted range.
    if (parent < PARENT_COUNT / 2) {
      byte[] key = createKey(parent, random.nextInt(CHILD_COUNT));
      assertThat(expected.snapshot().get(key)).isEqualTo(expected.rows().get(key));
    }
  }

  private static List<String> scanParent(RowSnapshot snapshot, int parent, boolean reverse) {
    byte[] prefix = createPrefix(parent);
    List<String> children = new ArrayList<>();
    try (RowIterator iterator =
        snapshot.iterate(prefix, Keys.findPrefixEnd(prefix, prefix.length), reverse)) {
      while (iterator.next()) {
        children.add(formatRow(iterator.getKey(), iterator.getValue()));
      }
    }
    return children;
  }

  private static String formatRow(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + value.length + ":" + Arrays.hashCode(value);
  }

  private static byte[] createPrefix(int parent) {
    return ByteBuffer.allocate(PREFIX_BYTES)
        .put(TABLE)
        .put((byte) 2)
        .putChar((char) parent)
        .array();
  }

  /** The first child's key is the prefix itself. */
  private static byte[] createKey(int parent, int child) {
    return Arrays.copyOf(createPrefix(parent), PREFIX_BYTES + child);
  }

  @Test
  void entryKeyIsNeverTheKeyOfARowWidth() {
    for (int id = 0; id < 256; id++) {
      long tablePrefix = (long) id << Integer.SIZE | 7;
      byte[] prefix =
          ByteBuffer.allocate(PrefixFamily.SECTION_BYTES + Integer.BYTES)
              .putInt(PrefixFamily.SECTION_BYTES, 7)
              .array();

      assertThat(new PrefixFamily(id, prefix, 0, 1).createEntryKey(prefix))
          .isNotEqualTo(WideRows.encodeKey(tablePrefix));
      // Earlier releases have stored these keys.
      assertThat(WideRows.encodeKey(tablePrefix))
          .isEqualTo(ByteBuffer.allocate(2 * Long.BYTES).putLong(-1).putLong(tablePrefix).array());
    }
  }
}
