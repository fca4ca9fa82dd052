package dev.quorate.sql.runtime;

import java.util.Arrays;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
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
    return filterEntries(oid -> oid == entries[0] || exists.test(oid));
  }

  /**
   * Drops the values of the sequences in {@code recording}, an array of {@link VolatileValues}. The
   * ID of a restarted sequence is not its OID, so its entry is found by its value.
   */
  public SequenceValues withoutDraws(long[] recording) {
    Set<Integer> droppedOids = new HashSet<>();
    Set<Long> droppedValues = new HashSet<>();
    for (int index = 0; index < recording.length; index += 2) {
      if (recording[index] < 0) {
        continue;
      }
      int sequenceId = (int) recording[index];
      if (findCurrentValue(sequenceId).isPresent()) {
        droppedOids.add(sequenceId);
      } else {
        droppedValues.add(recording[index + 1]);
      }
    }
    return filterEntries(oid ->
        !droppedOids.contains(oid) && !droppedValues.contains(findCurrentValue(oid).orElseThrow()));
  }

  private SequenceValues filterEntries(IntPredicate keepsOid) {
    long[] kept = entries.clone();
    int keptLength = 1;
    for (int index = 1; index < entries.length; index += 2) {
      if (keepsOid.test((int) entries[index])) {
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
