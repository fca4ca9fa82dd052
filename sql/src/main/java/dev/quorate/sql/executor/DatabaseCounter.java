package dev.quorate.sql.executor;

/** What is counted for a database, besides the accesses to its relations. */
public enum DatabaseCounter {
  COMMITS,
  ROLLBACKS,
  DEADLOCKS,
  SESSIONS,
  ACTIVE_NANOS,
  TEMPORARY_FILES,
  TEMPORARY_BYTES
}
