package dev.quorate.cluster.faults;

/** The clients of a run. By default, all groups before {@link #IMPLICIT_BLOCKS} run together. */
enum ClientGroup {
  /** Writers and readers of contended lists, on each node and through the wrapper. */
  LISTS,
  /** On each node, the clients of locks, constraints, DDL, session state and timeouts. */
  FEATURES,
  /** One conflict-free client for each {@link Probe}, on each node and through the wrapper. */
  PROBES,
  /** Most of the transactions: lists and {@link ShipmentTransactions}, at a fixed rate. */
  LOAD,
  /** On each node, a writer, and transactions that run a {@link RevealingStatement} and abort. */
  REVEALERS,
  /** On each node, a {@link JobClient}, and a writer that sends cancel requests. */
  JOBS,
  /** On each node, a writer that appends through a PL/pgSQL function and a trigger. */
  ROUTINES,
  /** Clients of lists and a probe, with the wrapper's defaults, which keep off the coordinator. */
  AVOIDERS,
  /** On each node, several instances of {@link ImplicitBlockClient}. */
  IMPLICIT_BLOCKS,
  /** A {@link SlotFollower}. */
  SLOT,
  /** A {@link SubscriptionClient}, which needs PostgreSQL's programs. */
  SUBSCRIPTION
}
