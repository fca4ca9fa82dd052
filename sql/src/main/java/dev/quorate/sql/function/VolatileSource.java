package dev.quorate.sql.function;

/** The generators whose values a replay repeats. The ordinal is part of the forwarding format. */
public enum VolatileSource {
  RANDOM,
  UUID,
  CLOCK
}
