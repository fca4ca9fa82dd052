/**
 * Carries a session's requests to the coordinator and the replies back. Each event loop has its own
 * channel, which multiplexes the loop's sessions, so forwarding needs no hand-off between threads,
 * and all frames of one loop iteration share a system call.
 *
 * <p>Invariants: a channel serves one term; when it closes, for any reason, the coordinator rolls
 * back its open transactions; and a request is never resent, so only a request that may commit can
 * be in doubt, and the session's node knows its transaction ID beforehand.
 */
package dev.quorate.server.forward;
