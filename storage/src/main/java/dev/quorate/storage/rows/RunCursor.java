package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Visits the newest entry of each key of a range in several runs, deletions included. It keeps no
 * reference to the runs, so each method takes the array that the constructor was given.
 */
final class RunCursor {
  private final SearchKey from;
  private final SearchKey to;
  private final int step;

  /** The runs that have more keys in the range, oldest first, and the next index in each. */
  private final int[] runNumbers;

  private final int[] indexes;
  private int runCount;

  /** The index in {@link #runNumbers} of the current entry's run. */
  private int current;

  /**
   * While one run supplies consecutive entries, the slot of the first entry of the others, which
   * follows the current one. Otherwise -1.
   */
  private int runnerUp = -1;

  /** Starts on the first entry. {@code runs} is ordered oldest first. */
  RunCursor(SortedRun[] runs, byte[] from, byte[] to, boolean reverse) {
    this.from = new SearchKey(from);
    this.to = new SearchKey(to);
    step = reverse ? -1 : 1;
    runNumbers = new int[runs.length];
    indexes = new int[runs.length];
    for (int runNumber = 0; runNumber < runs.length; runNumber++) {
      SortedRun run = runs[runNumber];
      keepIfInRange(
          run,
          runNumber,
          reverse ? run.findLowerBound(this.to) - 1 : run.findLowerBound(this.from));
    }
    selectCurrent(runs);
  }

  boolean hasEntry() {
    return runCount > 0;
  }

  byte[] getKey(SortedRun[] runs) {
    SortedRun run = runs[runNumbers[current]];
    return run.pages.getKey(run.getAddress(indexes[current]));
  }

  /** Returns null for a deletion. */
  byte @Nullable [] getValue(SortedRun[] runs) {
    return runs[runNumbers[current]].getValue(indexes[current]);
  }

  /** Returns 0 for a deletion. */
  int getValueLength(SortedRun[] runs) {
    SortedRun run = runs[runNumbers[current]];
    return Math.max(0, run.pages.getValueLength(run.getAddress(indexes[current])));
  }

  /** See {@link EntryPages#tryCopyPut}. */
  boolean tryCopyPut(SortedRun[] runs, ByteBuffer key, ByteBuffer value) {
    SortedRun run = runs[runNumbers[current]];
    return run.pages.tryCopyPut(run.getAddress(indexes[current]), key, value);
  }

  /** Returns a negative number if the entry comes before {@code key} in the scan's direction. */
  int compareTo(SortedRun[] runs, byte[] key) {
    SortedRun run = runs[runNumbers[current]];
    return step * Integer.signum(run.pages.compareKey(run.getAddress(indexes[current]), key));
  }

  void advance(SortedRun[] runs) {
    SortedRun currentRun = runs[runNumbers[current]];
    int currentIndex = indexes[current];
    if (runnerUp >= 0 && precedesRunnerUp(runs, currentRun, currentIndex + step)) {
      indexes[current] += step;
      return;
    }
    int previousRunNumber = runNumbers[current];
    int previousCount = runCount;
    runCount = 0;
    for (int slot = 0; slot < previousCount; slot++) {
      int runNumber = runNumbers[slot];
      int index = indexes[slot];
      if (slot == current || runs[runNumber].compare(index, currentRun, currentIndex) == 0) {
        keepIfInRange(runs[runNumber], runNumber, index + step);
      } else {
        keep(runNumber, index);
      }
    }
    selectCurrent(runs);
    runnerUp = -1;
    if (runCount > 2 && runNumbers[current] == previousRunNumber) {
      int slot = findFirstSlot(runs, current);
      runnerUp = compareSlots(runs, current, slot) < 0 ? slot : -1;
    }
  }

  private boolean precedesRunnerUp(SortedRun[] runs, SortedRun run, int index) {
    return index >= 0
        && index < run.size
        && step * run.compare(index, runs[runNumbers[runnerUp]], indexes[runnerUp]) < 0;
  }

  private void keepIfInRange(SortedRun run, int runNumber, int index) {
    if (index >= 0
        && index < run.size
        && (step > 0 ? run.compare(index, to) < 0 : run.compare(index, from) >= 0)) {
      keep(runNumber, index);
    }
  }

  private void keep(int runNumber, int index) {
    runNumbers[runCount] = runNumber;
    indexes[runCount++] = index;
  }

  private void selectCurrent(SortedRun[] runs) {
    current = findFirstSlot(runs, -1);
  }

  /** Returns the slot of the first entry outside {@code skippedSlot}, the newest of equal ones. */
  private int findFirstSlot(SortedRun[] runs, int skippedSlot) {
    int first = skippedSlot == 0 ? 1 : 0;
    for (int slot = first + 1; slot < runCount; slot++) {
      if (slot != skippedSlot && compareSlots(runs, slot, first) <= 0) {
        first = slot;
      }
    }
    return first;
  }

  private int compareSlots(SortedRun[] runs, int slot, int otherSlot) {
    return step
        * runs[runNumbers[slot]].compare(
            indexes[slot], runs[runNumbers[otherSlot]], indexes[otherSlot]);
  }
}
