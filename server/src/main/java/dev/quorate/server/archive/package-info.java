/**
 * A log archive: a directory with a cluster's committed events, for point-in-time recovery. The
 * operator's commands use it; a node never opens one.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The events have consecutive LSNs, and belong to one cluster.
 *   <li>The manifest covers only synced events, and the cluster learns only the manifest's
 *       position. Bytes beyond that position are ignored.
 *   <li>A reader returns every event of its range or throws, so a restore never ends early.
 * </ul>
 */
@NullMarked
package dev.quorate.server.archive;

import org.jspecify.annotations.NullMarked;
