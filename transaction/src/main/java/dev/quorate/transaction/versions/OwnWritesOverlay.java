package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.spill.SpilledKeys;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's own writes in a scan's range, which may move to disk between any two steps. It
 * reads those on disk in growing chunks, and so holds no iterator.
 */
final class OwnWritesOverlay implements Overlay {
  private static final int FIRST_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final int WRITE_OVERHEAD_BYTES = 64;

  private final WriteSet writes;
  private final boolean reverse;
  private final int visibleCount;

  // The part of the range after the last result.
  private byte[] from;
  private byte[] to;

  /** The next write on the heap, if {@link #isResidentKnown}. */
  private @Nullable Version resident;

  private boolean isResidentKnown;
  private @Nullable ArrayDeque<Change> chunk;
  private boolean isLastChunk;
  private int chunkBytes;
  private int maxChunkBytes = FIRST_CHUNK_BYTES;
  private int spillCount;

  OwnWritesOverlay(WriteSet writes, byte[] from, byte[] to, boolean reverse, int visibleCount) {
    this.writes = writes;
    this.from = from;
    this.to = to;
    this.reverse = reverse;
    this.visibleCount = visibleCount;
    spillCount = writes.getSpillCount();
  }

  @Override
  public @Nullable Change next() {
    if (spillCount != writes.getSpillCount()) {
      spillCount = writes.getSpillCount();
      isResidentKnown = false;
      chunk = null;
      isLastChunk = false;
    }
    if (!isResidentKnown) {
      resident = writes.findFirstResident(from, to, reverse, visibleCount);
      isResidentKnown = true;
    }
    Change spilled = peekSpilled();
    int order =
        resident == null || spilled == null
            ? (resident == null ? 1 : -1)
            : Arrays.compareUnsigned(resident.key(), spilled.key()) * (reverse ? -1 : 1);
    // A write on the heap is newer than every spilled one.
    Change result = order <= 0 ? resident : spilled;
    isResidentKnown = order > 0;
    if (order >= 0 && chunk != null) {
      chunk.poll();
    }
    if (result != null && reverse) {
      to = result.key();
    } else if (result != null) {
      from = Keys.getSuccessor(result.key());
    }
    return result;
  }

  private @Nullable Change peekSpilled() {
    SpilledKeys keys = writes.getSpilledKeys();
    if (keys != null && !isLastChunk && (chunk == null || chunk.isEmpty())) {
      ArrayDeque<Change> filled = new ArrayDeque<>();
      chunkBytes = 0;
      if (keys.mayHaveWrite(from, to, visibleCount)) {
        keys.scanWrites(from, to, reverse, visibleCount, write -> addToChunk(filled, write));
      }
      chunk = filled;
      isLastChunk = chunkBytes < maxChunkBytes;
      maxChunkBytes = Math.min(4 * maxChunkBytes, MAX_CHUNK_BYTES);
    }
    return chunk == null ? null : chunk.peek();
  }

  private boolean addToChunk(ArrayDeque<Change> filled, Change write) {
    filled.add(write);
    byte[] value = write.value();
    chunkBytes += WRITE_OVERHEAD_BYTES + write.key().length + (value == null ? 0 : value.length);
    return chunkBytes < maxChunkBytes;
  }
}
