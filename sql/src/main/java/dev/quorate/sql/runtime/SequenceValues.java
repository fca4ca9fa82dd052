package dev.quorate.sql.runtime;

import java.util.Arrays;
import java.util.OptionalLong;

/** The values that {@code currval} and {@code lastval} return in one session. */
public final class SequenceValues {
  /** The OID of the sequence of {@code lastval}, or 0, followed by pairs of OID and value. */
  private long[] entries = {0};

  private int version;

  /** Records a value of {@code nextval}, or of {@code setval} if {@code isNext} is false. */
  public void record(int sequenceOid, long value, boolean isNext) {
    int index = findEntry(sequenceOid);
    if (index == entries.length) {
      entries = Arrays.copyOf(entries, index + 2);
      entries[index] = sequenceOid;
    }
    entries[index + 1] = value;
    if (isNext) {
      entries[0] = sequenceOid;
    }
    version++;
  }

  public OptionalLong findCurrentValue(int sequenceOid) {
    int index = findEntry(sequenceOid);
    return index == entries.length ? OptionalLong.empty() : OptionalLong.of(entries[index + 1]);
  }

  public OptionalLong findLastValue() {
    return findCurrentValue((int) entries[0]);
  }

  /** Returns a number that changes whenever the values do. */
  public int getVersion() {
    return version;
  }

  public long[] toArray() {
    return entries.clone();
  }

  /** Replaces the values with {@code exported}, a result of {@link #toArray}. */
  public void load(long[] exported) {
    entries = exported.clone();
    version++;
  }

  public void clear() {
    load(new long[] {0});
  }

  private int findEntry(int sequenceOid) {
    int index = 1;
    while (index < entries.length && entries[index] != sequenceOid) {
      index += 2;
    }
    return index;
  }
}
