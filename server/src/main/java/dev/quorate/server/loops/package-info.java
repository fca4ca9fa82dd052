/** The event loops of sessions, and the threads that run them. See journal/shared-loops.md. */
@NullMarked
package dev.quorate.server.loops;

import org.jspecify.annotations.NullMarked;
