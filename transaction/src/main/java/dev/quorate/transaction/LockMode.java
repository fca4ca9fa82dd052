package dev.quorate.transaction;

/** Row lock modes, weakest first, with the conflicts of PostgreSQL's. */
public enum LockMode {
  /** FOR KEY SHARE, and a foreign key's check of the referenced key. */
  KEY_SHARE,
  /** FOR SHARE. */
  SHARE,
  /** FOR NO KEY UPDATE, an insertion, and an update that keeps the referenced keys. */
  UPDATE,
  /** FOR UPDATE, a deletion, and an update of a referenced key. */
  EXCLUSIVE
}
