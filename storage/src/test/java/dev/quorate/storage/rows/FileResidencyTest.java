package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileResidencyTest {
  /** Too wide for the row cache. All rows together exceed the block cache. */
  private static final int ROW_BYTES = 10_000;

  private static final int ROW_COUNT = 2_000;

  /** The policy of an event loop with a budget for reads of resident files. */
  private static final class BudgetPolicy implements DiskPolicy {
    private int remainingCount;

    BudgetPolicy(int readCount) {
      remainingCount = readCount;
    }

    @Override
    public boolean mayReadDisk() {
      return false;
    }

    @Override
    public void requireDiskAccess() {
      CacheOnlyPolicy.INSTANCE.requireDiskAccess();
    }

    @Override
    public boolean tryChargeResidentRead() {
      return remainingCount-- > 0;
    }
  }

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventLoopReadsResidentFilesWithinItsBudget(boolean scans) {
    writeRows(ROW_COUNT, ROW_BYTES);
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot snapshot = store.createSnapshot()) {
      DiskPolicy policy = new BudgetPolicy(2);
      assertNeedsWorker(snapshot, scans, 100, policy);
      store.checkFileResidency();

      assertThat(readRow(snapshot, scans, 200, policy)).hasSize(ROW_BYTES);
      assertThat(readRow(snapshot, scans, 300, policy)).hasSize(ROW_BYTES);
      assertNeedsWorker(snapshot, scans, 400, policy);
    }
  }

  @Test
  void eventLoopReadsResidentFilesOfHalfTheBlockCache() {
    writeRows((4 << 20) / ROW_BYTES, ROW_BYTES);
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot snapshot = store.createSnapshot()) {
      assertThat(snapshot.getLayers().base().exceedsBlockCache).isFalse();
      store.checkFileResidency();

      assertThat(readRow(snapshot, false, 10, new BudgetPolicy(1))).hasSize(ROW_BYTES);
    }
  }

  @Test
  void smallStoreKeepsReadsOnWorkers() {
    writeRows((1 << 20) / ROW_BYTES, ROW_BYTES);
    try (RowStore store = RowStore.open(directory, 0)) {
      assertCheckKeepsReadsOnWorkers(store);
    }
  }

  /** No page of a sparse file is cached until it is read. */
  @Test
  void oneFileOutsideThePageCacheKeepsReadsOnWorkers() throws IOException {
    writeRows(ROW_COUNT, ROW_BYTES);
    try (RowStore store = RowStore.open(directory, 0);
        RandomAccessFile sparse =
            new RandomAccessFile(directory.resolve("sparse.sst").toFile(), "rw")) {
      // It exceeds any free memory, so it is not loaded.
      sparse.setLength(4L << 40);
      assertCheckKeepsReadsOnWorkers(store);
    }
  }

  @Test
  void checkReloadsOnlyASmallShareOfTheFiles() throws IOException {
    try (RandomAccessFile sparse =
        new RandomAccessFile(directory.resolve("sparse.sst").toFile(), "rw")) {
      sparse.setLength(2 << 20);
    }
    assertThat(isResidentAfterCheck(100 << 20)).isFalse();
    assertThat(isResidentAfterCheck(200 << 20)).isTrue();
    assertThat(isResidentAfterCheck(0)).isTrue();
  }

  @Test
  void filesThatFitIntoFreeMemoryAreLoadedInSteps() throws IOException {
    try (RandomAccessFile sparse =
        new RandomAccessFile(directory.resolve("sparse.sst").toFile(), "rw")) {
      sparse.setLength(400 << 20);
    }
    assertThat(isResidentWithFreeMemory(700 << 20)).isFalse();
    assertThat(isResidentWithFreeMemory(800 << 20)).isFalse();
    assertThat(isResidentWithFreeMemory(800 << 20)).isTrue();
  }

  private boolean isResidentWithFreeMemory(long freeBytes) {
    FileResidency residency = new FileResidency(directory, () -> freeBytes);
    residency.checkIfDue(0);
    return residency.isResident();
  }

  private boolean isResidentAfterCheck(long storedBytes) {
    FileResidency residency = new FileResidency(directory, () -> 0);
    residency.checkIfDue(storedBytes);
    return residency.isResident();
  }

  @Test
  void wideRowsKeepReadsOnWorkers() {
    writeRows(20, 1 << 20);
    try (RowStore store = RowStore.open(directory, 0)) {
      assertCheckKeepsReadsOnWorkers(store);
    }
  }

  @Test
  void scanOfManyUncachedTombstonesNeedsAWorker() {
    writeRows(ROW_COUNT, ROW_BYTES);
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      for (int id = ROW_COUNT; id < 50_000; id++) {
        batch.delete(encodeKey(id));
      }
      store.write(batch);
      store.flush();
      store.checkFileResidency();
      try (RowSnapshot snapshot = store.createSnapshot()) {
        assertNeedsWorker(snapshot, true, ROW_COUNT, new BudgetPolicy(1));
      }
    }
  }

  private static void assertCheckKeepsReadsOnWorkers(RowStore store) {
    store.checkFileResidency();
    try (RowSnapshot snapshot = store.createSnapshot()) {
      assertNeedsWorker(snapshot, false, 10, new BudgetPolicy(1));
    }
  }

  private static void assertNeedsWorker(
      RowSnapshot snapshot, boolean scans, int id, DiskPolicy policy) {
    assertThatThrownBy(() -> readRow(snapshot, scans, id, policy))
        .isInstanceOf(CacheOnlyPolicy.DiskReadException.class);
  }

  private static byte[] readRow(RowSnapshot snapshot, boolean scans, int id, DiskPolicy policy) {
    if (!scans) {
      return snapshot.get(encodeKey(id), policy);
    }
    try (RowIterator rows =
        snapshot.iterate(encodeKey(id), encodeKey(Integer.MAX_VALUE), false, policy)) {
      assertThat(rows.next()).isTrue();
      return rows.getValue();
    }
  }

  private void writeRows(int rowCount, int rowBytes) {
    byte[] value = new byte[rowBytes];
    SplittableRandom random = new SplittableRandom(1);
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      for (int id = 0; id < rowCount; id++) {
        random.nextBytes(value);
        batch.put(encodeKey(id), value.clone());
      }
      store.write(batch);
      store.flush();
    }
  }

  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(1).putInt(id).array();
  }
}
