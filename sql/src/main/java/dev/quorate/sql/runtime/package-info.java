/**
 * What a running statement sees: its context, its session's state, its output, and the functions
 * and relations that other packages add.
 *
 * <p>An attempt at a statement may be discarded and run again, so everything that it changes here
 * is either restored by the engine or safe to repeat.
 */
package dev.quorate.sql.runtime;
