package dev.quorate.transaction.cursors;

import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.versions.Overlay;
import dev.quorate.transaction.versions.RangeRead;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges a transaction's own writes, recent commits and stored rows, in that order of priority. */
public final class MergingCursor implements KeyCursor {
  private final RangeReader storedRows;
  private final Overlay recentCommits;
  private final Overlay ownWrites;
  private final boolean reverse;
  private final @Nullable RangeRead read;
  private final KeyReader owner;
  private final OpenCursors openCursors;
  private final long number;

  // The head of each source. The stored rows advance lazily, since a step can cross many
  // tombstones and LIMIT may not need it.
  private byte @Nullable [] storedKey;
  private boolean storedKeyConsumed = true;
  private @Nullable Change recentVersion;
  private @Nullable Change ownVersion;

  /** Whether the current row is that of {@link #storedRows}, and {@link #key} is not set. */
  private boolean isKeyDeferred;

  private byte @Nullable [] key;
  private byte @Nullable [] value;
  private boolean exhausted;
  private boolean closed;

  public MergingCursor(
      RangeReader storedRows,
      Overlay recentCommits,
      Overlay ownWrites,
      boolean reverse,
      @Nullable RangeRead read,
      OpenCursors openCursors) {
    this.storedRows = storedRows;
    this.recentCommits = recentCommits;
    this.ownWrites = ownWrites;
    this.reverse = reverse;
    this.read = read;
    this.owner = openCursors.getOwner();
    this.openCursors = openCursors;
    try {
      recentVersion = recentCommits.next();
      ownVersion = ownWrites.next();
    } catch (RuntimeException | Error e) {
      // Spilled writes can need the disk, and no list holds the range's iterator yet.
      storedRows.close();
      throw e;
    }
    number = openCursors.add(this);
  }

  byte @Nullable [] findForwardScanEnd(byte[] candidate) {
    return reverse ? null : storedRows.findEndAfter(candidate);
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
      owner.countWork(1);
      if (storedKeyConsumed && recentVersion == null && ownVersion == null) {
        return nextStored();
      }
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

  /** With no other source left, a key is copied from the row store only if it is asked for. */
  private boolean nextStored() {
    value = null;
    // If the step fails, the whole range stays validated, since the last key is no longer known.
    exhausted = true;
    isKeyDeferred = storedRows.next();
    exhausted = !isKeyDeferred;
    if (exhausted) {
      close();
    }
    return isKeyDeferred;
  }

  /** Moves every source past {@code nextKey}; returns false if the key is deleted. */
  private boolean consume(byte[] nextKey) {
    Change version = null;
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

  private byte @Nullable [] getFirst(byte @Nullable [] candidate, @Nullable Change version) {
    if (version == null || candidate == null) {
      return version == null ? candidate : version.key();
    }
    return (Arrays.compareUnsigned(version.key(), candidate) < 0) != reverse
        ? version.key()
        : candidate;
  }

  @Override
  public byte[] getKey() {
    return isKeyDeferred ? storedRows.getKey() : Objects.requireNonNull(key);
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
    if (read != null && !exhausted) {
      read.shrinkTo(isKeyDeferred ? storedRows.getKey() : key, reverse);
    }
    openCursors.endRange(storedRows);
    openCursors.remove(this);
  }
}
