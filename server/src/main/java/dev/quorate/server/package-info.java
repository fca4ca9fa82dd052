/**
 * One node of a cluster. {@link dev.quorate.server.bootstrap.Node} starts and supervises it; the
 * subpackages are its parts. This package holds the configuration and interfaces that they share,
 * and depends on none of them.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>One process at a time uses a data directory, and a directory belongs to one node ID.
 *   <li>A node listens off loopback only if it has a password and a cluster secret.
 *   <li>A failed log write, a failed sync or a broken invariant halts the process.
 * </ul>
 */
package dev.quorate.server;
