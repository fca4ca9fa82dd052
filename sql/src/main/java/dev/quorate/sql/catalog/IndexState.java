package dev.quorate.sql.catalog;

/** How far the entries of an index agree with what this release computes from its rows. */
public enum IndexState {
  TRUSTED,
  /**
   * A release with other function results may have written it, so entries may be stale or missing.
   * Queries ignore it.
   */
  UNVERIFIED,
  /**
   * Its entries were repaired, but it cannot be relied on, for example because it is unique and has
   * duplicates. The key of each further duplicate ends in its row's locator. Queries ignore it.
   */
  DEFECTIVE
}
