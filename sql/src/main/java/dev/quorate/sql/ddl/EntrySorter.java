package dev.quorate.sql.ddl;

import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.TemporaryFile;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.runtime.ExecutionContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges {@link EntryBlock}s, which other threads may have sorted. Beyond {@code
 * maintenance_work_mem} they are merged to a run in a file, and {@link #MERGE_WIDTH} runs to a
 * longer one.
 */
final class EntrySorter implements AutoCloseable {
  private static final int MERGE_WIDTH = 64;
  private static final int FILE_BLOCK_BYTES = 32 << 10;

  /** The objects that merge one block in memory. */
  private static final int BLOCK_OVERHEAD_BYTES = 256;

  /** Consecutive blocks of a file, each after its length. */
  private record Run(TemporaryFile file, long startOffset, long endOffset, int maxBlockBytes) {}

  /** The runs of one length share a file, and are merged together. */
  private record Level(TemporaryFile file, List<Run> runs) {}

  private final ExecutionContext context;
  private final Workspace.Reservation memory;
  private final Workspace.Reservation mergeMemory;
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<Level> levels = new ArrayList<>();
  private EntryBlock.Builder unsorted = new EntryBlock.Builder();
  private HelperThreads.@Nullable Task<byte[]> runningSort;
  private long blockBytes;
  private @Nullable EntryMerge finalMerge;
  private EntryBlock.Reader finalBlock = new EntryBlock.Reader(new byte[0]);

  EntrySorter(ExecutionContext context) {
    this.context = context;
    Workspace workspace = context.getWorkspace();
    memory =
        workspace.createReservation(context.getSession().getSettings().getMaintenanceMemoryBytes());
    mergeMemory = workspace.createReservation();
  }

  void add(byte[] key, byte[] value, long lineNumber) {
    unsorted.add(key, value, lineNumber);
    if (unsorted.isFull()) {
      finishRunningSort();
      runningSort = HelperThreads.startTask(unsorted::takeBlock);
      unsorted = new EntryBlock.Builder();
    }
  }

  private void finishRunningSort() {
    HelperThreads.Task<byte[]> sort = runningSort;
    runningSort = null;
    if (sort != null) {
      addBlock(sort.getResult());
    }
  }

  void addBlock(byte[] block) {
    if (block.length == 0) {
      return;
    }
    blocks.add(block);
    blockBytes += BLOCK_OVERHEAD_BYTES + block.length;
    if (!memory.tryCover(blockBytes)) {
      writeRun(0, startMerge(blocks, List.of()));
      blocks.clear();
      blockBytes = 0;
      for (int number = 0; levels.get(number).runs.size() == MERGE_WIDTH; number++) {
        Level level = levels.get(number);
        writeRun(number + 1, startMerge(List.of(), level.runs));
        mergeMemory.release();
        level.runs.clear();
        level.file.clear();
      }
    }
  }

  /**
   * Returns the next entry in order, which is valid until the next call, or null after the last.
   * None may be added afterwards.
   */
  EntryBlock.@Nullable Reader takeEntry() {
    if (finalMerge == null) {
      finishRunningSort();
      addBlock(unsorted.takeBlock());
      finalMerge =
          startMerge(blocks, levels.stream().flatMap(level -> level.runs.stream()).toList());
      blocks.clear();
    }
    while (!finalBlock.next()) {
      byte[] block = finalMerge.takeBlock();
      if (block == null) {
        return null;
      }
      finalBlock = new EntryBlock.Reader(block);
    }
    return finalBlock;
  }

  private EntryMerge startMerge(List<byte[]> memoryBlocks, List<Run> runs) {
    // A run has the rest of one block in memory, and the next block.
    mergeMemory.require(
        runs.stream().mapToLong(run -> (long) FILE_BLOCK_BYTES + run.maxBlockBytes).sum());
    return new EntryMerge(
        context,
        Stream.<Iterator<byte[]>>concat(
                memoryBlocks.stream().map(block -> List.of(block).iterator()),
                runs.stream().map(RunBlocks::new))
            .toList());
  }

  private void writeRun(int levelNumber, EntryMerge input) {
    if (levelNumber == levels.size()) {
      levels.add(new Level(context.getWorkspace().createFile(), new ArrayList<>()));
    }
    TemporaryFile file = levels.get(levelNumber).file;
    long startOffset = file.getSizeBytes();
    int maxBlockBytes = 0;
    for (byte[] block = input.takeBlock(); block != null; block = input.takeBlock()) {
      for (EntryBlock.Slice slice : EntryBlock.Slice.divideBlock(block, FILE_BLOCK_BYTES)) {
        maxBlockBytes = Math.max(maxBlockBytes, slice.getSizeBytes());
        file.append(ByteBuffer.allocate(Integer.BYTES).putInt(0, slice.getSizeBytes()));
        file.append(ByteBuffer.wrap(block, slice.start(), slice.getSizeBytes()));
      }
    }
    levels
        .get(levelNumber)
        .runs
        .add(new Run(file, startOffset, file.getSizeBytes(), maxBlockBytes));
  }

  @Override
  public void close() {
    finalMerge = null;
    memory.release();
    mergeMemory.release();
    levels.forEach(level -> level.file.close());
  }

  private static final class RunBlocks implements Iterator<byte[]> {
    private final Run run;
    private long offset;

    RunBlocks(Run run) {
      this.run = run;
      offset = run.startOffset;
    }

    @Override
    public boolean hasNext() {
      return offset < run.endOffset;
    }

    @Override
    public byte[] next() {
      int length = ByteBuffer.wrap(run.file.readBytes(offset, Integer.BYTES)).getInt();
      offset += Integer.BYTES + length;
      return run.file.readBytes(offset - length, length);
    }
  }
}
