/**
 * Drives the replication state machine with real threads, disks and sockets, and joins it to the
 * transaction layer.
 *
 * <pre>
 * sessions -> ReplicatedTermLog -> protocol thread -> peers
 *                                    |  |  +-> log-writer -> SegmentedLog
 *                                    |  +----> applier    -> Database
 *                                    +-------> metadata-writer, log-reader, snapshot threads
 * </pre>
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Only the protocol thread calls the state machine, and it never touches a disk or runs SQL.
 *   <li>The state machine bounds every queue between threads, in bytes.
 *   <li>Any failure of the state machine, the log or the applier stops the protocol thread for
 *       good, so a failed node promises nothing more.
 *   <li>No thread is interrupted, since that would close the file that it uses.
 * </ul>
 */
package dev.quorate.server.replica;
