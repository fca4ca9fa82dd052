/**
 * An ordered key-value store with strictly serializable transactions, over the replicated log.
 *
 * <p>{@code Database} is one node's replica: it applies committed log events and serves read-only
 * transactions. {@link dev.quorate.transaction.Coordinator} runs the read-write transactions of one
 * term.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Commit order is log order, and every snapshot is a prefix of it.
 *   <li>Uncommitted writes never reach the row store. A {@code StorageLoader} commits its own.
 *   <li>Locks are released when the commit record is appended. A reply that depends on a commit
 *       that is not yet durable waits at {@link
 *       dev.quorate.transaction.Transaction#getReplyBarrier}.
 *   <li>Keys that start with a zero byte are reserved for this package.
 * </ul>
 */
package dev.quorate.transaction;
