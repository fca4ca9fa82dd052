/**
 * An ordered key-value store with strictly serializable transactions, over the replicated log.
 *
 * <p>This package is the API, and depends on none of its subpackages. {@code engine} implements it
 * with {@code sequences} and {@code cursors}, over {@code versions}, over {@code locks} and {@code
 * apply}, over {@code control}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Commit order is log order, and every snapshot is a prefix of it.
 *   <li>Uncommitted writes never reach the row store. A {@code StorageLoader} commits its own.
 *   <li>Locks are released when the commit record is appended. A reply that depends on a commit
 *       that is not yet durable waits at {@link
 *       dev.quorate.transaction.StatementOperations#getReplyBarrier}.
 *   <li>Keys that start with a zero byte are reserved for this module.
 * </ul>
 */
package dev.quorate.transaction;
