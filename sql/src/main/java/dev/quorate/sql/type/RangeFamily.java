package dev.quorate.sql.type;

/** The range type and the multirange type of {@code subtype}. */
public record RangeFamily(DataType subtype, DataType range, DataType multirange) {}
