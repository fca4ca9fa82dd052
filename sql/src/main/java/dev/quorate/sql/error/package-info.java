/**
 * The errors that clients receive, and their SQLSTATE codes.
 *
 * <p>Invariant: an {@link dev.quorate.sql.error.SqlException} is an expected result, so it records
 * no stack trace.
 */
package dev.quorate.sql.error;
