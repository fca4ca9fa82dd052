package dev.quorate.transaction;

/**
 * The uses of a table. All but {@link #READ} conflict as PostgreSQL's table locks do, and those
 * from {@link #SHARE} on advance the snapshot to the newest commit.
 */
public enum TableLockMode {
  /** Takes no lock. A writer fails validation if the table was altered after it read it. */
  READ,

  ACCESS_SHARE,
  ROW_SHARE,

  /** Locks or writes rows: ROW EXCLUSIVE. */
  WRITE,

  SHARE_UPDATE_EXCLUSIVE,

  /** Keeps writers out, as for an index build. */
  SHARE,

  SHARE_ROW_EXCLUSIVE,

  /** PostgreSQL's EXCLUSIVE, which admits only {@link #ACCESS_SHARE}. */
  ROW_ACCESS_EXCLUSIVE,

  /** Alters, truncates or drops the table: ACCESS EXCLUSIVE. */
  EXCLUSIVE
}
