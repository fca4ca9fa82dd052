package dev.quorate.sql.type;

/**
 * A value of an enum type. Rows store {@code oid} and index keys store {@code sortOrder}, so
 * neither may change once assigned; {@code name} may.
 */
public record EnumLabel(int oid, double sortOrder, String name) {}
