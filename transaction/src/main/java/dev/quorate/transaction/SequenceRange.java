package dev.quorate.transaction;

/** The values that a sequence steps through. {@code increment} is not zero. */
public record SequenceRange(
    long start, long increment, long minimum, long maximum, boolean cycle) {}
