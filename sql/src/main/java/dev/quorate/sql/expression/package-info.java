/**
 * Typed expressions whose names are resolved: immutable trees that the planner analyzes and the
 * executor evaluates against a frame of slots.
 *
 * <p>Equality is structural, which is how GROUP BY keys and expression indexes are matched. SQL
 * NULL is Java null.
 */
package dev.quorate.sql.expression;
