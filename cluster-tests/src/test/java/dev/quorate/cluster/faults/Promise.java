package dev.quorate.cluster.faults;

/** What the documentation promises to clients. Each constant is one check. */
enum Promise {
  /** Every write of an acknowledged commit is in the final state. */
  DURABILITY,
  /** A minority answers no read or write, and nothing commits while three disks cannot sync. */
  QUORUM,
  /** Neither a reader nor the final state has part of a transaction. */
  ATOMICITY,
  /** A transaction that was rolled back or refused, as with 40001, leaves nothing. */
  NO_ABORTED_WRITE,
  /** No reply, even of a transaction that later aborts, depends on a commit that is not durable. */
  NO_REVEALED_LOST_COMMIT,
  /** No statement, autocommit included, takes effect twice. */
  EXACTLY_ONCE,
  /** A read is a prefix of the final list, followed by the reader's own appends. */
  SINGLE_ORDER,
  /** A read sees every commit that was acknowledged before its transaction began. */
  NO_STALE_READ,
  /** A read sees everything that an earlier read saw, on any node. */
  NO_BACKWARD_READ,
  /** Dependencies and real-time order form no cycle. */
  STRICT_SERIALIZABILITY,
  /** All nodes give one outcome for a transaction ID, and the data agrees with it. */
  SINGLE_OUTCOME,
  /** An idempotency key commits at most once, and its status is true on every node. */
  IDEMPOTENCY,
  /** A sequence never returns a value twice. */
  UNIQUE_SEQUENCE_VALUES,
  /** Sequence values that are drawn under a row's lock follow the order of that lock. */
  SEQUENCE_ORDER,
  /** Row locks, with SKIP LOCKED too, and advisory locks prevent lost updates at READ COMMITTED. */
  MUTUAL_EXCLUSION,
  /** Unique and foreign keys hold, and an index agrees with its table. */
  INTEGRITY,
  /** No reader sees part of a transaction that changes the schema. */
  ATOMIC_DDL,
  /** A session keeps its settings, prepared statements, temporary tables and held cursors. */
  SESSION_STATE,
  /** A slot sends whole transactions in commit order, with no gap, and none before its start. */
  STREAM_ORDER,
  /** A subscription applies each of the publisher's transactions once, whole and in order. */
  SUBSCRIPTION_EXACTLY_ONCE,
  /** A node without a quorum answers with an error 5 s after it notices. */
  BOUNDED_WAIT,
  /** With at most two faulty nodes, no client of another node or of the wrapper waits over 3 s. */
  WRITE_AVAILABILITY,
  /** A transaction with no conflict gets 40001 only once for each unplanned change of term. */
  NO_NEEDLESS_ABORT,
  /** A session on a healthy node stays open and gets only the documented errors. */
  SESSION_SURVIVAL,
  /**
   * No election happens without a fault, nor after a clock jump, a follower's failure, or a disk
   * stall of 2 s that blocks no write for {@link AvailabilityChecker#MIN_BLOCKED_WRITE}.
   */
  NO_NEEDLESS_ELECTION,
  /** The other nodes go on committing while one or two followers are stalled, paused or cut off. */
  NO_WAIT_FOR_FOLLOWERS,
  /** The clients of a fixed rate reach half of it, so that the other checks hold under load. */
  OFFERED_LOAD
}
