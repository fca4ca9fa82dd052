package dev.quorate.transaction;

/** How another transaction has used a key between a local statement's snapshot and its replay. */
public enum LockContention {
  /** It may have held the key's lock. */
  POSSIBLE,
  /** It has held the lock of a key that the statement found absent. */
  INSERTION_RACE
}
