/**
 * The functions that read or change a session, a transaction or a sequence. Functions of their
 * arguments alone are in {@code dev.quorate.sql.function}.
 */
package dev.quorate.sql.builtin;
