/**
 * Semantic analysis: resolves the names and types of a syntax tree by PostgreSQL's rules, and
 * produces typed expressions and a logical plan. {@link dev.quorate.sql.binder.Binder} is the entry
 * point.
 *
 * <p>Every column of every relation gets its own slot of the statement's frame. So a bound
 * expression stays valid wherever the planner moves it, and an outer reference is just a slot that
 * a subquery reads and does not produce.
 */
package dev.quorate.sql.binder;
