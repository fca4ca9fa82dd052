/**
 * Statements that change the schema. They are ordinary writes of their transaction, so they are
 * atomic, replicated and undone by a rollback.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A statement locks the objects that it changes and uses until its transaction ends, so
 *       concurrent schema changes commute. One that changes only temporary objects takes no lock.
 *   <li>A change that restricts a table's writers takes that table's lock first.
 *   <li>A rewrite or an index build fills a new storage ID, which nothing reads until the catalog
 *       that names it commits.
 * </ul>
 */
package dev.quorate.sql.ddl;
