package dev.quorate.storage.rows;

import org.jspecify.annotations.Nullable;

/** A scan of one key range, which merges the write buffer's entries with RocksDB's rows. */
public final class RowIterator implements AutoCloseable {
  /** The time to step over a few hundred tombstones. */
  private static final long SLOW_SEEK_NANOS = 100_000;

  private enum Position {
    BEFORE_FIRST,
    BUFFERED,
    STORED,
    AFTER_LAST,
    FAILED,
    CLOSED
  }

  private final RowSnapshot snapshot;
  private final RunCursor buffered;
  private final StoredIterator stored;
  private final byte[] from;
  private final byte[] to;
  private final boolean reverse;

  private Position position = Position.BEFORE_FIRST;

  /** The key that {@link #stored} is on, or null at its end or if the key has not been copied. */
  private byte @Nullable [] storedKey;

  private boolean storedKeyConsumed = true;

  RowIterator(
      RowSnapshot snapshot,
      RunCursor buffered,
      StoredIterator stored,
      byte[] from,
      byte[] to,
      boolean reverse) {
    snapshot.retain();
    this.snapshot = snapshot;
    this.buffered = buffered;
    this.stored = stored;
    this.from = from;
    this.to = to;
    this.reverse = reverse;
  }

  /** Moves to the next row, or to the first on the first call; returns false at the end. */
  public boolean next() {
    return switch (position) {
      case BEFORE_FIRST -> reverse ? findRow() : findFirstRow();
      case BUFFERED -> {
        buffered.advance();
        yield findRow();
      }
      case STORED -> findRow();
      case AFTER_LAST, CLOSED -> false;
      case FAILED -> throw new IllegalStateException("an earlier step of the iterator failed");
    };
  }

  private boolean findFirstRow() {
    long startNanos = System.nanoTime();
    boolean found = findRow();
    if (System.nanoTime() - startNanos >= SLOW_SEEK_NANOS) {
      snapshot.recordEmptyPrefix(from, found ? getKey() : to);
    }
    return found;
  }

  private boolean findRow() {
    // Stays so if the read throws.
    position = Position.FAILED;
    while (true) {
      if (storedKeyConsumed && !buffered.hasEntry()) {
        // With nothing to compare it to, the key is copied only if it is asked for.
        storedKey = null;
        position = stored.next() ? Position.STORED : Position.AFTER_LAST;
        return position == Position.STORED;
      }
      if (storedKeyConsumed) {
        storedKey = stored.next() ? stored.getKey() : null;
      }
      int order = !buffered.hasEntry() ? 1 : storedKey == null ? -1 : buffered.compareTo(storedKey);
      storedKeyConsumed = order >= 0;
      if (order > 0) {
        position = storedKey == null ? Position.AFTER_LAST : Position.STORED;
        return storedKey != null;
      }
      if (!buffered.isDeletion()) {
        position = Position.BUFFERED;
        return true;
      }
      buffered.advance();
    }
  }

  public byte[] getKey() {
    if (!isOnStoredRow()) {
      return buffered.getKey();
    }
    return storedKey != null ? storedKey : stored.getKey();
  }

  public byte[] getValue() {
    return isOnStoredRow() ? stored.getValue() : buffered.getValue();
  }

  private boolean isOnStoredRow() {
    if (position != Position.STORED && position != Position.BUFFERED) {
      throw new IllegalStateException("the iterator is not on a row");
    }
    return position == Position.STORED;
  }

  @Override
  public void close() {
    if (position != Position.CLOSED) {
      position = Position.CLOSED;
      stored.close();
      snapshot.close();
    }
  }
}
