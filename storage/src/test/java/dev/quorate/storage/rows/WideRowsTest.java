package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WideRowsTest {
  /** One read of such a row takes all permits of a store with {@link #MEMORY_BYTES}. */
  private static final int ROW_BYTES = 3 << 20;

  private static final int MEMORY_BYTES = 16 << 20;
  private static final byte[] WIDE_KEY = encodeKey(1, 1);
  private static final byte[] NARROW_KEY = encodeKey(2, 1);

  @TempDir Path directory;

  /** Is interrupted as soon as it waits. */
  private record Reader(IntConsumer onReservation) implements DiskPolicy {
    @Override
    public boolean mayReadDisk() {
      return true;
    }

    @Override
    public void requireDiskAccess() {}

    @Override
    public void checkInterrupt() {
      throw new IllegalStateException("interrupted");
    }

    @Override
    public void reserveRow(int sizeBytes) {
      onReservation.accept(sizeBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOfAWideTableWaitUntilEarlierOnesAreReserved(boolean isStaged) {
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      RowBatch batch = createBatch();
      if (isStaged) {
        StagedWrites staged = new StagedWrites();
        staged.add(batch);
        batch = new RowBatch(staged, false);
      }
      store.write(batch);
      assertReadsAreLimited(store);
      store.flush();
    }
    try (RowStore reopened = RowStore.open(directory, MEMORY_BYTES)) {
      assertReadsAreLimited(reopened);
    }
  }

  @Test
  void refusedReadsReleaseTheirPermits() {
    Reader refused =
        new Reader(_ -> {
          throw new IllegalStateException("refused");
        });
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      store.write(createBatch());
      store.flush();
      try (RowSnapshot rows = store.createSnapshot();
          AscendingLookup lookup = new AscendingLookup(rows)) {
        assertThatThrownBy(() -> scanWideTable(rows, refused)).hasMessage("refused");
        assertThatThrownBy(() -> rows.get(WIDE_KEY, refused)).hasMessage("refused");
        assertThatThrownBy(() -> lookup.get(WIDE_KEY, refused)).hasMessage("refused");
        assertThat(rows.get(WIDE_KEY, new Reader(_ -> {}))).hasSize(ROW_BYTES);
      }
    }
  }

  @Test
  void checksumOmitsTheStoredWidths() {
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      store.write(createBatch());
      List<Integer> rowSizes = new ArrayList<>();
      try (RowSnapshot rows = store.createSnapshot()) {
        rows.computeChecksum(rowSizes::add);
      }
      assertThat(rowSizes).hasSize(2);
    }
  }

  @Test
  void droppedTableLosesItsWidth() {
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      store.write(createBatch());
      RowBatch drop = new RowBatch();
      long prefix = Keys.getTablePrefix(WIDE_KEY);
      drop.deleteRange(Keys.encodeTablePrefix(prefix), Keys.encodeTablePrefix(prefix + 1));
      store.write(drop);
      store.flush();
    }
    try (RowStore reopened = RowStore.open(directory, MEMORY_BYTES)) {
      assertThat(reopened.wideRows.getWidth(WIDE_KEY)).isZero();
    }
  }

  private static void assertReadsAreLimited(RowStore store) {
    try (RowSnapshot rows = store.createSnapshot()) {
      List<Integer> reservedSizes = new ArrayList<>();
      Reader second = new Reader(reservedSizes::add);
      Reader first =
          new Reader(sizeBytes -> {
            reservedSizes.add(sizeBytes);
            assertThatThrownBy(() -> rows.get(WIDE_KEY, second)).hasMessage("interrupted");
            assertThatThrownBy(() -> scanWideTable(rows, second)).hasMessage("interrupted");
            assertThat(rows.get(NARROW_KEY, second)).hasSize(1);
          });
      assertThat(rows.get(WIDE_KEY, first)).hasSize(ROW_BYTES);
      scanWideTable(rows, first);
      assertThat(reservedSizes).containsExactly(ROW_BYTES, ROW_BYTES);
    }
  }

  private static void scanWideTable(RowSnapshot rows, Reader reader) {
    try (RowIterator iterator = rows.iterate(encodeKey(1, 0), encodeKey(1, 2), false, reader)) {
      assertThat(iterator.next()).isTrue();
    }
  }

  private static RowBatch createBatch() {
    RowBatch batch = new RowBatch();
    batch.put(WIDE_KEY, new byte[ROW_BYTES]);
    batch.put(NARROW_KEY, new byte[1]);
    return batch;
  }

  private static byte[] encodeKey(int tableId, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(tableId).putInt(id).array();
  }
}
