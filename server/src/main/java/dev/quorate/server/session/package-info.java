/**
 * Client sessions: connections, the simple and extended protocols, the transaction state machine,
 * prepared statements, portals and timeouts. A session lives on the node that its client connected
 * to, and so outlives any coordinator.
 *
 * <p>Invariants: all state of a session is confined to its connection's event loop; it handles one
 * message at a time; a transaction is run again only if it cannot have committed and the client has
 * seen none of its output; and an unknown outcome is never reported with a retryable code.
 */
package dev.quorate.server.session;
