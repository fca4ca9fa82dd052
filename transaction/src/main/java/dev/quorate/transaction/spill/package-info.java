/**
 * The row locks and writes that a large transaction has moved from the heap to disk. See
 * journal/spilled-transactions.md.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A key's lock is on disk before its holder leaves the key's entry in the lock table.
 *   <li>A rollback changes no record. It shortens the valid part of each earlier spill.
 *   <li>Nothing here survives its transaction or its process.
 * </ul>
 */
@NullMarked
package dev.quorate.transaction.spill;

import org.jspecify.annotations.NullMarked;
