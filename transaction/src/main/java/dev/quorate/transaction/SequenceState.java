package dev.quorate.transaction;

/** The position of a sequence: its next value follows {@code value} if {@code called}, or is it. */
public record SequenceState(long value, boolean called) {}
