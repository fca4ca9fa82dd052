package dev.quorate.storage.rows;

import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * A scan of one key range in RocksDB. Both bounds are given to RocksDB, so that it never crosses
 * the tombstones outside the range. Reading it while it is not on a row would crash the process.
 */
final class StoredIterator implements StoredCursor {
  private static final int COPY_BUFFER_BYTES = 256;

  private final RowSnapshot snapshot;
  private final ReadOptions readOptions;
  private final DiskPolicy policy;
  private final byte[] from;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final RocksIterator iterator;
  private final boolean reverse;

  // For short keys and values, because JNI allocates an array more slowly than Java does.
  private final byte[] keyBuffer = new byte[COPY_BUFFER_BYTES];
  private final byte[] valueBuffer = new byte[COPY_BUFFER_BYTES];

  private int keyLength;
  private boolean started;
  private boolean exhausted;

  /** Takes ownership of {@code readOptions}. */
  StoredIterator(
      RowSnapshot snapshot,
      RocksDB rocksDb,
      ReadOptions readOptions,
      DiskPolicy policy,
      byte[] from,
      byte[] to,
      boolean reverse) {
    this.snapshot = snapshot;
    this.readOptions = readOptions;
    this.policy = policy;
    this.from = from;
    this.reverse = reverse;
    exhausted = Arrays.compareUnsigned(from, to) >= 0;
    lowerBound = new Slice(from);
    upperBound = new Slice(to);
    iterator =
        rocksDb.newIterator(
            readOptions.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound));
    snapshot.getIteratorCount().incrementAndGet();
  }

  @Override
  public boolean next() {
    while (moveIterator()) {
      keyLength = iterator.key(keyBuffer);
      if (keyLength != BlockSeparators.ROW_KEY_BYTES
          || getValueLength() > COPY_BUFFER_BYTES
          || !BlockSeparators.isSeparatorRow(getKey(), getValue())) {
        return true;
      }
    }
    return false;
  }

  private boolean moveIterator() {
    if (exhausted) {
      return false;
    }
    try (var _ = snapshot.startRead()) {
      if (started && reverse) {
        iterator.prev();
      } else if (started) {
        iterator.next();
      } else if (reverse) {
        iterator.seekToLast();
      } else {
        iterator.seekToFirst();
      }
    }
    if (!iterator.isValid()) {
      exhausted = true;
      try {
        iterator.status();
      } catch (RocksDBException e) {
        endStep(false);
        throw snapshot.recordReadFailure(e, policy);
      }
    }
    endStep(true);
    return !exhausted;
  }

  private void endStep(boolean isHit) {
    if (!started) {
      started = true;
      snapshot.recordSeek(from, policy, isHit);
    }
  }

  @Override
  public byte[] getKey() {
    return keyLength <= keyBuffer.length ? Arrays.copyOf(keyBuffer, keyLength) : iterator.key();
  }

  @Override
  public int getValueLength() {
    return iterator.value(valueBuffer);
  }

  @Override
  public byte[] getValue() {
    int length = iterator.value(valueBuffer);
    return length <= valueBuffer.length ? Arrays.copyOf(valueBuffer, length) : iterator.value();
  }

  @Override
  public void close() {
    if (iterator.isOwningHandle()) {
      snapshot.getIteratorCount().decrementAndGet();
    }
    iterator.close();
    readOptions.close();
    lowerBound.close();
    upperBound.close();
  }
}
