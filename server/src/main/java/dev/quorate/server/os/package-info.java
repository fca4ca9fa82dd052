/** Calls into the Linux scheduler. */
@NullMarked
package dev.quorate.server.os;

import org.jspecify.annotations.NullMarked;
