/**
 * Row and table locks, their queues, and deadlock detection. It knows nothing of row values.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A lock's state is guarded by its monitor, and no thread holds two such monitors.
 *   <li>The detection mutex is taken before any lock's monitor.
 *   <li>A deadlock is found by the request that closes it, and has one victim.
 * </ul>
 */
package dev.quorate.transaction.locks;
