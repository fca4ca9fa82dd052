/**
 * What a statement may do besides computing its result. Functions declare their effects, the binder
 * accumulates them, and the server routes by them.
 *
 * <p>Invariant: a plan's effects include those of every execution of it. A missing effect costs
 * only a refused attempt, since a transaction refuses any operation that it cannot perform.
 */
package dev.quorate.sql.effect;
