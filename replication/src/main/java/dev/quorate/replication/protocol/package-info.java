/**
 * The replication protocol as a deterministic, single-threaded state machine, with no I/O and no
 * clock. {@link dev.quorate.replication.protocol.ReplicaStateMachine} routes each input to the
 * current role (follower, candidate or coordinator) and to the collaborators that all roles share.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A term has at most one coordinator, and its log contains every committed event.
 *   <li>An event commits when a majority of proven voters has synced it or a later event of the
 *       coordinator's term. Copies of an earlier term's events are never counted.
 *   <li>A proven node remembers every promise that it has made. A node that may not takes a new
 *       incarnation, and messages of its earlier incarnations stop counting.
 *   <li>The high-water mark is written before the message that depends on it.
 *   <li>The applier receives only events that are committed and locally durable.
 *   <li>Time affects availability only.
 * </ul>
 */
package dev.quorate.replication.protocol;
