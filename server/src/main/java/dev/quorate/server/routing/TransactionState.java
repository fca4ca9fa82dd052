package dev.quorate.server.routing;

import dev.quorate.server.execution.Reply;

/**
 * The state of a {@link RoutedTransaction}, with the data that only that state has.
 *
 * <pre>
 * IDLE  --> Reading | Local | FORWARDED   the route of the first request
 * IDLE  --> ReadCommitted                 the same, in place of Local
 * Local --> FORWARDED                     a hand-over
 * Local --> Reading                       a failed hand-over, before any write
 * Local --> Failed --> FORWARDED          a failure to take the deferred locks
 * any   --> COMMITTING --> IDLE           a commit that needs the coordinator
 * any   --> IDLE                          any other end
 * </pre>
 */
sealed interface TransactionState {
  /** The states without data. */
  enum Plain implements TransactionState {
    IDLE,
    /** Each request goes to the coordinator. */
    FORWARDED,
    COMMITTING
  }

  /** Statements read this node's replica, and cannot write. */
  record Reading(ReplicaExecution execution) implements TransactionState {}

  /** Statements run on this node's replica, and reach the coordinator later, by replay. */
  record Local(LocalExecution execution) implements TransactionState {}

  /** Each statement may run on this node's replica, but takes its locks before it replies. */
  record ReadCommitted(ReadCommittedExecution execution) implements TransactionState {}

  /** A replay has failed while no request was waiting, so the next one gets {@code reply}. */
  record Failed(Reply reply) implements TransactionState {}
}
