package dev.quorate.sql.function;

/**
 * A conversion of non-null values, including the target's type modifier.
 *
 * @param isIdentity whether every value and its order are unchanged, as from integer to bigint or
 *     from varchar to text. The caller can then skip {@code function} and still use an index.
 */
public record Cast(Implementation.Unary function, Volatility volatility, boolean isIdentity) {
  static final Cast IDENTITY = new Cast((_, value) -> value, Volatility.IMMUTABLE, true);
}
