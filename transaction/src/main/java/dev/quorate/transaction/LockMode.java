package dev.quorate.transaction;

/** The lock modes of a key. The first four are PostgreSQL's row locks, weakest first. */
public enum LockMode {
  /** FOR KEY SHARE, and a foreign key's check of the referenced key. */
  KEY_SHARE,
  /** FOR SHARE. */
  SHARE,
  /** FOR NO KEY UPDATE, an insertion, and an update that keeps the referenced keys. */
  UPDATE,
  /** FOR UPDATE, a deletion, and an update of a referenced key. */
  EXCLUSIVE,

  /** For a key that is no row: shared, and queued behind a waiting {@link #EXCLUSIVE} request. */
  FAIR_SHARE
}
