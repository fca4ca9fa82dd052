/**
 * The implementations of {@code Transaction}. {@code Database} is one node's replica: it applies
 * committed log events and serves read-only transactions. {@code Coordinator} runs the read-write
 * transactions of one term.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Validation, the assignment of a sequence number and the log append are one atomic step.
 *   <li>A coordinator's state is speculative, and is dropped when its term ends.
 *   <li>No other package of this module depends on this one.
 * </ul>
 */
package dev.quorate.transaction.engine;
