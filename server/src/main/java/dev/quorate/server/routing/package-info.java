/**
 * Decides where each statement of a session runs, and whether its transaction committed. {@link
 * dev.quorate.server.routing.RoutedTransaction} chooses between this node and the coordinator, and
 * {@code CoordinatorLink} carries the coordinator's part through lost channels and failovers. The
 * package has no thread, socket or clock of its own, so a simulator can drive it.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A transaction commits only on a coordinator that has reproduced every reply that its client
 *       saw. Local execution is a prediction; it decides nothing.
 *   <li>A local reply comes from one quorum-confirmed snapshot and the transaction's own writes.
 *   <li>This node knows a transaction's ID before it sends anything that could commit. It sends the
 *       transaction again, under a new ID, only when the old ID can never commit.
 *   <li>An unknown outcome is never reported with a retryable code.
 * </ul>
 */
package dev.quorate.server.routing;
