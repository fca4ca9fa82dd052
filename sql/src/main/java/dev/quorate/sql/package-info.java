/**
 * The entry point of the SQL layer: {@link dev.quorate.sql.SqlEngine} parses, classifies, plans and
 * executes statements inside transactions that its caller begins and ends.
 *
 * <p>Statements and plans are shared by all sessions. A plan is reused only with the catalog, role,
 * search path and time zone that it was made for, so privileges are checked once, when planning.
 */
package dev.quorate.sql;
