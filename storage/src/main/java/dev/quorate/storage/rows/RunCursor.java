package dev.quorate.storage.rows;

/** Visits the newest entry of each key of a range in several runs, deletions included. */
final class RunCursor {
  private final SearchKey from;
  private final SearchKey to;
  private final int step;

  /** The runs that have more keys in the range, oldest first, and the next index in each. */
  private final SortedRun[] runs;

  private final int[] indexes;
  private int runCount;

  /** The index in {@link #runs} of the current entry's run. */
  private int current;

  /** Starts on the first entry. {@code allRuns} is ordered oldest first. */
  RunCursor(SortedRun[] allRuns, byte[] from, byte[] to, boolean reverse) {
    this.from = new SearchKey(from);
    this.to = new SearchKey(to);
    step = reverse ? -1 : 1;
    runs = new SortedRun[allRuns.length];
    indexes = new int[allRuns.length];
    for (SortedRun run : allRuns) {
      keepIfInRange(run, reverse ? run.findLowerBound(this.to) - 1 : run.findLowerBound(this.from));
    }
    selectCurrent();
  }

  boolean hasEntry() {
    return runCount > 0;
  }

  boolean isDeletion() {
    return runs[current].pages.isDeletion(getAddress());
  }

  byte[] getKey() {
    return runs[current].pages.getKey(getAddress());
  }

  /** Returns the value of an entry that is not a deletion. */
  byte[] getValue() {
    return runs[current].pages.getValue(getAddress());
  }

  /** Returns a negative number if the entry comes before {@code key} in the scan's direction. */
  int compareTo(byte[] key) {
    return step * Integer.signum(runs[current].pages.compareKey(getAddress(), key));
  }

  void advance() {
    SortedRun currentRun = runs[current];
    int currentIndex = indexes[current];
    int previousCount = runCount;
    runCount = 0;
    for (int number = 0; number < previousCount; number++) {
      SortedRun run = runs[number];
      int index = indexes[number];
      if (number == current || run.compare(index, currentRun, currentIndex) == 0) {
        keepIfInRange(run, index + step);
      } else {
        keep(run, index);
      }
    }
    selectCurrent();
  }

  private long getAddress() {
    return runs[current].getAddress(indexes[current]);
  }

  private void keepIfInRange(SortedRun run, int index) {
    if (index >= 0
        && index < run.size
        && (step > 0 ? run.compare(index, to) < 0 : run.compare(index, from) >= 0)) {
      keep(run, index);
    }
  }

  private void keep(SortedRun run, int index) {
    runs[runCount] = run;
    indexes[runCount++] = index;
  }

  private void selectCurrent() {
    current = 0;
    for (int number = 1; number < runCount; number++) {
      if (step * runs[number].compare(indexes[number], runs[current], indexes[current]) <= 0) {
        current = number;
      }
    }
  }
}
