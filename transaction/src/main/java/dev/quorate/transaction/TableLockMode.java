package dev.quorate.transaction;

/** The uses of a table. The last two advance the snapshot to the newest commit. */
public enum TableLockMode {
  /** Takes no lock. A writer fails validation if the table was altered after it read it. */
  READ,
  /** Locks or writes rows. Conflicts with {@link #SHARE} and {@link #EXCLUSIVE}. */
  WRITE,
  /** Keeps writers out, as for an index build. */
  SHARE,
  /** Alters, truncates or drops the table. */
  EXCLUSIVE
}
