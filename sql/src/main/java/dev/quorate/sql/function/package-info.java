/**
 * Functions, operators, aggregates and casts, and PostgreSQL's rules for choosing among overloads.
 *
 * <p>Resolution happens once, at bind time, and yields an {@link
 * dev.quorate.sql.function.Implementation} that is stateless and may be shared by sessions. It
 * receives arguments that the caller has already cast to the resolved parameter types.
 */
package dev.quorate.sql.function;
