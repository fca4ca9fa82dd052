package dev.quorate.replication;

/** The status that every log event carries. The ordinal is part of the disk and peer formats. */
public enum EventStatus {
  /** Row changes, or a rollback to a savepoint, of a transaction that is still undecided. */
  ACTIVE,
  /** The commit record of a transaction. */
  COMMITTED,
  /** The abort record of a transaction. */
  ABORTED,
  /** The first event of a term. It aborts every transaction that is undecided before it. */
  OPENING,
  /** A change of the cluster's membership. */
  CONFIGURATION
}
