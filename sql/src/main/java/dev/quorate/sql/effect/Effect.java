package dev.quorate.sql.effect;

/** One element of {@link PlanEffects}. It is never stored or sent to another node. */
public enum Effect {
  /** Reads a table, view or sequence, so its result depends on the snapshot. */
  READS_RELATIONS,
  WRITES_ROWS,
  /** Writes rows that its command tag does not count, as a data-modifying WITH does. */
  WRITES_UNCOUNTED_ROWS,
  CHANGES_SCHEMA,
  /** Excludes other writers from a row that exists, which a plain INSERT does not. */
  LOCKS_STORED_ROWS,
  /** Has FOR UPDATE or a weaker locking clause. */
  LOCKS_READ_ROWS,
  /** Shows in its row count whether a concurrent transaction inserted the same key. */
  REVEALS_INSERT_CONFLICT,
  /** Is LOCK TABLE in a mode that a snapshot cannot substitute for. */
  LOCKS_TABLES,
  /** Locks an advisory or idempotency key until the transaction ends. */
  TAKES_TRANSACTION_LOCK,
  /** Takes or releases a session-level advisory lock. */
  CHANGES_SESSION_LOCKS,
  /** Reads the position of a sequence. A replica has only the end of its reserved block. */
  READS_SEQUENCE,
  CHANGES_SEQUENCE,
  ASSIGNS_TRANSACTION_ID,
  CHANGES_SETTINGS,
  /** Calls a function that generates a random or clock value, which a replay must be supplied. */
  GENERATES_VALUES,
  /** Calls a volatile function that does more than generate a random or clock value. */
  CALLS_VOLATILE_FUNCTION,
  /** Calls a user's STABLE routine, whose queries use the statement's snapshot. */
  CALLS_STABLE_ROUTINE,
  /** Does something that a replay on the coordinator would neither repeat nor detect as changed. */
  PREVENTS_REPLAY,
  /** Does something that no rollback undoes, so it is not retried even if its reply is lost. */
  PREVENTS_RETRY,
  /** Commits parts of its work before its own transaction does. */
  COMMITS_IN_STEPS,
  /** Inspects the cluster or changes its membership or coordinator, which needs no transaction. */
  ADMINISTERS_CLUSTER,
  /** Describes the node that runs it. */
  READS_NODE_STATUS,
  /** Runs statements that are bound only at run time; see {@link PlanEffects#UNANALYZED}. */
  RUNS_UNANALYZED_CODE
}
