/**
 * Migrates stored results of expressions, which an earlier release may have computed differently:
 * the entries of expression and partial indexes, and generated columns.
 *
 * <p>Invariants: differences are found in a snapshot, with no locks, and each is checked again and
 * repaired in a transaction of its own, under its row's lock. No row is deleted. Progress is stored
 * for each index and table, and a new coordinator repeats an unfinished one. See
 * journal/stale-indexes.md.
 */
@NullMarked
package dev.quorate.sql.upgrade;

import org.jspecify.annotations.NullMarked;
