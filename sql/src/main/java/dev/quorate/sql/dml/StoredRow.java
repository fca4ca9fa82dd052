package dev.quorate.sql.dml;

/**
 * One version of a row, as a {@link TableWriter} has it.
 *
 * @param value the encoding of all its columns
 * @param row its columns by position. Only those that the writer reads or changes are set
 */
record StoredRow(byte[] key, byte[] value, Object[] row) {}
