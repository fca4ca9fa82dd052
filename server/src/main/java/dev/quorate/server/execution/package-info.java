/**
 * The one path by which a session's statements run in a transaction. A session sends a {@link
 * dev.quorate.server.execution.Request} to a {@link dev.quorate.server.execution.Backend} and gets
 * a {@link dev.quorate.server.execution.Reply}, whether the transaction is on its own node or,
 * through forwarding, on the coordinator.
 *
 * <p>Invariants: a backend has at most one request outstanding; nothing commits except by an
 * explicit commit request; and no reply leaves before the transaction's reply barrier, unless the
 * session has promised to hold it until the commit succeeds.
 */
package dev.quorate.server.execution;
