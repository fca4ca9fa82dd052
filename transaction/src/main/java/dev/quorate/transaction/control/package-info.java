/**
 * How a statement waits, yields and is interrupted, and how much memory a transaction may take.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>In non-blocking mode nothing waits: the attempt ends with a {@code WouldBlockException}.
 *   <li>Only an interrupt comes from another thread than the transaction's.
 * </ul>
 */
package dev.quorate.transaction.control;
