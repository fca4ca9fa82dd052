/**
 * Statement statistics, the slow statement log, latency histograms, and the views of sessions and
 * their waits.
 *
 * <p>A statement is measured once, on its session's node, so replays and reruns add to its time but
 * not to its count. Waits for locks are known only to the coordinator. A view collects both when it
 * is queried, through {@link dev.quorate.server.diagnostics.ClusterInspector}.
 *
 * <p>Invariants: only one event loop writes each counter, and other threads read it without
 * synchronization, so a report may lag by a statement. Memory is bounded. No text that leaves a
 * session contains a role's password.
 */
@NullMarked
package dev.quorate.server.diagnostics;

import org.jspecify.annotations.NullMarked;
