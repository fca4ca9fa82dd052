/**
 * Runs subscriptions on the coordinator: copies tables from a publisher, and applies its stream.
 *
 * <ul>
 *   <li>Rows commit together with the position that covers them, and the slot is told a position
 *       only after a quorum has it. So each change is applied exactly once, whichever node fails.
 *   <li>The resume position does not advance during a copy. It therefore precedes the snapshot of
 *       each copy, and the one slot still has the changes that follow that snapshot.
 *   <li>No message or log line has a connection string.
 * </ul>
 */
@NullMarked
package dev.quorate.server.subscription;

import org.jspecify.annotations.NullMarked;
