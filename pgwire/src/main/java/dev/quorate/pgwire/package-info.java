/**
 * The PostgreSQL frontend/backend protocol, version 3.0: message framing, encoding, the startup
 * handshake, TLS negotiation and SCRAM-SHA-256. It knows nothing of SQL or transactions.
 *
 * <p>Invariants: a declared length is checked against its limit before any memory is reserved for
 * it; a decoded message shares no memory with the network buffer; and no byte that arrived before
 * the TLS handshake is read as if it had been encrypted.
 */
package dev.quorate.pgwire;
