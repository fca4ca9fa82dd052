package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of rows. Rows past the memory limit go to a temporary file in blocks, and
 * each reader caches one block, so sequential access stays cheap.
 */
final class RowStore implements Spillable {
  static final int DEFAULT_BLOCK_ROWS = 256;
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  private final RowLayout layout;
  private final Workspace workspace;
  private final long memoryLimitBytes;
  private final int maxBlockRows;
  private final List<Object[]> residentRows = new ArrayList<>();
  private long residentBytes;
  private long rowCount;

  /** The rows after the last block that was written. */
  private final List<Object[]> pendingRows = new ArrayList<>();

  private long pendingBytes;
  private @Nullable FileChannel file;
  private int blockCount;
  private long[] blockFirstRows = new long[1];

  /** The file offset of each block, and then the length of the file. */
  private long[] blockOffsets = new long[1];

  RowStore(RowLayout layout, Workspace workspace) {
    this(layout, workspace, workspace.getMemoryLimitBytes(), DEFAULT_BLOCK_ROWS);
  }

  RowStore(RowLayout layout, Workspace workspace, long memoryLimitBytes, int maxBlockRows) {
    this.layout = layout;
    this.workspace = workspace;
    this.memoryLimitBytes = memoryLimitBytes;
    this.maxBlockRows = maxBlockRows;
  }

  void add(Object[] row) {
    rowCount++;
    if (residentBytes < memoryLimitBytes) {
      residentBytes += Values.estimateRowBytes(row);
      residentRows.add(row);
      return;
    }
    pendingRows.add(row);
    pendingBytes += Values.estimateRowBytes(row);
    if (pendingRows.size() == maxBlockRows || pendingBytes >= MAX_BLOCK_BYTES) {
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
    ByteBuffer block = layout.encodeRows(pendingRows);
    long offset = blockOffsets[blockCount];
    try {
      if (file == null) {
        file = workspace.createFile();
      }
      while (block.hasRemaining()) {
        offset += file.write(block, offset);
      }
    } catch (IOException e) {
      throw Workspace.toSqlException(e);
    }
    blockFirstRows[blockCount] = rowCount - pendingRows.size();
    blockOffsets[++blockCount] = offset;
    pendingRows.clear();
    pendingBytes = 0;
  }

  private Object[][] readBlock(int blockIndex) {
    long offset = blockOffsets[blockIndex];
    ByteBuffer block = ByteBuffer.allocate((int) (blockOffsets[blockIndex + 1] - offset));
    try {
      while (block.hasRemaining()) {
        if (Objects.requireNonNull(file).read(block, offset + block.position()) < 0) {
          throw new IOException("the file ends before offset " + (offset + block.limit()));
        }
      }
    } catch (IOException e) {
      throw Workspace.toSqlException(e);
    }
    return layout.decodeRows(block.array());
  }

  @Override
  public void close() {
    if (file != null) {
      workspace.deleteFile(file);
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
