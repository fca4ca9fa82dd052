package dev.quorate.server.logical;

/**
 * Maps the log to {@code pg_lsn} values, which are called positions here. The upper bits of a
 * position are the LSN of an event, so it is the same on every node. The lower bits number the
 * changes of that event.
 */
final class Positions {
  private static final int OFFSET_BITS = 16;
  private static final int COMMIT_OFFSET = (1 << OFFSET_BITS) - 8;

  private Positions() {}

  static long ofChange(long lsn, int changeIndex) {
    return lsn << OFFSET_BITS | Math.min(changeIndex + 1, COMMIT_OFFSET - 1);
  }

  /** A stream has the transactions whose commit position is at least its start position. */
  static long ofCommit(long lsn) {
    return lsn << OFFSET_BITS | COMMIT_OFFSET;
  }

  static long afterEvent(long lsn) {
    return (lsn + 1) << OFFSET_BITS;
  }
}
