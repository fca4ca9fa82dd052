/**
 * The schema: immutable records, name resolution, and their storage in the transaction's key space.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A {@link dev.quorate.sql.catalog.Catalog} never changes; DDL derives a new one.
 *   <li>A column never changes its position: a dropped column stays in the list, hidden.
 *   <li>OIDs and storage IDs are never reused.
 *   <li>Temporary objects are session state that overlays the stored catalog. No stored object
 *       refers to one by OID.
 *   <li>Expressions and view queries are stored as SQL text and compiled with the plans that use
 *       them.
 * </ul>
 */
package dev.quorate.sql.catalog;
