/**
 * Ordered scans that merge stored rows with recent commits and a transaction's own writes.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every native iterator belongs to an {@code OpenCursors}, which closes it at the latest with
 *       its transaction.
 *   <li>A cursor's recorded range covers every key that it has returned.
 * </ul>
 */
package dev.quorate.transaction.cursors;
