/**
 * Logical replication slots: their replicated state, and the decoding of the log into {@code
 * pgoutput} messages. See docs/logical-replication.md.
 *
 * <p>Invariants: only applied events are decoded, so every transaction that is sent is committed on
 * a quorum. A position has the same meaning on every node. The coordinator changes a slot only by
 * compare-and-set. No consumer makes a commit or the applier wait.
 */
package dev.quorate.server.logical;
