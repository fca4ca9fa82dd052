/**
 * Runs a coordinator's code at startup, on scratch data, so that the JVM has linked and compiled it
 * before a takeover. Nothing here touches the node's data or opens a socket. See
 * journal/takeover-warm-up.md.
 */
@NullMarked
package dev.quorate.server.warmup;

import org.jspecify.annotations.NullMarked;
