package dev.quorate.sql.type;

/** A row value. {@code type} names the fields; elements of {@code values} may be null. */
public record RecordValue(DataType type, Object[] values) {}
