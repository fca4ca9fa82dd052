/**
 * SQL data types: their identity, Java representation, ordering and wire formats.
 *
 * <p>A value is a plain, immutable Java object that does not know its type, and SQL NULL is Java
 * {@code null}. {@link dev.quorate.sql.type.Representation} lists the class that each type uses.
 * OIDs, type modifiers, formats and error codes are those of PostgreSQL 15. Text is ordered by code
 * point, as in PostgreSQL's C collation.
 */
package dev.quorate.sql.type;
