package dev.quorate.storage.rows;

import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * A scan of one key range. Both bounds are given to RocksDB, so that it never crosses the
 * tombstones outside the range.
 */
public final class RowIterator implements AutoCloseable {
  private final RowSnapshot snapshot;
  private final ReadOptions readOptions;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final RocksIterator iterator;
  private final boolean reverse;
  private boolean started;
  private boolean exhausted;
  private boolean positioned;
  private boolean closed;

  RowIterator(
      RowSnapshot snapshot,
      RocksDB rocksDb,
      ReadOptions readOptions,
      byte[] from,
      byte[] to,
      boolean reverse) {
    snapshot.retain();
    this.snapshot = snapshot;
    this.readOptions = readOptions;
    this.reverse = reverse;
    exhausted = Arrays.compareUnsigned(from, to) >= 0;
    lowerBound = new Slice(from);
    upperBound = new Slice(to);
    iterator =
        rocksDb.newIterator(
            readOptions.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound));
  }

  /** Moves to the next row, or to the first on the first call; returns false at the end. */
  public boolean next() {
    if (exhausted) {
      return false;
    }
    if (!started && reverse) {
      iterator.seekToLast();
    } else if (!started) {
      iterator.seekToFirst();
    } else if (reverse) {
      iterator.prev();
    } else {
      iterator.next();
    }
    started = true;
    positioned = iterator.isValid();
    if (!positioned) {
      exhausted = true;
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw snapshot.recordReadFailure(e);
      }
    }
    return positioned;
  }

  public byte[] getKey() {
    checkPositioned();
    return iterator.key();
  }

  public byte[] getValue() {
    checkPositioned();
    return iterator.value();
  }

  /** Reading an invalid native iterator would crash the process. */
  private void checkPositioned() {
    if (!positioned) {
      throw new IllegalStateException("the iterator is not on a row");
    }
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    exhausted = true;
    positioned = false;
    iterator.close();
    readOptions.close();
    lowerBound.close();
    upperBound.close();
    snapshot.close();
  }
}
