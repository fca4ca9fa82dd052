/**
 * COPY FROM STDIN and COPY TO STDOUT in PostgreSQL's text, CSV and binary formats.
 *
 * <p>COPY FROM is one statement, so a bad row leaves nothing loaded. Its error names the line and,
 * where there is one, the column. Input is read one row at a time.
 */
package dev.quorate.sql.copy;
