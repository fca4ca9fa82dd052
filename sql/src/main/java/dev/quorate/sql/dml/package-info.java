/**
 * INSERT, UPDATE, DELETE and MERGE, with the indexes and constraints that they maintain.
 *
 * <p>Constraints hold at every isolation level because they rest on locks, not on snapshots:
 *
 * <ul>
 *   <li>A writer locks a unique key, present or not, and checks its newest version.
 *   <li>The check of a deferrable unique key locks its value, and then counts its entries.
 *   <li>A referencing row holds key-share locks on the referenced row and key. Removing that key
 *       takes an exclusive lock, after which a scan at the newest commit shows every referencing
 *       row. The scan is repeated if one of them is gone once it is locked.
 *   <li>An index entry is written only under the lock of its row.
 * </ul>
 *
 * <p>Every row is written by a {@link dev.quorate.sql.dml.TableWriter}. The operators and writers
 * are immutable parts of shared plans.
 */
package dev.quorate.sql.dml;
