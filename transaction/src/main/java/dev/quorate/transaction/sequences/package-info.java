/**
 * Sequence values, reserved in logged blocks.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A new term starts after the end of the last logged block, so no value is returned twice.
 *   <li>A reply that reveals a value waits until its block is durable.
 * </ul>
 */
package dev.quorate.transaction.sequences;
