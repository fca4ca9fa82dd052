package dev.quorate.transaction.cursors;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.versions.Overlay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The open cursors of one reader, and all else that holds native iterators for it. */
public final class OpenCursors {
  private static final int MAX_IDLE_RANGE_COUNT = 8;

  private final List<MergingCursor> cursors = new ArrayList<>(0);
  private final List<RangeReader> idleRanges = new ArrayList<>(0);
  private final List<ForkedReader> forks = new ArrayList<>(0);
  private final KeyReader owner;
  private final DiskPolicy policy;
  private long openedCount;

  public OpenCursors(KeyReader owner, DiskPolicy policy) {
    this.owner = owner;
    this.policy = policy;
  }

  KeyReader getOwner() {
    return owner;
  }

  /** Returns a cursor over {@code rows} alone, which is not validated. */
  public KeyCursor openStored(RowSnapshot rows, byte[] from, byte[] to, boolean reverse) {
    return new MergingCursor(
        startRange(rows, from, to, reverse), Overlay.EMPTY, Overlay.EMPTY, reverse, null, this);
  }

  /**
   * Returns the stored rows of a range, from the reader that last read its table if that is idle.
   */
  public RangeReader startRange(RowSnapshot rows, byte[] from, byte[] to, boolean reverse) {
    int index = idleRanges.size() - 1;
    while (index >= 0 && !idleRanges.get(index).hasSamePrefix(from)) {
      index--;
    }
    RangeReader range = index < 0 ? new RangeReader(from, policy) : idleRanges.remove(index);
    try {
      range.startRange(rows, from, to, reverse);
    } catch (RuntimeException | Error e) {
      // A step toward the range can meet an uncached block, and no list holds the reader now.
      range.close();
      throw e;
    }
    return range;
  }

  void endRange(RangeReader range) {
    range.endRange();
    idleRanges.add(range);
    if (idleRanges.size() > MAX_IDLE_RANGE_COUNT) {
      idleRanges.removeFirst().close();
    }
  }

  public ForkedReader addFork(ForkedReader fork) {
    forks.add(fork);
    return fork;
  }

  public void removeFork(ForkedReader fork) {
    forks.remove(fork);
  }

  /** Closes the forks and the idle iterators, which would keep old files of the row store alive. */
  public void endAttempt() {
    while (!forks.isEmpty()) {
      forks.getLast().close();
    }
    while (!idleRanges.isEmpty()) {
      idleRanges.removeLast().close();
    }
  }

  /** Registers {@code cursor}, and returns its number. */
  long add(MergingCursor cursor) {
    cursors.add(cursor);
    return openedCount++;
  }

  void remove(MergingCursor cursor) {
    cursors.remove(cursors.lastIndexOf(cursor));
  }

  /** Returns the end of an ascending cursor's range that contains {@code key}, or null. */
  public byte @Nullable [] findForwardScanEnd(byte[] key) {
    for (MergingCursor cursor : cursors) {
      byte[] end = cursor.findForwardScanEnd(key);
      if (end != null) {
        return end;
      }
    }
    return null;
  }

  public boolean isEmpty() {
    return cursors.isEmpty();
  }

  public long getNextNumber() {
    return openedCount;
  }

  /** Closes the cursors numbered {@code firstNumber} or higher, and ends the attempt. */
  public void closeFrom(long firstNumber) {
    while (!cursors.isEmpty() && cursors.getLast().getNumber() >= firstNumber) {
      cursors.getLast().close();
    }
    endAttempt();
  }
}
