/**
 * The node's read-only HTTP endpoints and its metrics.
 *
 * <p>Invariants: no request changes anything, reveals row data, or runs on a thread that
 * replication or SQL uses.
 */
package dev.quorate.server.http;
