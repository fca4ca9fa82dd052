package dev.quorate.replication.protocol;

import dev.quorate.replication.LogPosition;
import dev.quorate.replication.LogRange;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The term of every LSN in the log, as runs. Everything up to the base is committed and gone. */
final class TermIndex {
  private final TreeMap<Long, Long> termsByFirstLsn = new TreeMap<>();
  private LogPosition base;
  private long lastLsn;
  private long lastTerm;

  TermIndex(LogPosition base) {
    this.base = base;
    lastLsn = base.lsn();
    lastTerm = base.term();
    termsByFirstLsn.put(lastLsn, lastTerm);
  }

  LogPosition getBase() {
    return base;
  }

  LogPosition getEnd() {
    return new LogPosition(lastTerm, lastLsn);
  }

  long getLastLsn() {
    return lastLsn;
  }

  LogPosition getPosition(long lsn) {
    if (lsn < base.lsn() || lsn > lastLsn) {
      throw new IllegalStateException("LSN " + lsn + " is not in " + base + ".." + getEnd());
    }
    return new LogPosition(Objects.requireNonNull(termsByFirstLsn.floorEntry(lsn)).getValue(), lsn);
  }

  boolean contains(LogPosition position) {
    return position.lsn() >= base.lsn()
        && position.lsn() <= lastLsn
        && getPosition(position.lsn()).equals(position);
  }

  /** Returns true if the log contains {@code position} or has been trimmed past it. */
  boolean covers(LogPosition position) {
    return position.lsn() < base.lsn() || contains(position);
  }

  /**
   * Returns the highest LSN at which this log can equal one that contains {@code position}, up to
   * that position. The result is below the base if they must differ or end before it.
   */
  long findMatchBound(LogPosition position) {
    long bound = Math.min(position.lsn(), lastLsn);
    for (Map.Entry<Long, Long> run : termsByFirstLsn.headMap(bound, true).reversed().entrySet()) {
      if (run.getValue() <= position.term()) {
        break;
      }
      bound = run.getKey() - 1;
    }
    return bound;
  }

  void append(long term, long lsn) {
    if (lsn != lastLsn + 1 || term < lastTerm) {
      throw new IllegalStateException(new LogPosition(term, lsn) + " does not follow " + getEnd());
    }
    if (term != lastTerm) {
      termsByFirstLsn.put(lsn, term);
      lastTerm = term;
    }
    lastLsn = lsn;
  }

  /** Extends the last term through {@code range}. */
  void append(LogRange range) {
    append(range.term(), range.firstLsn());
    lastLsn = range.lastLsn();
  }

  void truncateAfter(long lsn) {
    lastTerm = getPosition(lsn).term();
    lastLsn = lsn;
    termsByFirstLsn.tailMap(lsn, false).clear();
  }

  void advanceBase(long lsn) {
    if (lsn > base.lsn()) {
      base = getPosition(lsn);
      termsByFirstLsn.headMap(lsn).clear();
      termsByFirstLsn.put(lsn, base.term());
    }
  }
}
