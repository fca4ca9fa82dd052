/** Calls into Linux: the scheduler, descriptor tables and the process's memory. */
@NullMarked
package dev.quorate.server.os;

import org.jspecify.annotations.NullMarked;
