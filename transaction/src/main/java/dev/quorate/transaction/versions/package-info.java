/**
 * The coordinator's recent commits, and the snapshots, read sets and write sets over them.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A snapshot is a view of the row store plus a prefix of the commits after it.
 *   <li>A snapshot moves only forward, and only if its recorded reads hold at the new position.
 *   <li>A key's uncommitted versions belong to the one transaction that holds its write lock.
 *   <li>A commit is pruned only when every view in use holds it or has been frozen.
 * </ul>
 */
package dev.quorate.transaction.versions;
