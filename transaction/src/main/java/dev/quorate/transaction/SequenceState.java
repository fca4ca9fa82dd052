package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** The position of a sequence: its next value follows {@code value} if {@code called}, or is it. */
public record SequenceState(long value, boolean called) {
  /**
   * Returns a nonempty array for {@code state}, which is null for an unused sequence. It is part of
   * the forwarding format.
   */
  public static long[] encode(@Nullable SequenceState state) {
    return state == null ? new long[] {0} : new long[] {state.value, state.called ? 1 : 0};
  }

  /** Returns whether steps of {@code increment} reach this position before {@code other}. */
  public boolean precedes(SequenceState other, long increment) {
    return increment != 0
        && (value == other.value
            ? !called && other.called
            : (value < other.value) == (increment > 0));
  }

  public static @Nullable SequenceState decode(long[] encoded) {
    return encoded.length == 1 ? null : new SequenceState(encoded[0], encoded[1] != 0);
  }
}
