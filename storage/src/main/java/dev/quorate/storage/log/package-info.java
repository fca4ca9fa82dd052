/**
 * The replicated log on one node's disk, and the small records that are stored beside it.
 *
 * <p>{@link dev.quorate.storage.log.SegmentedLog} writes frames of log events into preallocated
 * segment files. {@link dev.quorate.storage.log.RecordFile} holds one record that is replaced
 * atomically.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A frame is written only after the previous one is synced. So every frame is a sync mark: an
 *       invalid frame with a successor is corruption, and only the last frame can be torn.
 *   <li>Events are never overwritten. A segment supersedes all events of earlier segments from its
 *       first LSN on, which makes truncation one atomic header write.
 *   <li>Appending changes no file size and no directory, except for an event that is larger than a
 *       segment.
 *   <li>A failed write or sync is never retried: the caller halts.
 *   <li>No thread that uses these classes is interrupted, since that would close its channel.
 * </ul>
 */
package dev.quorate.storage.log;
