package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of rows. Rows past the memory limit go to a temporary file in blocks, and
 * each reader caches one block, so sequential access stays cheap.
 */
final class SpillingRowList implements Spillable {

  static final int MAX_BLOCK_BYTES = 64 << 10;

  private final RowLayout layout;
  private final Workspace workspace;

  /** Null if no row stays in memory, and the file belongs to the caller. */
  private final Workspace.@Nullable Reservation memory;

  private final List<Object[]> residentRows = new ArrayList<>();
  private long residentBytes;
  private long rowCount;

  /** The rows after the last block that was written. */
  private final List<Object[]> pendingRows = new ArrayList<>();

  private long pendingBytes;
  private @Nullable TemporaryFile file;
  private int blockCount;
  private long[] blockFirstRows = new long[1];

  /** The file offset of each block, and then the length of the file. */
  private long[] blockOffsets = new long[1];

  SpillingRowList(RowLayout layout, Workspace workspace) {
    this(layout, workspace, workspace.createReservation());
  }

  private SpillingRowList(
      RowLayout layout, Workspace workspace, Workspace.@Nullable Reservation memory) {
    this.layout = layout;
    this.workspace = workspace;
    this.memory = memory;
  }

  /**
   * Returns a store that appends to {@code file}, which nothing else may do until {@link #flush}.
   */
  static SpillingRowList createOnDisk(RowLayout layout, Workspace workspace, TemporaryFile file) {
    SpillingRowList store = new SpillingRowList(layout, workspace, null);
    store.file = file;
    store.blockOffsets[0] = file.getSizeBytes();
    return store;
  }

  /** Writes the rows that do not fill a block. */
  void flush() {
    if (!pendingRows.isEmpty()) {
      writeBlock();
    }
  }

  void add(Object[] row) {
    rowCount++;
    if (memory != null && memory.tryCover(residentBytes)) {
      residentBytes += Values.estimateRowBytes(row);
      residentRows.add(row);
      return;
    }
    pendingRows.add(row);
    pendingBytes += Values.estimateRowBytes(row);
    if (pendingBytes >= MAX_BLOCK_BYTES) {
      writeBlock();
    }
  }

  long getRowCount() {
    return rowCount;
  }

  Reader createReader() {
    return new Reader();
  }

  private void writeBlock() {
    if (blockCount + 1 == blockOffsets.length) {
      blockOffsets = Arrays.copyOf(blockOffsets, blockOffsets.length * 2);
      blockFirstRows = Arrays.copyOf(blockFirstRows, blockOffsets.length);
    }
    if (file == null) {
      file = workspace.createFile();
    }
    file.append(layout.encodeRows(pendingRows));
    blockFirstRows[blockCount] = rowCount - pendingRows.size();
    blockOffsets[++blockCount] = file.getSizeBytes();
    pendingRows.clear();
    pendingBytes = 0;
  }

  private Object[][] readBlock(int blockIndex) {
    long offset = blockOffsets[blockIndex];
    int length = (int) (blockOffsets[blockIndex + 1] - offset);
    return layout.decodeRows(Objects.requireNonNull(file).readBytes(offset, length));
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.release();
      if (file != null) {
        file.close();
      }
    }
  }

  /** Random access to the rows, including those that are added later. */
  final class Reader {
    private Object[][] block = {};
    private long blockFirstRow;

    Object[] getRow(long rowIndex) {
      if (rowIndex < residentRows.size()) {
        return residentRows.get((int) rowIndex);
      }
      long firstPendingRow = rowCount - pendingRows.size();
      if (rowIndex >= firstPendingRow) {
        return pendingRows.get((int) (rowIndex - firstPendingRow));
      }
      if (rowIndex < blockFirstRow || rowIndex >= blockFirstRow + block.length) {
        int found = Arrays.binarySearch(blockFirstRows, 0, blockCount, rowIndex);
        int blockIndex = found >= 0 ? found : -found - 2;
        block = readBlock(blockIndex);
        blockFirstRow = blockFirstRows[blockIndex];
      }
      return block[(int) (rowIndex - blockFirstRow)];
    }
  }
}
