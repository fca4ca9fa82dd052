package dev.quorate.sql.executor;

/** What is counted for a table or an index. */
public enum RelationCounter {
  /** For a table, only its sequential scans. */
  SCANS,
  READ_ROWS,
  /** The entries for which an index-only scan has fetched no row. */
  COVERED_ROWS,
  INSERTED_ROWS,
  UPDATED_ROWS,
  DELETED_ROWS
}
