/**
 * The functions that read or change a session, a transaction or a sequence. Functions of their
 * arguments alone are in {@code dev.quorate.sql.function}.
 *
 * <p>Invariant: a function that uses the transaction is volatile, so no parallel plan calls it.
 */
package dev.quorate.sql.builtin;
