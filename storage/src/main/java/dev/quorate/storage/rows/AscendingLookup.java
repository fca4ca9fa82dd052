package dev.quorate.storage.rows;

import static dev.quorate.storage.rows.Keys.TABLE_PREFIX_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Point reads of one snapshot, for a statement that makes thousands. Where the keys of a table or
 * an index ascend, or it is empty, an iterator answers with a comparison or a step, instead of a
 * search of every memtable and level. Other keys cost about as much as {@link RowSnapshot#get}. See
 * journal/bulk-writes.md.
 *
 * <p>One thread uses a lookup, and closes it before the snapshot.
 */
public final class AscendingLookup implements AutoCloseable {
  private static final int MAX_ITERATOR_COUNT = 16;

  /** A seek costs about ten point reads, so it is repeated only after this many. */
  private static final int READS_PER_SEEK = 128;

  private static final int MAX_STEPS_PER_READ = 4;

  private final RowSnapshot snapshot;
  private final List<Position> positions = new ArrayList<>();

  /** Identifies the layers that {@link #positions} are in, without keeping their write buffers. */
  private @Nullable StoredSnapshot base;

  public AscendingLookup(RowSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  public byte @Nullable [] get(byte[] key) {
    return get(key, DiskPolicy.ALWAYS);
  }

  /** {@code policy} must allow reads of the disk. */
  public byte @Nullable [] get(byte[] key, DiskPolicy policy) {
    if (snapshot.getWideRows().getWidth(key) > 0) {
      // An iterator would keep the block of a wide row that nothing has reserved.
      return snapshot.get(key, policy);
    }
    RowSnapshot.Layers layers = snapshot.getLayers();
    if (layers.base() != base) {
      close();
      base = layers.base();
    }
    Position position = findPosition(key, layers);
    if (position == null || !position.tryMoveTo(key)) {
      return snapshot.get(key, policy);
    }
    int runNumber = position.findRun(layers.runs(), new SearchKey(key));
    if (runNumber >= 0) {
      return layers.runs()[runNumber].getValue(position.runIndexes[runNumber]);
    }
    return Arrays.equals(position.storedKey, key)
        ? BlockSeparators.filterValue(key, position.iterator.value())
        : null;
  }

  @Override
  public void close() {
    for (Position position : positions) {
      position.iterator.close();
      position.upperBound.close();
    }
    positions.clear();
  }

  private @Nullable Position findPosition(byte[] key, RowSnapshot.Layers layers) {
    for (Position position : positions) {
      if (position.covers(key)) {
        return position;
      }
    }
    if (key.length < TABLE_PREFIX_BYTES || positions.size() == MAX_ITERATOR_COUNT) {
      return null;
    }
    positions.add(new Position(Arrays.copyOf(key, TABLE_PREFIX_BYTES), layers));
    return positions.getLast();
  }

  /** An iterator over the keys of one prefix. */
  private final class Position {
    final byte[] prefix;
    final Slice upperBound;
    final RocksIterator iterator;

    /** Where the previous key was in each run of the write buffer. */
    final int[] runIndexes;

    /** No run has a key from here up to the entry at its index in {@link #gapEndRunNumber}. */
    @Nullable SearchKey runGapStart;

    /** -1 if the gap has no end. */
    int gapEndRunNumber;

    /**
     * No key is stored from here up to {@link #storedKey}. Null if the iterator has no position.
     */
    byte @Nullable [] gapStart;

    /** The iterator's key, or null if it is past the prefix. */
    byte @Nullable [] storedKey;

    int unansweredCount = READS_PER_SEEK - 1;

    Position(byte[] prefix, RowSnapshot.Layers layers) {
      this.prefix = prefix;
      runIndexes = new int[layers.runs().length];
      // The first byte of a key is never 0xFF, so there is a next prefix.
      upperBound = new Slice(Keys.encodeTablePrefix(Keys.getTablePrefix(prefix) + 1));
      // Any later base has the same value of a key that these runs lack.
      try (StoredSnapshot current = snapshot.acquireLayers().base()) {
        iterator = snapshot.createSkipLimitedIterator(current, upperBound);
      }
    }

    boolean covers(byte[] key) {
      return key.length >= TABLE_PREFIX_BYTES
          && Arrays.equals(prefix, 0, TABLE_PREFIX_BYTES, key, 0, TABLE_PREFIX_BYTES);
    }

    /** Returns the number of the newest run that has {@code key}, or -1. A load has dozens. */
    int findRun(SortedRun[] runs, SearchKey key) {
      if (runGapStart != null
          && runGapStart.compareTo(key) <= 0
          && (gapEndRunNumber < 0
              || runs[gapEndRunNumber].compare(runIndexes[gapEndRunNumber], key) > 0)) {
        return -1;
      }
      runGapStart = null;
      gapEndRunNumber = -1;
      for (int number = runs.length - 1; number >= 0; number--) {
        SortedRun run = runs[number];
        int index = run.findLowerBoundNear(key, runIndexes[number]);
        runIndexes[number] = index;
        if (index == run.size) {
          continue;
        }
        if (run.compare(index, key) == 0) {
          return number;
        }
        if (gapEndRunNumber < 0
            || run.compare(index, runs[gapEndRunNumber], runIndexes[gapEndRunNumber]) < 0) {
          gapEndRunNumber = number;
        }
      }
      runGapStart = key;
      return -1;
    }

    /** Returns whether {@link #storedKey} is now the first stored key at or above {@code key}. */
    boolean tryMoveTo(byte[] key) {
      if (tryStepTo(key)) {
        return true;
      }
      if (++unansweredCount < READS_PER_SEEK) {
        return false;
      }
      unansweredCount = 0;
      // A gap from the start of the prefix answers for keys in any order.
      seek(prefix);
      if (gapStart == null || isBehind(key)) {
        seek(key);
      }
      return gapStart != null;
    }

    private boolean tryStepTo(byte[] key) {
      if (gapStart == null || Arrays.compareUnsigned(key, gapStart) < 0) {
        return false;
      }
      for (int stepCount = 0; gapStart != null && isBehind(key); stepCount++) {
        if (stepCount == MAX_STEPS_PER_READ) {
          gapStart = null;
        } else {
          try (var _ = snapshot.startRead()) {
            iterator.next();
          }
          readPosition(key);
        }
      }
      return gapStart != null;
    }

    private boolean isBehind(byte[] key) {
      return storedKey != null && Arrays.compareUnsigned(storedKey, key) < 0;
    }

    private void seek(byte[] key) {
      try (var _ = snapshot.startRead()) {
        iterator.seek(key);
      }
      readPosition(key);
    }

    private void readPosition(byte[] start) {
      gapStart = start;
      storedKey = iterator.isValid() ? iterator.key() : null;
      try {
        if (storedKey == null) {
          iterator.status();
        }
      } catch (RocksDBException _) {
        // Too many tombstones, or a damaged block, which the point read then reports.
        gapStart = null;
      }
    }
  }
}
