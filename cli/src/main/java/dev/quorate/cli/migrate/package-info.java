/**
 * {@code quorate migrate}. It keeps no state of its own: each step finds in the two databases
 * whether it has been done, so the command can be repeated after any interruption.
 */
@NullMarked
package dev.quorate.cli.migrate;

import org.jspecify.annotations.NullMarked;
