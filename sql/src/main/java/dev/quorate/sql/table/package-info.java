/**
 * The mapping of tables and indexes to keys and values.
 *
 * <table>
 *   <caption>Key space</caption>
 *   <tr><th>Entry<th>Key<th>Value
 *   <tr><td>Row<td>1, storage ID, primary key or row ID<td>every column
 *   <tr><td>Unique index entry<td>1, storage ID, index columns<td>row locator
 *   <tr><td>Other index entry<td>1, storage ID, index columns, row locator<td>row locator
 * </table>
 *
 * <p>A row locator is a row's key without its prefix. An entry of a unique index that contains a
 * NULL has the second form, unless the index is NULLS NOT DISTINCT.
 */
package dev.quorate.sql.table;
