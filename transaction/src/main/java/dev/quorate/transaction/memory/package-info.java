/**
 * The one budget for all memory that clients can make a process hold. See journal/memory-budget.md.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A consumer reserves memory only past a small allowance, so a short statement or transaction
 *       writes no shared state and is never refused.
 *   <li>A request never waits. It is granted, possibly by shedding larger consumers, or gets 53200.
 *   <li>No consumer is called while the budget's lock is held.
 * </ul>
 */
package dev.quorate.transaction.memory;
