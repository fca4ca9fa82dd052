/**
 * PL/pgSQL. A body is compiled in one pass to a tree of closures over numbered variable slots. Its
 * SQL is parsed then, and planned when it first runs, because earlier statements may create the
 * objects that it names. See journal/plpgsql.md.
 *
 * <p>Invariant: compiled code holds only caches, which any thread may replace. All state of a call
 * is in its {@code Activation}, so a discarded attempt leaves nothing behind.
 */
@NullMarked
package dev.quorate.sql.plpgsql;

import org.jspecify.annotations.NullMarked;
