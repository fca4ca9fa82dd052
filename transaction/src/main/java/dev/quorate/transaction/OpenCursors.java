package dev.quorate.transaction;

import java.util.ArrayList;
import java.util.List;

/** The open cursors of one transaction, which hold native iterators. */
final class OpenCursors {
  private final List<MergingCursor> cursors = new ArrayList<>(0);
  private long openedCount;

  /** Registers {@code cursor}, and returns its number. */
  long add(MergingCursor cursor) {
    cursors.add(cursor);
    return openedCount++;
  }

  void remove(MergingCursor cursor) {
    cursors.remove(cursors.lastIndexOf(cursor));
  }

  boolean isEmpty() {
    return cursors.isEmpty();
  }

  long getNextNumber() {
    return openedCount;
  }

  /** Closes the cursors numbered {@code firstNumber} or higher. */
  void closeFrom(long firstNumber) {
    while (!cursors.isEmpty() && cursors.getLast().getNumber() >= firstNumber) {
      cursors.getLast().close();
    }
  }
}
