package dev.quorate.sql.runtime;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/** The immutable values that {@code currval} and {@code lastval} return in one session. */
public final class SequenceValues {
  public static final SequenceValues EMPTY = new SequenceValues(new long[] {0});

  /** The OID of the sequence of {@code lastval}, or 0, followed by pairs of OID and value. */
  private final long[] entries;

  private SequenceValues(long[] entries) {
    this.entries = entries;
  }

  /** Is the inverse of {@link #toArray}. */
  public static SequenceValues fromArray(long[] entries) {
    return new SequenceValues(entries.clone());
  }

  /** Adds a value of {@code nextval}, or of {@code setval} if {@code isNext} is false. */
  public SequenceValues withValue(int sequenceOid, long value, boolean isNext) {
    int index = findEntry(sequenceOid);
    long[] changed = Arrays.copyOf(entries, Math.max(entries.length, index + 2));
    changed[index] = sequenceOid;
    changed[index + 1] = value;
    if (isNext) {
      changed[0] = sequenceOid;
    }
    return new SequenceValues(changed);
  }

  /** Adds the values of a statement that began with {@link #EMPTY} and ended with {@code drawn}. */
  public SequenceValues withAll(SequenceValues drawn) {
    SequenceValues result = this;
    for (int index = 1; index < drawn.entries.length; index += 2) {
      int sequenceOid = (int) drawn.entries[index];
      result =
          result.withValue(sequenceOid, drawn.entries[index + 1], sequenceOid == drawn.entries[0]);
    }
    return result;
  }

  /** Drops the values of the sequences whose OIDs fail {@code exists}, but not that of lastval. */
  public SequenceValues retainSequences(IntPredicate exists) {
    long[] kept = entries.clone();
    int keptLength = 1;
    for (int index = 1; index < entries.length; index += 2) {
      if (entries[index] == entries[0] || exists.test((int) entries[index])) {
        kept[keptLength++] = entries[index];
        kept[keptLength++] = entries[index + 1];
      }
    }
    return keptLength == entries.length
        ? this
        : new SequenceValues(Arrays.copyOf(kept, keptLength));
  }

  public OptionalLong findCurrentValue(int sequenceOid) {
    int index = findEntry(sequenceOid);
    return index == entries.length ? OptionalLong.empty() : OptionalLong.of(entries[index + 1]);
  }

  /** Returns the OID of the sequence of {@code lastval}, or 0. */
  public int getLastSequenceOid() {
    return (int) entries[0];
  }

  public long[] toArray() {
    return entries.clone();
  }

  private int findEntry(int sequenceOid) {
    int index = 1;
    while (index < entries.length && entries[index] != sequenceOid) {
      index += 2;
    }
    return index;
  }
}
