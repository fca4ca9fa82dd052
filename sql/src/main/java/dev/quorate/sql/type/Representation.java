package dev.quorate.sql.type;

/** The Java class of a type's values. It determines ordering, hashing and the storage encodings. */
public enum Representation {
  /** {@link Boolean}. */
  BOOLEAN,
  /**
   * {@link Long}: integers of every width, OIDs, transaction IDs, date (days since 2000-01-01),
   * time (microseconds since midnight), time with time zone (see {@link ZonedTimes}) and timestamps
   * (microseconds since 2000-01-01 UTC).
   */
  LONG,
  /** {@link Double}. A {@code real} is widened, which is exact. */
  DOUBLE,
  /** {@link java.math.BigDecimal} with a scale of zero or more, or {@link NonFiniteNumeric}. */
  NUMERIC,
  /** {@link String}. */
  STRING,
  /** {@link String} whose trailing spaces are ignored in comparisons: {@code char(n)}. */
  PADDED_STRING,
  /** {@code byte[]}, never modified after construction. */
  BYTES,
  /** {@link Interval}. */
  INTERVAL,
  /** {@link java.util.UUID}. */
  UUID,
  /** {@link Jsonb}. */
  JSONB,
  /** {@link EnumLabel}. */
  ENUM,
  /** {@link ArrayValue}. */
  ARRAY,
  /** {@link RecordValue}. */
  RECORD,
  /** {@link RangeValue}: a range or a multirange. */
  RANGE
}
