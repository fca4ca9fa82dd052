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
  /** The time to step over a few hundred tombstones. */
  private static final long SLOW_SEEK_NANOS = 100_000;

  private static final int COPY_BUFFER_BYTES = 256;

  private final RowSnapshot snapshot;
  private final byte[] from;
  private final byte[] to;
  private final ReadOptions readOptions;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final RocksIterator iterator;
  private final boolean reverse;

  /** Receives short keys and values, because JNI allocates an array more slowly than Java does. */
  private final byte[] copyBuffer = new byte[COPY_BUFFER_BYTES];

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
    this.from = from;
    this.to = to;
    byte[] start = snapshot.skipEmptyPrefix(from);
    exhausted = Arrays.compareUnsigned(start, to) >= 0;
    lowerBound = new Slice(start);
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
    if (!started) {
      started = true;
      return seekFirstRow();
    }
    if (reverse) {
      iterator.prev();
    } else {
      iterator.next();
    }
    return checkPosition();
  }

  private boolean seekFirstRow() {
    if (reverse) {
      iterator.seekToLast();
      return checkPosition();
    }
    long startNanos = System.nanoTime();
    iterator.seekToFirst();
    boolean found = checkPosition();
    if (System.nanoTime() - startNanos >= SLOW_SEEK_NANOS) {
      snapshot.recordEmptyPrefix(from, found ? iterator.key() : to);
    }
    return found;
  }

  private boolean checkPosition() {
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
    requireRow();
    int length = iterator.key(copyBuffer);
    return length <= copyBuffer.length ? Arrays.copyOf(copyBuffer, length) : iterator.key();
  }

  public byte[] getValue() {
    requireRow();
    int length = iterator.value(copyBuffer);
    return length <= copyBuffer.length ? Arrays.copyOf(copyBuffer, length) : iterator.value();
  }

  /** Reading an invalid native iterator would crash the process. */
  private void requireRow() {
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
