package dev.quorate.transaction;

/**
 * The filter of a scan, for validation. It is called until the transaction ends, sometimes under
 * the commit mutex, so it must be deterministic, cheap, and must not use the transaction. An
 * exception counts as a match.
 */
@FunctionalInterface
public interface RowPredicate {
  boolean matches(byte[] key, byte[] value);

  /** Returns the heap that the predicate keeps reachable, beyond a few small objects. */
  default long estimateBytes() {
    return 0;
  }
}
