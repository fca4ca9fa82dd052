package dev.quorate.replication;

/**
 * The identity of a log event. Two logs that contain the same position are equal up to it. The
 * order is the election's ranking: by term, then by LSN, never by length alone.
 */
public record LogPosition(long term, long lsn) implements Comparable<LogPosition> {
  /** The position before the first event. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  /** The highest position that can be encoded. */
  public static final LogPosition MAX =
      new LogPosition(TransactionIds.MAX_TERM, Long.MAX_VALUE - 1);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(lsn, other.lsn);
  }

  @Override
  public String toString() {
    return term + ":" + lsn;
  }
}
