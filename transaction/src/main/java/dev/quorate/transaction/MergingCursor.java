package dev.quorate.transaction;

import dev.quorate.storage.rows.RowIterator;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges a transaction's own writes, recent commits and stored rows, in that order of priority. */
final class MergingCursor implements KeyCursor {
  private final RowIterator storedRows;
  private final Overlay recentCommits;
  private final Overlay ownWrites;
  private final boolean reverse;
  private final @Nullable RangeRead read;
  private final StatementControl control;
  private final OpenCursors openCursors;
  private final long number;

  // The head of each source. The stored rows advance lazily, since a step can cross many
  // tombstones and LIMIT may not need it.
  private byte @Nullable [] storedKey;
  private boolean storedKeyConsumed = true;
  private @Nullable Version recentVersion;
  private @Nullable Version ownVersion;

  private byte @Nullable [] key;
  private byte @Nullable [] value;
  private boolean exhausted;
  private boolean closed;

  MergingCursor(
      RowIterator storedRows,
      Overlay recentCommits,
      Overlay ownWrites,
      boolean reverse,
      @Nullable RangeRead read,
      StatementControl control,
      OpenCursors openCursors) {
    this.storedRows = storedRows;
    this.recentCommits = recentCommits;
    this.ownWrites = ownWrites;
    this.reverse = reverse;
    this.read = read;
    this.control = control;
    this.openCursors = openCursors;
    recentVersion = recentCommits.next();
    ownVersion = ownWrites.next();
    number = openCursors.add(this);
  }

  long getNumber() {
    return number;
  }

  @Override
  public boolean next() {
    if (closed && !exhausted) {
      throw new IllegalStateException("the cursor is closed");
    }
    while (!exhausted) {
      control.countWork(1);
      if (storedKeyConsumed) {
        storedKey = storedRows.next() ? storedRows.getKey() : null;
        storedKeyConsumed = false;
      }
      byte[] nextKey = getFirst(getFirst(storedKey, recentVersion), ownVersion);
      if (nextKey == null) {
        exhausted = true;
        close();
      } else if (consume(nextKey)) {
        return true;
      }
    }
    return false;
  }

  /** Moves every source past {@code nextKey}; returns false if the key is deleted. */
  private boolean consume(byte[] nextKey) {
    Version version = null;
    if (recentVersion != null && Arrays.equals(recentVersion.key(), nextKey)) {
      version = recentVersion;
      recentVersion = recentCommits.next();
    }
    if (ownVersion != null && Arrays.equals(ownVersion.key(), nextKey)) {
      version = ownVersion;
      ownVersion = ownWrites.next();
    }
    storedKeyConsumed = Arrays.equals(storedKey, nextKey);
    key = nextKey;
    value = version == null ? null : version.value();
    return version == null || value != null;
  }

  private byte @Nullable [] getFirst(byte @Nullable [] candidate, @Nullable Version version) {
    if (version == null || candidate == null) {
      return version == null ? candidate : version.key();
    }
    return (Arrays.compareUnsigned(version.key(), candidate) < 0) != reverse
        ? version.key()
        : candidate;
  }

  @Override
  public byte[] getKey() {
    return Objects.requireNonNull(key);
  }

  @Override
  public byte[] getValue() {
    if (value == null) {
      value = storedRows.getValue();
    }
    return value;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    storedRows.close();
    openCursors.remove(this);
    if (read != null && !exhausted) {
      read.shrinkTo(key, reverse);
    }
  }
}
