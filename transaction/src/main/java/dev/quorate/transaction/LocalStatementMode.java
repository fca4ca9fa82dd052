package dev.quorate.transaction;

/** What a {@link LocalTransaction} that runs one READ COMMITTED statement may wait for. */
public enum LocalStatementMode {
  /** It waits for a read index, so the reply of a query is final. */
  CURRENT,
  /** It reads what the replica has applied, which the coordinator must then validate. */
  APPLIED,
  /** The same, but it fails instead of waiting, since its client's transaction holds locks. */
  CACHED
}
